package backup

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// minScanPassInterval keeps a small backup from being read over and over at the full rate.
const minScanPassInterval = 10 * time.Second

const (
	// The backup has caught up once a round takes at most maxCurrentRoundDuration, or the rounds stop getting shorter.
	maxCurrentRoundDuration = 5 * time.Second
	maxPendingRemovalCount  = 16
	// snapshotScanDivisor gives the files of the snapshots about their share of the bytes of a backup.
	snapshotScanDivisor = 8
	// maxSnapshotRetryDelay limits the delay after a failed snapshot, which doubles with each failure.
	maxSnapshotRetryDelay = 15 * time.Minute
)

// ErrIncomplete reports that RunOnce has stored all that the cluster can tell, which may not be all that it has acknowledged.
var ErrIncomplete = errors.New("the backup may lack acknowledged requests")

// Run starts a round every interval, and scans the stored files at scanBytesPerSecond, until ctx ends or no
// round can succeed any more. It logs other errors and continues. It attaches the backup only once it has caught
// up, which may take long.
func (w *Writer) Run(ctx context.Context, interval time.Duration, scanBytesPerSecond float64) error {
	var scan sync.WaitGroup
	defer scan.Wait()
	w.removals = &errgroup.Group{}
	w.removals.SetLimit(maxPendingRemovalCount)
	defer func() { _, w.removals = w.removals.Wait(), nil }()
	ctx, cancelRun := context.WithCancelCause(ctx)
	defer cancelRun(nil)
	scan.Go(func() { cancelRun(w.runScan(ctx, scanBytesPerSecond)) })
	scan.Go(func() { w.runSnapshots(ctx, interval, scanBytesPerSecond/snapshotScanDivisor) })

	options := RoundOptions{ReportsOtherBackup: true}
	var wasAttached, wasSealing, wasAttestationMissing bool
	var rejections rejectionTracker
	for needsReport, previousDuration := true, time.Duration(math.MaxInt64); ; {
		startTime := time.Now()
		status, err := w.RunRound(ctx, options)
		// Each round copies what has committed during the previous one.
		duration := time.Since(startTime)
		isCatchingUp := duration > maxCurrentRoundDuration && duration < previousDuration/4*3
		if err == nil {
			previousDuration = duration
		}
		isRejectionFinal, isCancelled := rejections.recordAttempt(err, startTime), ctx.Err() != nil
		switch isSealing := status.Timestamp == status.SealedTimestamp; {
		case errors.Is(context.Cause(ctx), objectstore.ErrRejected):
			return context.Cause(ctx)
		case isCancelled:
			return nil
		case errors.Is(err, backupformat.ErrRestored), errors.Is(err, ErrCopied), errors.Is(err, ErrOtherCluster), errors.Is(err, objectstore.ErrLocked),
			errors.Is(err, errFirstRelease), isRejectionFinal:
			return err
		case err != nil:
			w.Logger.Error("backup round failed", "error", err)
			needsReport = true
		case isCatchingUp && !options.ShouldAttach:
		case needsReport || status.IsAttached != wasAttached || isSealing != wasSealing:
			w.Logger.Info("backup is current", "tree_size", status.TreeSize, "timestamp", status.Timestamp, "is_attached", status.IsAttached,
				"sealed_timestamp", status.SealedTimestamp, "undecided_count", status.UndecidedCount)
			needsReport, wasAttached, wasSealing, options.ShouldAttach = false, status.IsAttached, isSealing, true
		}
		if err == nil {
			attestationErr := checkHasAttestation(w.shared.getManifest(), w.RootKey)
			if attestationErr != nil && !wasAttestationMissing {
				w.Logger.Error(attestationErr.Error())
			}
			wasAttestationMissing = attestationErr != nil
		}
		wait.Sleep(ctx, interval-time.Since(startTime))
	}
}

