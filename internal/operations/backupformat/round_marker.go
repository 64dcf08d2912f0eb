package backupformat

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kalden/kalden/internal/operations/objectstore"
)

// roundMarkerPrefix begins the name of an empty file in a local backup, which ends with the timestamp of the last
// manifest. An old copy that is written over the backup replaces the manifest, but not a file with another name.
const roundMarkerPrefix = "round-"

// GetRoundMarkerPath returns paths that sort like their timestamps.
func GetRoundMarkerPath(timestamp uint64) string {
	return fmt.Sprintf("%s%020d", roundMarkerPrefix, timestamp)
}

// ListRoundMarkers may return several paths after a crash or a copy.
func ListRoundMarkers(directory objectstore.Local) ([]string, error) {
	return fs.Glob(os.DirFS(directory.GetPath()), roundMarkerPrefix+"[0-9]*")
}

// MoveRoundMarker follows a durable write of the manifest. It needs no sync, since an older marker refuses nothing.
func MoveRoundMarker(store objectstore.Store, timestamp uint64) error {
	directory, isLocal := store.(objectstore.Local)
	if !isLocal || !directory.IsLocked() {
		return nil
	}
	paths, err := ListRoundMarkers(directory)
	newPath := GetRoundMarkerPath(timestamp)
	err = errors.Join(err, os.WriteFile(filepath.Join(directory.GetPath(), newPath), nil, 0o640))
	for _, path := range paths {
		if err == nil && path != newPath {
			err = store.RemoveAll(path)
		}
	}
	return err
}
