package faults

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/replication/storage"
)

// listFiles returns the files below directory of the store that have one of extensions, in name order.
func (d Disk) listFiles(directory string, extensions ...string) (paths []string, err error) {
	err = WalkFiles(d.FS, d.FS.PathJoin(d.DataDirectory, "store", directory), func(path string, _ bool) error {
		if slices.Contains(extensions, filepath.Ext(path)) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths, err
}

// corruptFile flips one bit in a log segment or table, truncates it, or deletes it.
func (d Disk) corruptFile(random *rand.Rand) (string, error) {
	paths, err := d.listFiles("", ".log", ".sst")
	if err != nil || len(paths) == 0 {
		return "", err
	}
	return d.corruptPath(DrawElement(random, paths...), random)
}

// corruptKeyIndex treats each file of the key index like corruptFile, with probability rate.
func (d Disk) corruptKeyIndex(random *rand.Rand, rate float64) error {
	paths, err := d.listFiles("keys", ".run")
	for _, path := range paths {
		if err == nil && random.Float64() < rate {
			_, err = d.corruptPath(path, random)
		}
	}
	return err
}

func (d Disk) corruptPath(path string, random *rand.Rand) (string, error) {
	content, err := ReadFile(d.FS, path)
	if err != nil || len(content) == 0 {
		return "", err
	}
	switch random.IntN(4) {
	case 0:
		return path, d.FS.Remove(path)
	case 1:
		content = content[:random.IntN(len(content))]
	default:
		flipBit(content, random)
	}
	return path, WriteFile(d.FS, path, content)
}

func flipBit(content []byte, random *rand.Rand) {
	content[random.IntN(len(content))] ^= 1 << random.IntN(8)
}

// flipRowBit changes no file if no sstable qualifies.
func (d Disk) flipRowBit(random *rand.Rand) (string, error) {
	paths, err := d.listFiles("rows", ".sst")
	for _, index := range random.Perm(len(paths)) {
		content, err := ReadFile(d.FS, paths[index])
		if err != nil {
			return "", err
		}
		if hasOnlyIntactRows(content) {
			flipBit(content, random)
			return paths[index], WriteFile(d.FS, paths[index], content)
		}
	}
	return "", err
}

// hasOnlyIntactRows is false for an sstable with metadata, whose loss retires the store.
func hasOnlyIntactRows(content []byte) bool {
	reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		return false
	}
	hasOnlyRows := false
	rows, err := reader.NewPointIter(context.Background(), sstable.IterOptions{})
	if err == nil {
		last := rows.Last()
		hasOnlyRows = last != nil && storage.Column(last.K.UserKey[0]) <= storage.ColumnLock
		err = rows.Close()
	}
	return errors.Join(err, reader.ValidateBlockChecksums(), reader.Close()) == nil && hasOnlyRows
}

// WalkFiles visits everything below directory in name order. visit may remove its path.
func WalkFiles(files vfs.FS, directory string, visit func(path string, isDirectory bool) error) error {
	names, _ := files.List(directory) // A removed directory has no entries.
	slices.Sort(names)
	for _, name := range names {
		path := files.PathJoin(directory, name)
		info, err := files.Stat(path)
		if err == nil {
			err = visit(path, info.IsDir())
		}
		if err == nil && info.IsDir() {
			err = WalkFiles(files, path, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadFile returns the content of path.
func ReadFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// WriteFile durably replaces a file.
func WriteFile(files vfs.FS, path string, content []byte) error {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := files.OpenDir(files.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
