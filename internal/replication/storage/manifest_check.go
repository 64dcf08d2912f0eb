package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestPrefix starts the name of each MANIFEST. In Engine.suspectPaths it stands for the current one.
const manifestPrefix = "MANIFEST-"

// manifestContent describes the bytes that have been written to a MANIFEST.
type manifestContent struct {
	path      string
	byteCount int64
	checksum  uint32
}

// manifestFS keeps a checksum of the newest MANIFEST in directory. Pebble creates one at each start, and
// reads it only at the next.
type manifestFS struct {
	vfs.FS
	directory string
	newest    atomic.Pointer[manifestContent]
}

func (f *manifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(name, f.PathJoin(f.directory, manifestPrefix)) {
		return file, err
	}
	return &manifestFile{File: file, files: f, content: manifestContent{path: name}}, nil
}

type manifestFile struct {
	vfs.File
	files   *manifestFS
	content manifestContent
}

func (f *manifestFile) Write(data []byte) (int, error) {
	// File.Write may modify data.
	extended := manifestContent{f.content.path, f.content.byteCount + int64(len(data)), crc32.Update(f.content.checksum, crc32.IEEETable, data)}
	byteCount, err := f.File.Write(data)
	if err == nil {
		f.content = extended
		f.files.newest.Store(&extended)
	}
	return byteCount, err
}

// checkManifest returns ErrCorrupt unless the newest MANIFEST has the bytes that were written to it.
func (f *manifestFS) checkManifest() error {
	expected := f.newest.Load()
	if expected == nil {
		return nil
	}
	checksum := crc32.NewIEEE()
	file, err := f.Open(expected.path)
	if err == nil {
		evictPages(file) // The file is written so often that a cached copy would hide damage until the next reboot.
		_, err = io.CopyN(checksum, file, expected.byteCount)
		err = errors.Join(err, file.Close())
	}
	switch err = markUnreadable(err); {
	case f.newest.Load().path != expected.path:
		return nil // Pebble has replaced it meanwhile.
	case isDamage(err):
		return fmt.Errorf("%w: read path=%q: %w", ErrCorrupt, expected.path, err)
	case err == nil && checksum.Sum32() != expected.checksum:
		return fmt.Errorf("%w: path=%q has checksum=%08x, expected %08x", ErrCorrupt, expected.path, checksum.Sum32(), expected.checksum)
	}
	return err
}

// ScrubManifest is ScrubTable for the MANIFEST.
func (e *Engine) ScrubManifest() {
	if e.manifests.checkManifest() != nil {
		e.suspectPaths.Store(manifestPrefix, nil)
	}
}
