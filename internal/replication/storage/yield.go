package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// A scan of a Snapshot yields after yieldScanBytes, and a sort after yieldItemCount items.
const (
	yieldScanBytes = 16 << 10
	yieldItemCount = 512
)

// yieldToJobs is a variable for tests.
var yieldToJobs = eventloop.YieldToJobs

// yieldingFS yields before each write to a file that it has created. Compactions write one block at a time.
type yieldingFS struct{ vfs.FS }

func (f yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

type yieldingFile struct{ vfs.File }

func (f yieldingFile) Write(data []byte) (int, error) {
	yieldToJobs()
	return f.File.Write(data)
}

// newYieldingVisitor returns visit with a yield after each yieldScanBytes.
func newYieldingVisitor(visit func(key, value []byte) bool) func(key, value []byte) bool {
	byteCount := 0
	return func(key, value []byte) bool {
		if byteCount += len(key) + len(value); byteCount >= yieldScanBytes {
			byteCount = 0
			yieldToJobs()
		}
		return visit(key, value)
	}
}
