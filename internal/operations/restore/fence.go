package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// idleWriteDelay covers the sealing lag, the next checkpoint and the round that stores it.
const idleWriteDelay = 3 * time.Second

var errStillWritten = errors.New("the backup changed while it was read, so its cluster and `kalden backup run` are still running: stop them first")

const forkAdvice = "the new cluster could sign checkpoints that conflict with released ones; --allow-fork accepts that"

// checkFork fails if another checkpoint of the same size as a future one may have been released.
func (s *source) checkFork(restoreID string) error {
	if !s.manifest.IsAttached {
		return fmt.Errorf("backup %q was not attached to its cluster, so %s", s.Store, forkAdvice)
	}
	_, err := backupformat.CheckRestoredMarker(s.Store, restoreID)
	if errors.Is(err, backupformat.ErrRestored) {
		return fmt.Errorf("%w, so %s", err, forkAdvice)
	}
	return err
}

// checkCanFence finds, before the long work, the reasons for which fenceOldCluster would fail after it.
func (s *source) checkCanFence(ctx context.Context, restoreID string, options *Options) error {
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

// checkNoWriter finds a writer whose next round would begin only after the restore.
func (s *source) checkNoWriter() error {
	if err := s.Store.CheckUnlocked(); err != nil {
		return fmt.Errorf("`kalden backup run` or another restore may be still running; stop it first: %w", err)
	}
	return nil
}

func (s *source) checkUnchanged() error {
	current, err := backupformat.ReadStatus(s.Store)
	if err == nil && current != s.storedStatus {
		return errStillWritten
	}
	return err
}

// fenceOldCluster ensures that the old cluster releases no checkpoint after the restored one, and that no
// other restore publishes a cluster.
func (s *source) fenceOldCluster(ctx context.Context, restoreID string, options *Options) error {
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
	err := s.Store.CreateFile(backupformat.RestoredMarkerPath, []byte(restoreID))
	if errors.Is(err, fs.ErrExist) {
		err = s.checkFork(restoreID)
	}
	if err != nil {
		return fmt.Errorf("mark the backup as restored: %w", err)
	}
	if changeErr := s.checkUnchanged(); changeErr != nil {
		return fmt.Errorf("%w (no cluster was created; repeat this command, or delete file %s of the backup to keep the old cluster)", changeErr, backupformat.RestoredMarkerPath)
	}
	return s.Store.WriteFile(backupformat.RestoreNoticePath, sealer.SignRestoreNotice(options.RootPrivateKey, s.manifest.BackupID, max(s.manifest.Timestamp, s.manifest.ReleaseLimit)))
}

// waitForIdleWriter fails with errStillWritten if the manifest changes by the time at which a running writer must
// replace it. Otherwise a short restore could miss an idle writer, and stop its cluster's receipts.
func waitForIdleWriter(ctx context.Context, store objectstore.Store, now time.Time) error {
	stored, err := backupformat.ReadManifest(store)
	if err != nil || stored.ReleaseLimit <= stored.Timestamp {
		return err
	}
	span := time.Duration(stored.ReleaseLimit-stored.Timestamp) + idleWriteDelay
	if !wait.Sleep(ctx, min(span-now.Sub(stored.Clock.WallTime), span)) {
		return ctx.Err()
	}
	current, err := backupformat.ReadStatus(store)
	if err == nil && current != stored.GetStatus() {
		return errStillWritten
	}
	return err
}
