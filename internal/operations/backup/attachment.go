package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// ErrCopied reports a location whose files were copied from the attached backup.
var ErrCopied = errors.New("this is a copy of the attached backup, not its location")

// attachmentView is what one Writer has seen of the cluster's attachment.
//
// A detach that timed out before the writer started may still arrive. It names firstEpoch or an earlier
// one, so only a later epoch is safe from it, and every writer attaches anew.
type attachmentView struct {
	backupID, firstEpoch, epoch uint64
}

func (v *attachmentView) observeResponse(prepared *kaldenv1.PrepareBackupResponse) {
	v.backupID, v.firstEpoch, v.epoch = prepared.AttachedBackupId, cmp.Or(v.firstEpoch, prepared.Epoch), prepared.Epoch
}

func (v *attachmentView) hasAttached(backupID uint64) bool {
	return v.backupID == backupID && v.epoch > v.firstEpoch
}

// isCopy reports whether the manifest was written at another location than locationID. Format 1 names none,
// so the first location to continue it takes its backup ID, and raises the epoch of that format, 1.
func isCopy(stored *backupformat.Manifest, locationID string, epoch uint64) bool {
	return !stored.IsWrittenAt(locationID) && (stored.LocationID != "" || epoch > 1)
}

func newCopyError(store objectstore.Store, current *backupformat.Manifest, locationID string) error {
	return fmt.Errorf("backup %q has location_id=%q, but its manifest %q: %w; run it with --no-attach, or first detach the original. "+
		"If that is gone, or a mount or chown has changed the ID of this one, run `kalden backup detach --lost`; the files here are then kept",
		store, locationID, current.LocationID, ErrCopied)
}

// updateAttachment sets the fields of next that tie it to the cluster, after observeResponse.
func (w *Writer) updateAttachment(next *backupformat.Manifest, locationID string) error {
	switch isNamed := w.attachment.backupID == next.BackupID; {
	case isCopy(next, locationID, w.attachment.epoch):
		if isNamed && !w.NeverAttaches {
			return newCopyError(w.Store, next, locationID)
		}
		next.BackupID, next.LocationID, next.IsAttached = w.drawBackupID(), locationID, false
	case next.LocationID == "" && w.NeverAttaches:
		next.IsAttached = false
	default:
		next.LocationID, next.IsAttached = locationID, isNamed && next.IsAttached || w.attachment.hasAttached(next.BackupID)
	}
	return nil
}

// checkNotStale follows updateAttachment. It recognizes a block-level clone or an old snapshot, which has the location ID of
// the original, by a confirmed checkpoint that it lacks. Its manifest then stops saying that it is attached.
func (w *Writer) checkNotStale(next *backupformat.Manifest, prepared *kaldenv1.PrepareBackupResponse) error {
	isCovered := prepared.ConfirmedTimestamp <= next.Timestamp || prepared.ConfirmedTimestamp <= next.ReleaseLimit && prepared.ConfirmedTreeSize <= next.TreeSize
	if prepared.AttachedBackupId != next.BackupID || isCovered {
		return nil
	}
	if next.IsAttached = false; w.NeverAttaches {
		next.BackupID = w.drawBackupID()
		return nil
	}
	return errors.Join(fmt.Errorf("backup %q ends at timestamp=%d, but another with its ID has confirmed %d: %w; run it with --no-attach or, "+
		"if the other is gone, run `kalden backup detach --lost`", w.Store, next.Timestamp, prepared.ConfirmedTimestamp, ErrCopied), next.WriteToStore(w.Store))
}

const otherBackupReportInterval = time.Minute

// reportOtherBackup follows observeResponse. The writer goes on, because a backup may catch up at a new location before the old one is detached.
func (w *Writer) reportOtherBackup(backupID uint64) {
	attachedID, now := w.attachment.backupID, w.GetWallTime()
	if w.NeverAttaches || attachedID == 0 || attachedID == backupID || now.Sub(w.otherBackupReportTime) < otherBackupReportInterval {
		return
	}
	w.otherBackupReportTime = now
	w.Logger.Warn("another backup is attached, so this one releases no receipt; check that the location is the right one and is mounted. "+
		"To replace the attached backup, run `kalden backup detach`; for a second copy, pass --no-attach",
		"location", fmt.Sprint(w.Store), "backup_id", strconv.FormatUint(backupID, 10), "attached_backup_id", strconv.FormatUint(attachedID, 10))
}

func (w *Writer) drawBackupID() uint64 { return w.DrawRandom() | 1 }

// Detach ends the attachment of the backup in store, which must have no Writer. It first records
// that in the backup, so that a restore does not rely on the attachment.
func Detach(ctx context.Context, store objectstore.Store, service kaldenv1.BackupClient) error {
	current, err := backupformat.ReadManifest(store)
	if err != nil {
		return err
	}
	// A restored backup fences its cluster, whose further checkpoints would conflict with the new one's.
	if err := backupformat.CheckNotRestored(store); err != nil {
		return err
	}
	locationID, err := store.GetLocationID()
	if err != nil {
		return err
	}
	attached, err := service.GetBackupAttachment(ctx, &kaldenv1.GetBackupAttachmentRequest{})
	switch {
	case err != nil:
		return err
	case attached.ClusterId != "" && current.ClusterID != "" && attached.ClusterId != current.ClusterID:
		return fmt.Errorf("backup %q has cluster_id=%q, but the cluster file leads to %q: %w", store, current.ClusterID, attached.ClusterId, ErrOtherCluster)
	case attached.BackupId == 0:
	case attached.BackupId != current.BackupID:
		return fmt.Errorf("backup %q has backup_id=%d, but the attached backup has %d", store, current.BackupID, attached.BackupId)
	case isCopy(&current, locationID, attached.Epoch):
		return newCopyError(store, &current, locationID)
	}
	current.IsAttached = false
	if err := current.WriteToStore(store); err != nil {
		return err
	}
	if err = backupformat.CheckNotRestored(store); err == nil {
		_, err = service.DetachBackup(ctx, &kaldenv1.DetachBackupRequest{Epoch: attached.Epoch})
	}
	return err
}

// DetachLost ends the current attachment without recording that in the backup, which must then never be restored.
func DetachLost(ctx context.Context, service kaldenv1.BackupClient) error {
	attached, err := service.GetBackupAttachment(ctx, &kaldenv1.GetBackupAttachmentRequest{})
	if err == nil {
		_, err = service.DetachBackup(ctx, &kaldenv1.DetachBackupRequest{Epoch: attached.Epoch})
	}
	return err
}

// sendRestoreNotice stops the old cluster from acknowledging transfers that the restored ledger lacks.
func (w *Writer) sendRestoreNotice(ctx context.Context) error {
	notice, err := w.Store.ReadFile(backupformat.RestoreNoticePath)
	stored, manifestErr := backupformat.ReadManifest(w.Store)
	if err = cmp.Or(err, manifestErr); err == nil {
		_, err = w.Service.ConfirmBackup(ctx, &kaldenv1.ConfirmBackupRequest{BackupId: stored.BackupID, RestoreNotice: notice})
	}
	if err != nil {
		return fmt.Errorf("the old cluster has not learned of the restore; if it still runs, stop it or repeat this command: %w", err)
	}
	return nil
}
