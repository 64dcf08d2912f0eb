package backup

import (
	"errors"
	"fmt"
	"io/fs"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// ErrOtherCluster reports a location that holds the backup of another cluster.
var ErrOtherCluster = errors.New("the location belongs to another cluster")

// checkOwner precedes the first write of a round. It claims an empty location at once, so that a paused writer
// cannot overwrite the files of another ledger. One with an export is claimed only after a round has extended that.
func (w *Writer) checkOwner(current *backupformat.Manifest, prepared *kaldenv1.PrepareBackupResponse, hasExtendedExport bool) error {
	clusterID := prepared.ClusterId
	if clusterID == w.ownerID {
		return nil
	}
	var ownerID string
	content, err := w.Store.ReadFile(backupformat.OwnerPath)
	if err != nil && !backupformat.IsLost(err) {
		return err
	}
	if isAbsent := errors.Is(err, fs.ErrNotExist); !backupformat.DecodeHashedJSON(content, &ownerID) {
		if !hasExtendedExport {
			if isEmpty, err := w.checkClaim(current, prepared); err != nil || !isEmpty {
				return err
			}
		}
		if ownerID = clusterID; isAbsent {
			err = w.Store.CreateFile(backupformat.OwnerPath, backupformat.EncodeHashedJSON(ownerID))
		} else {
			err = w.Store.WriteFile(backupformat.OwnerPath, backupformat.EncodeHashedJSON(ownerID))
		}
		if err != nil {
			return err
		}
	}
	if ownerID != clusterID {
		return newOwnerError(w.Store, ownerID, clusterID)
	}
	w.ownerID = ownerID
	return nil
}

// checkClaim decides whether a location without OwnerPath may be the cluster's. The log of a restored cluster extends
// that of its predecessor, but its own backups have its ID from their first round on or, from an earlier writer, its attachment.
func (w *Writer) checkClaim(current *backupformat.Manifest, prepared *kaldenv1.PrepareBackupResponse) (isEmpty bool, _ error) {
	_, err := w.Store.ReadFile(tiles.CheckpointPath)
	switch isEmpty = backupformat.IsLost(err); {
	case err != nil && !isEmpty:
		return false, err
	case current.ClusterID == prepared.ClusterId:
	case current.ClusterID != "", prepared.IsRestored && prepared.AttachedBackupId != current.BackupID && (!isEmpty || current.Format != 0):
		return false, newOwnerError(w.Store, current.ClusterID, prepared.ClusterId)
	}
	return isEmpty, nil
}

func newOwnerError(store objectstore.Store, ownerID, clusterID string) error {
	return fmt.Errorf("backup %q has cluster_id=%q, but the cluster %q: %w; back up to a new one", store, ownerID, clusterID, ErrOtherCluster)
}
