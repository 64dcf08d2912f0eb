package backupformat

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/kalden/kalden/evidence/tiles"
)

// OwnerPath holds the ID of the one cluster whose writers may use a location. The root key does not tell
// clusters apart, since a restored one keeps it.
const OwnerPath = "cluster"

const (
	// RestoredMarkerPath holds the Target.RestoreID of the one restore that may publish a cluster.
	RestoredMarkerPath = "restored"
	// RestoreNoticePath holds the result of sealer.SignRestoreNotice, once a restore has passed the fence.
	RestoreNoticePath = "restore-notice"
)

// ErrRestored reports a backup from which a cluster has been restored.
var ErrRestored = errors.New("a cluster has been restored from this backup")

// CheckNotRestored fails with ErrRestored if store has the marker of a restore.
func CheckNotRestored(store tiles.Store) error {
	_, err := CheckRestoredMarker(store, "")
	return err
}

// CheckRestoredMarker reports whether store has the marker of restoreID, and fails with ErrRestored if it has another.
func CheckRestoredMarker(store tiles.Store, restoreID string) (isOwn bool, err error) {
	marker, err := store.ReadFile(RestoredMarkerPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case restoreID != "" && bytes.Equal(marker, []byte(restoreID)):
		return true, nil
	}
	return false, fmt.Errorf("%w: file %s of %q says %.300q", ErrRestored, RestoredMarkerPath, store, marker)
}
