package provenance

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
)

// VolatileAnchor records each sync counter of a store in the machine's memory, before anything that depends on it
// is acknowledged. No image of the disks includes it, so it alone can prove a store current. It is not safe for
// concurrent use.
type VolatileAnchor struct {
	fs   vfs.FS
	path string
	file vfs.File
}

// NewVolatileAnchor returns the anchor in options.VolatileFile. It does no I/O.
func NewVolatileAnchor(options Options) *VolatileAnchor {
	return &VolatileAnchor{fs: options.VolatileFS, path: options.VolatileFile}
}

// ReadCounter returns the last counter that store has recorded since the machine started, if it was trusted then.
func (a *VolatileAnchor) ReadCounter(store protocol.StoreID) (counter uint64, found bool) {
	if a.path == "" {
		return 0, false
	}
	stored := readRecord(a.fs, a.path)
	return stored.Counter, stored.Store == store && stored.IsTrusted
}

// WriteCounter records counter, which must be durable in the log of store.
func (a *VolatileAnchor) WriteCounter(store protocol.StoreID, counter uint64, isTrusted bool) (err error) {
	if a.path == "" {
		return nil
	}
	if a.file == nil {
		a.file, err = a.fs.OpenReadWrite(a.path, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		_, err = a.file.WriteAt(record{Store: store, Counter: counter, IsTrusted: isTrusted}.encodeSector(), 0)
	}
	if err != nil {
		return fmt.Errorf("write path=%q: %w", a.path, err)
	}
	return nil
}

// Close releases the file.
func (a *VolatileAnchor) Close() error {
	if a.file == nil {
		return nil
	}
	defer func() { a.file = nil }()
	return a.file.Close()
}
