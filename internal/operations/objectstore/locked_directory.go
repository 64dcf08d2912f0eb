package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxPendingReadCount bounds the threads that hung reads hold, because a read of a file cannot be cancelled.
const maxPendingReadCount = 1024

// directoryReadTimeout limits a read of a writer, which a file server may never answer.
const directoryReadTimeout = 30 * time.Second

var errReadTimeout = errors.New("no answer")

// lockedDirectoryStore is a directoryStore with one writer. Each call resolves the path again, so after a rename or
// an unmount it would create another directory there, and a round would confirm files that the backup lacks.
type lockedDirectoryStore struct {
	directoryStore
	// locked is the directory whose lock is held. It stays open, so its inode number is not reused.
	locked      fs.FileInfo
	readTimeout time.Duration
	// pendingReads has one element for each read that has not returned.
	pendingReads chan struct{}
}

func (s directoryStore) runAsOnlyWriter(write func(Store) error) error {
	lock, err := s.AcquireLock()
	if err != nil {
		return err
	}
	defer lock.Close()
	// NFS shows other hosts the lock of a regular file, but not that of a directory.
	fileLock, err := vfs.Default.Lock(filepath.Join(s.String(), lockPath))
	if err != nil {
		return fmt.Errorf("lock file %s of backup %q, which another host may be writing to: %w", lockPath, s, err)
	}
	defer fileLock.Close()
	locked, err := lock.Stat()
	if err != nil {
		return err
	}
	return write(lockedDirectoryStore{s, locked, directoryReadTimeout, make(chan struct{}, maxPendingReadCount)})
}

func (lockedDirectoryStore) IsLocked() bool { return true }

// checkPath never wraps fs.ErrNotExist, which would pass for a lost file.
func (s lockedDirectoryStore) checkPath() error {
	if current, err := os.Stat(s.String()); err != nil || !os.SameFile(s.locked, current) {
		return fmt.Errorf("path=%q no longer leads to the locked backup, which was renamed, removed or unmounted; restart this command with its current path", s)
	}
	return nil
}

func (s lockedDirectoryStore) runAtPath(operation func() error) error {
	if err := s.checkPath(); err != nil {
		return err
	}
	err := operation()
	return cmp.Or(s.checkPath(), err)
}

// ReadFile fails with errUnreadable if only the reads of path hang, so that a round replaces the files which the scan does not read.
func (s lockedDirectoryStore) ReadFile(path string) ([]byte, error) {
	content, err := s.readWithTimeout(path)
	if errors.Is(err, errReadTimeout) {
		return RepeatRead(s.readWithTimeout, path, err)
	}
	return content, err
}

func (s lockedDirectoryStore) readWithTimeout(path string) ([]byte, error) {
	select {
	case s.pendingReads <- struct{}{}:
	default:
		return nil, fmt.Errorf("read file %s of backup %q: %d earlier reads have not returned", path, s, maxPendingReadCount)
	}
	var content []byte
	done := make(chan error, 1)
	go func() {
		defer func() { <-s.pendingReads }()
		var err error
		content, err = s.directoryStore.ReadFile(path)
		done <- cmp.Or(s.checkPath(), err)
	}()
	select {
	case err := <-done:
		return content, err
	case <-time.After(s.readTimeout):
		return nil, fmt.Errorf("read file %s of backup %q: %w within timeout=%s", path, s, errReadTimeout, s.readTimeout)
	}
}

func (s lockedDirectoryStore) WriteFile(path string, content []byte) error {
	return s.runAtPath(func() error { return s.directoryStore.WriteFile(path, content) })
}

func (s lockedDirectoryStore) CreateFile(path string, content []byte) error {
	return s.runAtPath(func() error { return s.directoryStore.CreateFile(path, content) })
}

func (s lockedDirectoryStore) RemoveAll(path string) error {
	return s.runAtPath(func() error { return s.directoryStore.RemoveAll(path) })
}
