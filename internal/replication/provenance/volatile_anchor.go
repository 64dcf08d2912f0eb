package provenance

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
)

// VolatileAnchor records each sync counter of a store in the machine's memory, before anything that depends on it
// is acknowledged. No image of the disks includes it, so it alone can prove a store current. It is safe for
// concurrent use.
type VolatileAnchor struct {
	fs         vfs.FS
	path       string
	createFile func() error

	mutex sync.Mutex
	file  vfs.File
	// latest is the record of the last WriteCounter.
	latest   record
	catchUps []CatchUp
}

// NewVolatileAnchor returns the anchor in options.VolatileFile. It does no I/O.
func NewVolatileAnchor(options Options) *VolatileAnchor {
	return &VolatileAnchor{fs: options.VolatileFS, path: options.VolatileFile, createFile: options.CreateVolatileFile}
}

// ReadCounter returns the last counter that store has recorded since the machine started, or zero. found is set if it was trusted then.
func (a *VolatileAnchor) ReadCounter(store protocol.StoreID) (counter uint64, found bool) {
	if a.path == "" {
		return 0, false
	}
	if stored := readRecord(a.fs, a.path); stored.Store == store {
		return stored.Counter, stored.IsTrusted
	}
	return 0, false
}

// WriteCounter records counter and adds catchUps, all of which must be durable in the log of store.
// The first call discards the catch-ups of the previous process.
func (a *VolatileAnchor) WriteCounter(store protocol.StoreID, counter uint64, isTrusted bool, catchUps ...CatchUp) (err error) {
	if a.path == "" {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.latest.Store, a.latest.Counter, a.latest.IsTrusted = store, counter, isTrusted; a.file == nil {
		a.file, err = a.fs.OpenReadWrite(a.path, vfs.WriteCategoryUnspecified)
	}
	if err == nil && len(catchUps) > 0 {
		a.catchUps = append(a.catchUps, catchUps...)
		a.writeCatchUps()
	}
	if err == nil {
		_, err = a.file.WriteAt(a.latest.encodeSector(), 0)
	}
	if err != nil {
		return fmt.Errorf("write path=%q: %w", a.path, err)
	}
	return nil
}

// RecreateDeletedFile writes the latest counter to a new file if the path has no record any more, as after
// RemoveIPC of systemd-logind. After an error, WriteCounter continues with the deleted file.
func (a *VolatileAnchor) RecreateDeletedFile() (isRecreated bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.file == nil || readRecord(a.fs, a.path).Store != 0 {
		return false, nil
	}
	if err := a.createFile(); err != nil {
		return false, err
	}
	file, err := a.fs.OpenReadWrite(a.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	if len(a.catchUps) > 0 {
		a.writeCatchUps()
	}
	if _, err = file.WriteAt(a.latest.encodeSector(), 0); err == nil {
		a.file, file = file, a.file
	}
	return err == nil, errors.Join(err, file.Close())
}

// Close releases the file.
func (a *VolatileAnchor) Close() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.file == nil {
		return nil
	}
	defer func() { a.file = nil }()
	return a.file.Close()
}
