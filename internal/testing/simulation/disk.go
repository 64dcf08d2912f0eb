package simulation

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/kalden/kalden/internal/testing/faults"
)

// sectorSize is the unit in which a write is torn.
const sectorSize = 512

var errInjected = errors.New("injected I/O error")

// disk is a node's file system, with faults that trigger inside a later file operation.
type disk struct {
	files *vfs.MemFS

	// mutex guards the remaining fields. Pebble works on its own goroutines while the loop waits.
	mutex     sync.Mutex
	isMounted bool
	// trigger, if set, is called before the operation that makes countdown zero. It can fail it.
	trigger   func() error
	countdown int
	// isSelected chooses the operations that count.
	isSelected func(errorfs.Op) bool
	isFull     bool
	onSync     func(path string)
}

func newDisk() *disk { return &disk{files: vfs.NewCrashableMem()} }

func (d *disk) mountFiles() vfs.FS {
	d.isMounted = true
	return unlockedFS{errorfs.Wrap(d.files, errorfs.InjectorFunc(d.injectFault))}
}

// unlockedFS has no file locks, because a process that fails while it starts cannot release them.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// unmountFiles keeps faults out of the calls that release a dead process's resources.
func (d *disk) unmountFiles() { d.isMounted = false }

func (d *disk) injectFault(operation errorfs.Op) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isMounted {
		return nil
	}
	if d.onSync != nil && isSync(operation) {
		d.onSync(operation.Path)
	}
	if d.isFull && needsSpace(operation) && isRecoverable(operation) {
		return errInjected
	}
	if trigger := d.trigger; trigger != nil && d.isSelected(operation) {
		if d.countdown--; d.countdown == 0 {
			d.trigger = nil
			return trigger()
		}
	}
	return nil
}

func needsSpace(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

// isMutation excludes closing and removing, which Pebble does in an order that timing determines.
func isMutation(operation errorfs.Op) bool {
	return needsSpace(operation) || isSync(operation) || operation.Kind == errorfs.OpRename || operation.Kind == errorfs.OpLink
}

func isLogAppend(operation errorfs.Op) bool { return strings.HasSuffix(operation.Path, ".log") }

// isRecoverable excludes Pebble's manifest and directory. Pebble handles their errors by stopping
// the process while it holds a mutex, which equals a crash at that operation.
func isRecoverable(operation errorfs.Op) bool {
	return !strings.Contains(operation.Path, "/rows") || strings.HasSuffix(operation.Path, ".sst")
}

// cloneSynced returns the files as they are after a power loss that keeps nothing unsynced.
func (d *disk) cloneSynced() *vfs.MemFS { return d.files.CrashClone(vfs.CrashCloneCfg{}) }

// cloneTorn returns the files after a power loss that keeps each unsynced sector and directory
// entry with probability keepRate. CrashClone can do that itself, but only in map iteration order.
func (d *disk) cloneTorn(random *rand.Rand, keepRate float64) (*vfs.MemFS, error) {
	synced := d.cloneSynced()
	written := d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	err := faults.WalkFiles(written, "/", func(path string, isDirectory bool) error {
		if _, err := synced.Stat(path); err != nil {
			if random.Float64() >= keepRate {
				return written.RemoveAll(path)
			}
			return nil
		} else if isDirectory {
			return nil
		}
		durable, syncedErr := faults.ReadFile(synced, path)
		content, writtenErr := faults.ReadFile(written, path)
		if err := errors.Join(syncedErr, writtenErr); err != nil || bytes.Equal(durable, content) {
			return err
		}
		for offset := 0; offset < len(content); offset += sectorSize {
			if sector := content[offset:min(offset+sectorSize, len(content))]; random.Float64() < keepRate {
				durable = append(durable, make([]byte, max(0, offset+len(sector)-len(durable)))...)
				copy(durable[offset:], sector)
			}
		}
		return faults.WriteFile(written, path, durable)
	})
	return written.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), err
}
