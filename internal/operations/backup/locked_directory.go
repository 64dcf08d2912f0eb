package backup

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
)

// lockedDirectoryStore is a directoryStore with one writer. Each call resolves the path again, so after a rename or
// an unmount it would create another directory there, and a round would confirm files that the backup lacks.
type lockedDirectoryStore struct {
	directoryStore
	// locked is the directory whose lock is held. It stays open, so its inode number is not reused.
	locked fs.FileInfo
}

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

func (s lockedDirectoryStore) ReadFile(path string) ([]byte, error) {
	content, err := s.directoryStore.ReadFile(path)
	return content, cmp.Or(s.checkPath(), err)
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
