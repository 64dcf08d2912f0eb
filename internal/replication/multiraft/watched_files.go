package multiraft

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// These methods pass each operation that can wait for the disk through a timer of the diskWatchdog.

func (w *diskWatchdog) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer w.reads.beginOperation().Add(-1)
	return w.watchFile(w.FS.Open(name, options...))
}

func (w *diskWatchdog) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer w.writes.beginOperation().Add(-1)
	return w.watchFile(w.FS.Create(name, category))
}

func (w *diskWatchdog) OpenDir(name string) (vfs.File, error) {
	defer w.reads.beginOperation().Add(-1)
	return w.watchFile(w.FS.OpenDir(name))
}

func (w *diskWatchdog) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer w.writes.beginOperation().Add(-1)
	return w.watchFile(w.FS.OpenReadWrite(name, category, options...))
}

func (w *diskWatchdog) Stat(name string) (vfs.FileInfo, error) {
	defer w.reads.beginOperation().Add(-1)
	return w.FS.Stat(name)
}

func (w *diskWatchdog) List(directory string) ([]string, error) {
	defer w.reads.beginOperation().Add(-1)
	return w.FS.List(directory)
}

func (w *diskWatchdog) MkdirAll(directory string, mode os.FileMode) error {
	defer w.writes.beginOperation().Add(-1)
	return w.FS.MkdirAll(directory, mode)
}

func (w *diskWatchdog) Link(oldName, newName string) error {
	defer w.writes.beginOperation().Add(-1)
	return w.FS.Link(oldName, newName)
}

func (w *diskWatchdog) Rename(oldName, newName string) error {
	defer w.writes.beginOperation().Add(-1)
	return w.FS.Rename(oldName, newName)
}

func (w *diskWatchdog) Remove(name string) error {
	defer w.writes.beginOperation().Add(-1)
	return w.FS.Remove(name)
}

func (w *diskWatchdog) RemoveAll(name string) error {
	defer w.writes.beginOperation().Add(-1)
	return w.FS.RemoveAll(name)
}

func (w *diskWatchdog) watchFile(file vfs.File, openErr error) (vfs.File, error) {
	if openErr != nil {
		return nil, openErr
	}
	return watchedFile{file, w}, nil
}

type watchedFile struct {
	vfs.File
	watchdog *diskWatchdog
}

func (f watchedFile) Read(buffer []byte) (int, error) {
	defer f.watchdog.reads.beginOperation().Add(-1)
	return f.File.Read(buffer)
}

func (f watchedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.watchdog.reads.beginOperation().Add(-1)
	return f.File.ReadAt(buffer, offset)
}

func (f watchedFile) Write(data []byte) (int, error) {
	defer f.watchdog.writes.beginOperation().Add(-1)
	return f.File.Write(data)
}

func (f watchedFile) Sync() error {
	defer f.watchdog.writes.beginOperation().Add(-1)
	return f.File.Sync()
}

func (f watchedFile) SyncData() error {
	defer f.watchdog.writes.beginOperation().Add(-1)
	return f.File.SyncData()
}

func (f watchedFile) Stat() (vfs.FileInfo, error) {
	defer f.watchdog.reads.beginOperation().Add(-1)
	return f.File.Stat()
}

func (f watchedFile) Prefetch(offset, length int64) error {
	defer f.watchdog.reads.beginOperation().Add(-1)
	return f.File.Prefetch(offset, length)
}

func (f watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.watchdog.writes.beginOperation().Add(-1)
	return f.File.WriteAt(data, offset)
}

func (f watchedFile) Preallocate(offset, length int64) error {
	defer f.watchdog.writes.beginOperation().Add(-1)
	return f.File.Preallocate(offset, length)
}

func (f watchedFile) SyncTo(length int64) (isFullSync bool, err error) {
	defer f.watchdog.writes.beginOperation().Add(-1)
	return f.File.SyncTo(length)
}

func (f watchedFile) Close() error {
	defer f.watchdog.writes.beginOperation().Add(-1)
	return f.File.Close()
}
