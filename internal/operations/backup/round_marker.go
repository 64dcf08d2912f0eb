package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kalden/kalden/internal/operations/objectstore"
)

// roundMarkerPrefix begins the name of an empty file in a local backup, which ends with the timestamp of the last
// manifest. An old copy that is written over the backup replaces the manifest, but not a file with another name.
const roundMarkerPrefix = "round-"

func getRoundMarkerPath(timestamp uint64) string {
	return fmt.Sprintf("%s%020d", roundMarkerPrefix, timestamp)
}

func listRoundMarkers(directory objectstore.Local) ([]string, error) {
	return fs.Glob(os.DirFS(directory.GetPath()), roundMarkerPrefix+"[0-9]*")
}

// moveRoundMarker follows a durable write of the manifest. It needs no sync, since an older marker refuses nothing.
func moveRoundMarker(store objectstore.Store, timestamp uint64) error {
	directory, isLocal := store.(objectstore.Local)
	if !isLocal || !directory.IsLocked() {
		return nil
	}
	paths, err := listRoundMarkers(directory)
	newPath := getRoundMarkerPath(timestamp)
	err = errors.Join(err, os.WriteFile(filepath.Join(directory.GetPath(), newPath), nil, 0o640))
	for _, path := range paths {
		if err == nil && path != newPath {
			err = store.RemoveAll(path)
		}
	}
	return err
}

// checkRoundMarker refuses a location whose manifest has been replaced by an older one.
func (s *source) checkRoundMarker() error {
	directory, isLocal := s.Store.(objectstore.Local)
	if !isLocal {
		return nil
	}
	paths, err := listRoundMarkers(directory)
	if len(paths) > 0 && slices.Max(paths) > getRoundMarkerPath(s.manifest.Timestamp) {
		return fmt.Errorf("backup %q ends at timestamp=%d, before its file %s, so an old copy that lacks released receipts may have been written over it; "+
			"if no later round had any, add --moved", s.Store, s.manifest.Timestamp, slices.Max(paths))
	}
	return err
}
