// Package durable changes files so that the change survives a power loss once the call has returned.
// Syncing a file does not sync its name, so every function also syncs the directories that it changed.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// syncFile is replaced by tests.
var syncFile = (*os.File).Sync

// WriteFile atomically creates or replaces the file at path. The umask does not apply to mode.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(mode)); err != nil {
		return err
	}
	return syncParent(path)
}

// Mkdir is os.Mkdir: it fails with fs.ErrExist if path exists.
func Mkdir(path string, mode fs.FileMode) error {
	if err := os.Mkdir(path, mode); err != nil {
		return err
	}
	return syncParent(path)
}

// MkdirAll creates the directory at path and those of its ancestors that do not exist. It syncs each name before
// it creates the next, so only the last one that exists can be left unsynced by a failed call.
func MkdirAll(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	_, statErr := os.Stat(path)
	if statErr != nil && path != filepath.Dir(path) {
		if err := MkdirAll(filepath.Dir(path), mode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	// No call has created a name in a directory that it cannot write, and such a one may not allow a sync.
	if statErr == nil && unix.Access(filepath.Dir(path), unix.R_OK|unix.W_OK) != nil {
		return nil
	}
	return syncParent(path)
}

// Rename moves oldPath, whose content must be durable already, to newPath.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return errors.Join(syncParent(newPath), syncParent(oldPath))
}

// Remove deletes the file or empty directory at path.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return syncParent(path)
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(directory), directory.Close())
}

func syncParent(path string) error { return SyncDirectory(filepath.Dir(filepath.Clean(path))) }
