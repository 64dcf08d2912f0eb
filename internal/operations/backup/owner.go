package backup

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/kalden/kalden/evidence/tiles"
)

// ownerPath holds the ID of the one cluster whose writers may use a location. The root key does not tell
// clusters apart, since a restored one keeps it.
const ownerPath = "cluster"

// ErrOtherCluster reports a location that holds the backup of another cluster.
var ErrOtherCluster = errors.New("the location belongs to another cluster")

// checkOwner precedes the first write of a round. It claims an empty location at once, so that a paused writer
// cannot overwrite the files of another ledger. One with an export is claimed only after a round has extended that.
func (w *Writer) checkOwner(clusterID string, hasExtendedExport bool) error {
	// A gateway of an earlier release reports no ID.
	if clusterID == "" || clusterID == w.ownerID {
		return nil
	}
	var ownerID string
	content, err := w.Store.ReadFile(ownerPath)
	if err != nil && !isLost(err) {
		return err
	}
	if isAbsent := errors.Is(err, fs.ErrNotExist); !decodeHashedJSON(content, &ownerID) {
		if _, err := w.Store.ReadFile(tiles.CheckpointPath); !hasExtendedExport && !isLost(err) {
			return err
		}
		if ownerID = clusterID; isAbsent {
			err = w.Store.CreateFile(ownerPath, encodeHashedJSON(ownerID))
		} else {
			err = w.Store.WriteFile(ownerPath, encodeHashedJSON(ownerID))
		}
		if err != nil {
			return err
		}
	}
	if ownerID != clusterID {
		return fmt.Errorf("backup %q has cluster_id=%q, but the cluster %q: %w; back up to a new one", w.Store, ownerID, clusterID, ErrOtherCluster)
	}
	w.ownerID = ownerID
	return nil
}
