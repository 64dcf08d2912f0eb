package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

const (
	// restoredMarkerPath holds the Target.RestoreID of the one restore that may publish a cluster.
	restoredMarkerPath = "restored"
	// restoreNoticePath holds the result of sealer.SignRestoreNotice, once a restore has passed the fence.
	restoreNoticePath = "restore-notice"
)

// ErrRestored reports a backup from which a cluster has been restored.
var ErrRestored = errors.New("a cluster has been restored from this backup")

var errStillWritten = errors.New("the backup changed while it was read, so its cluster and `kalden backup run` are still running: stop them first")

// checkNotRestored fails with ErrRestored if store has the marker of a restore.
func checkNotRestored(store tiles.Store) error {
	_, err := checkMarker(store, "")
	return err
}

// checkMarker reports whether store has the marker of restoreID, and fails with ErrRestored if it has another.
func checkMarker(store tiles.Store, restoreID string) (isOwn bool, err error) {
	marker, err := store.ReadFile(restoredMarkerPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case restoreID != "" && bytes.Equal(marker, []byte(restoreID)):
		return true, nil
	}
	return false, fmt.Errorf("%w: file %s of %q says %.300q", ErrRestored, restoredMarkerPath, store, marker)
}

const forkAdvice = "the new cluster could sign checkpoints that conflict with released ones; --allow-fork accepts that"

// checkFork fails if another checkpoint of the same size as a future one may have been released.
func (s *source) checkFork(restoreID string) error {
	if !s.manifest.IsAttached {
		return fmt.Errorf("backup %q was not attached to its cluster, so %s", s.Store, forkAdvice)
	}
	_, err := checkMarker(s.Store, restoreID)
	if errors.Is(err, ErrRestored) {
		return fmt.Errorf("%w, so %s", err, forkAdvice)
	}
	return err
}

// checkCanFence finds, before the long work, the reasons for which fenceOldCluster would fail after it.
func (s *source) checkCanFence(ctx context.Context, restoreID string, options *RestoreOptions) error {
	if err := s.checkFork(restoreID); err != nil {
		return err
	}
	err := s.Store.CreateFile(objectstore.ProbePath, []byte(rand.Text()))
	if errors.Is(err, fs.ErrExist) {
		err = s.Store.WriteFile(objectstore.ProbePath, nil) // checkStoreClock needs a new modification time.
	}
	if err != nil {
		return fmt.Errorf("a restore needs write access, and in a directory hard links, to mark the backup as restored; without them, copy it and use --moved: %w", err)
	}
	err = cmp.Or(options.checkStoreClock(), s.Store.RemoveAll(objectstore.ProbePath))
	if err == nil && !options.IsMoved {
		err = s.checkLocation()
	}
	if err == nil {
		err = s.checkNoWriter()
	}
	if err == nil && !options.IsMoved {
		err = cmp.Or(s.checkRoundMarker(), s.checkWriteTime())
	}
	if err == nil {
		err = s.checkOldClusterStopped(ctx, options)
	}
	return err
}

func (s *source) checkOldClusterStopped(ctx context.Context, options *RestoreOptions) error {
	if options.AssumesStopped {
		return nil
	}
	return s.manifest.Gateways.checkStopped(ctx)
}

// checkNoWriter finds a writer whose next round would begin only after the restore.
func (s *source) checkNoWriter() error {
	if err := s.Store.CheckUnlocked(); err != nil {
		return fmt.Errorf("`kalden backup run` or another restore may be still running; stop it first: %w", err)
	}
	return nil
}

// checkLocation refuses a copy: it may lack later rounds, and its marker stops no writer.
func (s *source) checkLocation() error {
	if s.manifest.LocationID == "" {
		return s.checkFormat1Location()
	}
	locationID, err := s.Store.GetLocationID()
	if err != nil || s.manifest.isWrittenAt(locationID) {
		return err
	}
	return fmt.Errorf("backup %q has location_id=%q, but was written at %q, so it may be an old copy that lacks released receipts; it ends at %s. "+
		"If it has the last round of `kalden backup run`, and the original will never be used again, add --moved",
		s.Store, locationID, s.manifest.LocationID, formatTime(convertTimestamp(s.storedStatus.Timestamp)))
}

func (s *source) checkUnchanged() error {
	current, err := ReadStatus(s.Store)
	if err == nil && current != s.storedStatus {
		return errStillWritten
	}
	return err
}

// fenceOldCluster ensures that the old cluster releases no checkpoint after the restored one, and that no
// other restore publishes a cluster.
func (s *source) fenceOldCluster(ctx context.Context, restoreID string, options *RestoreOptions) error {
	// The old cluster may have returned during the restore.
	if err := s.checkOldClusterStopped(ctx, options); err != nil {
		return err
	}
	// Without these checks, every restore beside a running writer would stop the old cluster's receipts.
	if err := s.checkUnchanged(); err != nil {
		return err
	}
	if err := s.checkNoWriter(); err != nil {
		return err
	}
	err := s.Store.CreateFile(restoredMarkerPath, []byte(restoreID))
	if errors.Is(err, fs.ErrExist) {
		err = s.checkFork(restoreID)
	}
	if err != nil {
		return fmt.Errorf("mark the backup as restored: %w", err)
	}
	if changeErr := s.checkUnchanged(); changeErr != nil {
		return fmt.Errorf("%w (no cluster was created; repeat this command, or delete file %s of the backup to keep the old cluster)", changeErr, restoredMarkerPath)
	}
	return s.Store.WriteFile(restoreNoticePath, sealer.SignRestoreNotice(options.RootPrivateKey, s.manifest.BackupID, max(s.manifest.Timestamp, s.manifest.ReleaseLimit)))
}

// sendRestoreNotice stops the old cluster from acknowledging transfers that the restored ledger lacks.
func (w *Writer) sendRestoreNotice(ctx context.Context) error {
	notice, err := w.Store.ReadFile(restoreNoticePath)
	stored, manifestErr := readManifest(w.Store)
	if err = cmp.Or(err, manifestErr); err == nil {
		_, err = w.Service.ConfirmBackup(ctx, &kaldenv1.ConfirmBackupRequest{BackupId: stored.BackupID, RestoreNotice: notice})
	}
	if err != nil {
		return fmt.Errorf("the old cluster has not learned of the restore; if it still runs, stop it or repeat this command: %w", err)
	}
	return nil
}
