package scratchdb

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Directory is a temporary directory. Its process holds a lock on it, so that a later one can tell that of a killed command.
type Directory struct {
	Path string
	lock *os.File
}

// CreateDirectory creates a directory whose name starts with prefix in parent or, if that is empty, in os.TempDir.
// It first removes the directories with that prefix that no process holds, as far as it may.
func CreateDirectory(parent, prefix string) (*Directory, error) {
	parent = cmp.Or(parent, os.TempDir())
	entries, _ := os.ReadDir(parent) // MkdirTemp reports an unusable parent.
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), prefix) {
			if abandoned, err := lockDirectory(filepath.Join(parent, entry.Name())); err == nil {
				_ = abandoned.Remove()
			}
		}
	}
	for {
		path, err := os.MkdirTemp(parent, prefix)
		if err != nil {
			return nil, fmt.Errorf("create a temporary directory: %w", err)
		}
		// Until it is locked, another command takes it for an abandoned one.
		if created, err := lockDirectory(path); !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.EWOULDBLOCK) {
			return created, err
		}
	}
}

func lockDirectory(path string) (*Directory, error) {
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		_, err = os.Stat(path) // The previous holder removes it before it releases the lock.
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock the temporary directory=%q: %w", path, err), lock.Close())
	}
	return &Directory{path, lock}, nil
}

// Remove deletes the directory with its content.
func (d *Directory) Remove() error { return errors.Join(os.RemoveAll(d.Path), d.lock.Close()) }