// RunOnce starts a round every interval until the backup has what was acknowledged before the first. It does not wait
// for the sealer, which an unavailable request range can stop. It scans only the files that an earlier writer may have found lost,
// and stores the position from which the next run continues.
func (w *Writer) RunOnce(ctx context.Context, interval time.Duration) (backupformat.Status, error) {
	for hasAttested := false; ; {
		startTime := time.Now()
		status, err := w.RunRound(ctx, RoundOptions{StoresIdleCheckpoint: true})
		if errors.Is(err, errUnrepaired) || errors.Is(err, errScanIsBehind) {
			_, err = w.scan.advanceScan(ctx)
		} else if errors.Is(err, errSegmentLost) {
			continue
		} else if err == nil && w.scan.canCompleteBackup() {
			for err == nil && w.scan.canCompleteBackup() {
				_, err = w.scan.completeBackup(ctx)
			}
			if err == nil {
				continue
			}
		} else if err == nil && !hasAttested {
			var attestErr error
			if hasAttested, attestErr = w.scan.attestBackup(ctx); hasAttested {
				continue
			} else if attestErr != nil {
				w.Logger.Error("the backup stays without an attestation", "error", attestErr)
			}
		}
		switch err = cmp.Or(err, ctx.Err()); {
		case err != nil:
			return status, err
		case status.CompleteTimestamp >= w.firstTimestamp:
			snapshotErr := w.commitSnapshots(ctx, &status)
			stored := w.shared.getManifest()
			return status, errors.Join(snapshotErr, w.scan.storeScanPosition(stored.BackupID, w.shared.getScanResult().progress), checkHasAttestation(stored, w.RootKey))
		case status.Timestamp >= w.firstTimestamp+sealingStallSpan:
			return status, fmt.Errorf("%w: it is valid and has the other outcomes, but only an unavailable range knows those of %d attempts since %s; repeat this command when the range is back",
				ErrIncomplete, status.UndecidedCount, backupformat.FormatTime(backupformat.ConvertTimestamp(status.CompleteTimestamp)))
		}
		wait.Sleep(ctx, interval-time.Since(startTime))
	}
}

// runScan returns nil when ctx ends, and an error if the store permanently rejects a step, such as the write of a repair.
func (w *Writer) runScan(ctx context.Context, bytesPerSecond float64) error {
	var rejections rejectionTracker
	for ctx.Err() == nil {
		startTime := time.Now()
		step, err := w.RunScanStep(ctx)
		if rejections.recordAttempt(err, startTime) {
			return fmt.Errorf("scan and repair the backup's files: %w", err)
		}
		delay := time.Duration(float64(step.ByteCount) / bytesPerSecond * float64(time.Second))
		switch {
		case step.IsPassComplete:
			delay += minScanPassInterval
		case errors.Is(err, errScanWaits):
			delay += time.Second
		case err != nil && ctx.Err() == nil:
			w.Logger.Error("scan of the backup's files failed", "error", err)
			delay += time.Second
		}
		wait.Sleep(ctx, delay-time.Since(startTime))
	}
	return nil
}

// commitSnapshots writes the snapshots that are due, and updates status if they need a further round.
func (w *Writer) commitSnapshots(ctx context.Context, status *backupformat.Status) error {
	err := w.WriteSnapshots(ctx)
	if !w.snapshotExchange.isCommittedBy(w.shared.getManifest()) {
		committed, roundErr := w.RunRound(ctx, RoundOptions{})
		if err = errors.Join(err, roundErr); roundErr == nil {
			*status = committed
		}
	}
	if err != nil {
		return fmt.Errorf("the backup has all acknowledged requests, but not the newest state snapshot: %w", err)
	}
	return nil
}

// runSnapshots looks for a new state root every interval, and checks the snapshots' files in between.
func (w *Writer) runSnapshots(ctx context.Context, interval time.Duration, scanBytesPerSecond float64) {
	var nextCheckTime time.Time
	for retryDelay := time.Second; ctx.Err() == nil; {
		err := w.WriteSnapshots(ctx)
		if startTime := time.Now(); err == nil && !startTime.Before(nextCheckTime) {
			var step ScanStep
			step, err = w.CheckSnapshotFile(ctx)
			if nextCheckTime = startTime.Add(time.Duration(float64(step.ByteCount) / scanBytesPerSecond * float64(time.Second))); step.IsPassComplete {
				nextCheckTime = nextCheckTime.Add(minScanPassInterval)
			}
		}
		if err == nil || ctx.Err() != nil {
			retryDelay = time.Second
			wait.Sleep(ctx, min(interval, time.Until(nextCheckTime)))
			continue
		}
		w.Logger.Error("writing or checking a state snapshot failed", "error", err, "retry_delay", retryDelay.String())
		wait.Sleep(ctx, retryDelay)
		retryDelay = min(2*retryDelay, maxSnapshotRetryDelay)
	}
}

// errAttestationMissing is reported by a writer, which stores its rounds nevertheless.
var errAttestationMissing = errors.New("the backup lacks the attestation that its checkpoint key requires, so a restore needs --allow-unattested; " +
	"a new one needs a running sealer, and a gateway in the cluster file whose checkpoint key is not revoked")

func checkHasAttestation(current *backupformat.Manifest, rootKey ed25519.PublicKey) error {
	if len(current.Attestation) > 0 || current.GetRecoveryPoint() == 0 {
		return nil
	}
	checkpoint, err := evidence.OpenCheckpoint([]byte(current.SignedCheckpoint), rootKey)
	if err == nil && checkpoint.Certificate.Name == evidence.AttestingKeyName {
		return errAttestationMissing
	}
	return err
}
