package simulation

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
	onSync     func()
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
		d.onSync()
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
	err := walkFiles(written, "/", func(path string, isDirectory bool) error {
		if _, err := synced.Stat(path); err != nil {
			if random.Float64() >= keepRate {
				return written.RemoveAll(path)
			}
			return nil
		} else if isDirectory {
			return nil
		}
		durable, syncedErr := readFile(synced, path)
		content, writtenErr := readFile(written, path)
		if err := errors.Join(syncedErr, writtenErr); err != nil || bytes.Equal(durable, content) {
			return err
		}
		for offset := 0; offset < len(content); offset += sectorSize {
			if sector := content[offset:min(offset+sectorSize, len(content))]; random.Float64() < keepRate {
				durable = append(durable, make([]byte, max(0, offset+len(sector)-len(durable)))...)
				copy(durable[offset:], sector)
			}
		}
		return writeFile(written, path, durable)
	})
	return written.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), err
}

// corruptFile flips one bit in a log segment or table, truncates it, or deletes it.
func (d *disk) corruptFile(random *rand.Rand) error {
	var paths []string
	err := walkFiles(d.files, dataDirectory+"/store", func(path string, _ bool) error {
		if strings.HasSuffix(path, ".log") || strings.HasSuffix(path, ".sst") {
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil || len(paths) == 0 {
		return err
	}
	path := paths[random.IntN(len(paths))]
	content, err := readFile(d.files, path)
	if err != nil || len(content) == 0 {
		return err
	}
	switch offset := random.IntN(len(content)); random.IntN(4) {
	case 0:
		return d.files.Remove(path)
	case 1:
		content = content[:offset]
	default:
		content[offset] ^= 1 << random.IntN(8)
	}
	return writeFile(d.files, path, content)
}

// walkFiles visits everything below directory in name order. visit may remove its path.
func walkFiles(files vfs.FS, directory string, visit func(path string, isDirectory bool) error) error {
	names, _ := files.List(directory) // A removed directory has no entries.
	slices.Sort(names)
	for _, name := range names {
		path := files.PathJoin(directory, name)
		info, err := files.Stat(path)
		if err == nil {
			err = visit(path, info.IsDir())
		}
		if err == nil && info.IsDir() {
			err = walkFiles(files, path, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// writeFile durably replaces a file.
func writeFile(files vfs.FS, path string, content []byte) error {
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
