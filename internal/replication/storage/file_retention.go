package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func isTableName(name string) bool { return strings.HasSuffix(name, ".sst") }

// checkMarkers fails if directory has sstables but lacks a marker. Pebble would create a new database in it.
func checkMarkers(files vfs.FS, directory string) error {
	names, err := files.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, prefix := range []string{"marker.manifest.", "marker.format-version."} {
		hasMarker := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
		if !hasMarker && slices.ContainsFunc(names, isTableName) {
			return fmt.Errorf("%w: directory=%q has sstables but no file %s*", ErrCorrupt, directory, prefix)
		}
	}
	return nil
}

// markerFS syncs the directory before it creates or removes a marker. Pebble syncs it only afterwards, so a power
// loss could keep the marker of a new manifest and lose the manifest's name, or lose both the old marker and the new one.
type markerFS struct{ vfs.FS }

func (f markerFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(name), "marker.manifest.") {
		if err := f.syncParent(name); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(name, category)
}

func (f markerFS) Remove(name string) error {
	if strings.HasPrefix(f.PathBase(name), "marker.") {
		if err := f.syncParent(name); err != nil {
			return err
		}
	}
	return f.FS.Remove(name)
}

func (f markerFS) syncParent(name string) error {
	directory, err := f.OpenDir(f.PathDir(name))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// retainingFS postpones the deletion of sstables and manifests. Pebble takes a damaged manifest
// record for the end of the manifest, and deletes the sstables that the later records added.
type retainingFS struct {
	vfs.FS
	mutex         sync.Mutex
	isRetaining   bool
	retainedPaths []string
	// readers maps a path to its *sharedReader, which would keep the space of a removed file allocated.
	readers sync.Map
}

func (f *retainingFS) Remove(path string) error {
	f.mutex.Lock()
	isRetained := f.isRetaining && (isTableName(path) || strings.HasPrefix(f.PathBase(path), manifestPrefix))
	if isRetained {
		f.retainedPaths = append(f.retainedPaths, path)
	}
	f.mutex.Unlock()
	if isRetained {
		return nil
	}
	defer f.closeReader(path)
	return f.FS.Remove(path)
}

// ReleaseFiles ends Options.RetainsFiles, and deletes the files that have been retained.
func (e *Engine) ReleaseFiles() {
	e.files.mutex.Lock()
	paths := e.files.retainedPaths
	e.files.isRetaining, e.files.retainedPaths = false, nil
	e.files.mutex.Unlock()
	e.runInBackground(func() { e.removeFiles(paths) })
}

// removeFiles deletes obsolete files. Open deletes any that remain.
func (e *Engine) removeFiles(paths []string) {
	for _, path := range paths {
		if err := e.options.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			e.options.Logger.Warn("cannot remove obsolete file", "path", path, "error", err)
		}
	}
}

// removeStagedFiles precedes Pebble's first write, because those files may have filled the disk. It takes
// Pebble's lock, so that it never deletes those of a running Engine.
func removeStagedFiles(files vfs.FS, staging string) error {
	if _, err := files.Stat(staging); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock, err := pebble.LockDirectory(files.PathDir(staging), files)
	if err != nil {
		return err
	}
	return errors.Join(files.RemoveAll(staging), lock.Close())
}
