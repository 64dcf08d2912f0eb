package provenance

import (
	"errors"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Tools that copy or move a node's files do not sync them, so the node does before it depends on them.

// SyncFiles makes the regular files in directory durable, and those in its subdirectories if isRecursive.
func SyncFiles(fs vfs.FS, directory string, isRecursive bool) error {
	names, err := fs.List(directory)
	if err != nil {
		return ignoreForeignFile(err)
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		switch {
		case err == nil && info.IsDir() && isRecursive:
			err = SyncFiles(fs, path, true)
		case err == nil && info.Mode().IsRegular():
			err = syncOpenedFile(fs.Open(path))
		}
		if ignoreForeignFile(err) != nil {
			return err
		}
	}
	return ignoreForeignFile(syncDirectory(fs, directory))
}

// SyncAncestors makes the name of directory durable, and those of its ancestors.
func SyncAncestors(fs vfs.FS, directory string) error {
	for parent := fs.PathDir(directory); parent != directory; directory, parent = parent, fs.PathDir(parent) {
		if err := ignoreForeignFile(syncDirectory(fs, parent)); err != nil {
			return err
		}
	}
	return nil
}

// ignoreForeignFile returns nil if err means that the file is deleted, that the process may not read it, or that its
// file system has no sync. The node has then not written it.
func ignoreForeignFile(err error) error {
	if slices.ContainsFunc([]error{os.ErrNotExist, os.ErrPermission, syscall.EINVAL, syscall.EROFS}, func(target error) bool { return errors.Is(err, target) }) {
		return nil
	}
	return err
}

func syncDirectory(fs vfs.FS, path string) error { return syncOpenedFile(fs.OpenDir(path)) }

func syncOpenedFile(file vfs.File, openErr error) error {
	if openErr != nil {
		return openErr
	}
	return errors.Join(file.Sync(), file.Close())
}
