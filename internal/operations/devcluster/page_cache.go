package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// EvictPageCache removes the sstables of all nodes from the page cache, on Linux, and returns their size.
func (c *Cluster) EvictPageCache() (totalBytes int64, err error) {
	for _, node := range c.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", "*", "*.sst"))
		if err != nil {
			return 0, err
		}
		for _, path := range paths {
			size, err := evictFile(path)
			// A compaction may have deleted it.
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return 0, fmt.Errorf("evict path=%q from the page cache: %w", path, err)
			}
			totalBytes += size
		}
	}
	return totalBytes, nil
}

func evictFile(path string) (size int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return status.Size(), dropCachedPages(file)
}
