package backup

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// Options configures a Writer.
type Options struct {
	Store   objectstore.Store
	Service kaldenv1.BackupClient
	// RootKey is the bank's public key.
	RootKey ed25519.PublicKey
	// NeverAttaches makes the writer neither attach nor release anything.
	NeverAttaches bool
	// WorkerCount is the number of files that are copied or checked at a time. With 1, RunRound and
	// RunScanStep start no goroutine.
	WorkerCount int
	// ExportWorkerCount, if not zero, replaces WorkerCount for bundles. A round reads FetchBundleCount of them at a time.
	ExportWorkerCount, FetchBundleCount int

	Logger      *slog.Logger
	GetWallTime func() time.Time
	DrawRandom  func() uint64
	// ReadGatewayURLs is called in each round, so the manifest follows changes of the cluster file.
	ReadGatewayURLs func() ([]string, error)
}

// Writer extends and repairs a backup. Store must have no other Writer; see objectstore.RunAsOnlyWriter. One call of
// RunRound, one of RunScanStep and one of WriteSnapshots may run at a time.
type Writer struct {
	Options
	shared           sharedState
	scan             scan
	manifests        manifestWriter
	snapshots        snapshotWriter
	snapshotExchange snapshotExchange

	// The other fields belong to the rounds.
	attachment attachmentView
	// otherBackupReportTime is that of the last message of reportOtherBackup.
	otherBackupReportTime time.Time
	// ownerID is the content of OwnerPath, once that has matched the cluster.
	ownerID string
	// sealTimestamp is the oracle's timestamp in the first round that saw the newest checkpoint, which has
	// checkpointTimestamp and may not be stored.
	sealTimestamp, checkpointTimestamp uint64
	// firstTimestamp is the oracle's timestamp in the first round.
	firstTimestamp uint64
	// changeTimestamp is that of the last round that had something to store, or of the first.
	changeTimestamp uint64
	// adoptedBundleCount is the position of repairAdoptedBundles.
	adoptedBundleCount uint64
	// hasCompletedExport is set if the last export of this writer has succeeded.
	hasCompletedExport bool
	// removals is nil outside Run, in which it removes superseded tiles beside the rounds.
	removals *errgroup.Group
}

// NewWriter does no I/O.
func NewWriter(options Options) *Writer {
	w := &Writer{Options: options}
	w.scan, w.manifests = scan{Options: &w.Options, shared: &w.shared}, manifestWriter{Options: &w.Options}
	w.snapshots = snapshotWriter{Options: &w.Options, shared: &w.shared, exchange: &w.snapshotExchange}
	return w
}

// errFirstRelease precedes every write, because the writer of that release refuses a manifest of a later format.
var errFirstRelease = errors.New("the gateway runs the first release of kalden, whose backup this binary cannot continue; use the earlier binary until the cluster is upgraded")

// RoundOptions configures RunRound.
type RoundOptions struct {
	// ShouldAttach has no effect in the first round of a Writer.
	ShouldAttach bool
	// StoresIdleCheckpoint stores a checkpoint even if the release limit covers it.
	StoresIdleCheckpoint bool
	// ReportsOtherBackup logs it if the attachment of another backup prevents that of this one.
	ReportsOtherBackup bool
}

// RunRound extends the backup to the cluster's newest checkpoint. A failed round leaves the backup valid.
func (w *Writer) RunRound(ctx context.Context, options RoundOptions) (backupformat.Status, error) {
	status, err := w.extendBackup(ctx, options)
	if errors.Is(err, backupformat.ErrRestored) {
		err = errors.Join(err, w.sendRestoreNotice(ctx))
	}
	return status, err
}

func (w *Writer) extendBackup(ctx context.Context, options RoundOptions) (backupformat.Status, error) {
	if err := backupformat.CheckNotRestored(w.Store); err != nil {
		return backupformat.Status{}, err
	}
	locationID, err := w.Store.GetLocationID()
	if err != nil {
		return backupformat.Status{}, err
	}
	stored, next, err := w.loadManifest(locationID)
	if err != nil {
		return backupformat.Status{}, err
	}
	// The ID must be stored at this location before the cluster can be attached to it.
	shouldAttach := options.ShouldAttach && !w.NeverAttaches && stored.IsWrittenAt(locationID) && !w.attachment.hasAttached(next.BackupID)
	wallTime := w.GetWallTime()
	prepared, err := w.Service.PrepareBackup(ctx,
		&kaldenv1.PrepareBackupRequest{BackupId: next.BackupID, Attach: shouldAttach, Epoch: w.attachment.epoch})
	if err != nil {
		return backupformat.Status{}, fmt.Errorf("get checkpoint: %w", err)
	}
	if prepared.CurrentTimestamp == 0 {
		return backupformat.Status{}, errFirstRelease
	}
	clock, err := w.replaceDelayedSample(ctx, next.BackupID, w.newClockSample(prepared, wallTime))
	if err != nil {
		return backupformat.Status{}, fmt.Errorf("sample the cluster's clock: %w", err)
	}
	if err = w.checkOwner(&next, prepared, false); err == nil && w.shared.getManifest() == nil {
		err = w.scan.loadScanState(&stored)
	}
	if err != nil {
		return backupformat.Status{}, err
	}
	w.firstTimestamp = cmp.Or(w.firstTimestamp, prepared.CurrentTimestamp)
	w.attachment.observeResponse(prepared)
	w.shared.canAttest.Store(prepared.CanAttest)
	w.snapshotExchange.observeResponse(prepared)
	w.updateCatalog(ctx, &next, prepared.RevokedKeyIds)
	if err := w.shared.observeBase(prepared.Base); err != nil {
		return backupformat.Status{}, err
	}
	if err := w.updateAttachment(&next, locationID); err != nil {
		return backupformat.Status{}, err
	}
	if err := w.checkNotStale(&next, prepared); err != nil {
		return backupformat.Status{}, err
	}
	if options.ReportsOtherBackup {
		w.reportOtherBackup(next.BackupID)
	}
	if err := w.beginPartialBackup(&next); err != nil {
		return backupformat.Status{}, err
	}
	// The first round copies the whole history, and yields to transfers. All later ones have to keep up with them.
	isFirstRound, copyContext := next.Timestamp == 0, ctx
	if !isFirstRound {
		copyContext = metadata.AppendToOutgoingContext(ctx, backupsource.UnpacedHeader, "true")
	}
	scanned := w.shared.getScanResult()
	export := w.startExport(copyContext, &stored, &next, prepared.GetCheckpoint(), scanned)
	defer export.stopExport()
	if err := export.finishSegments(w.copySegments(export.ctx, &next, prepared, scanned, export.progress)); err != nil {
		return backupformat.Status{}, err
	}
	if len(prepared.Identities) > 0 {
		next.Identities = prepared.Identities
	}
	if gatewayURLs, err := w.ReadGatewayURLs(); err != nil {
		w.Logger.Error("the manifest keeps its previous list of gateways", "error", err)
	} else {
		next.GatewayURLs = gatewayURLs
	}
	next.UpdateFormat()
	if next.Scan = scanned.progress; w.planWrite(&stored, &next, options) || !w.manifests.isManifestDurable {
		next.Clock = clock
		adopted, err := export.completeExport(&next)
		if err == nil && isFirstRound {
			err = w.repairAdoptedBundles(ctx, next.Base, adopted.PreviousTreeSize)
		}
		if err != nil {
			return backupformat.Status{}, err
		}
		if err := w.checkOwner(&next, prepared, true); err != nil {
			return backupformat.Status{}, err
		}
		if err := w.attestManifest(ctx, &next); err != nil {
			return backupformat.Status{}, err
		}
		if err := w.manifests.writeManifest(&next); err != nil {
			return backupformat.Status{}, err
		}
		w.shared.manifestStepCount.Store(next.Scan.StepCount)
	}
	if w.shared.getManifest() == nil {
		err = w.scan.repeatScanSteps(ctx, &next)
	}
	if err := errors.Join(w.shared.finishRound(&next, scanned), err); err != nil {
		return backupformat.Status{}, err
	}
	return next.GetStatus(), w.confirmRound(ctx, &next)
}

// newClockSample follows the call that began at wallTime and has returned prepared.
func (w *Writer) newClockSample(prepared *kaldenv1.PrepareBackupResponse, wallTime time.Time) backupformat.ClockSample {
	return backupformat.ClockSample{Timestamp: prepared.GetCurrentTimestamp(), WallTime: wallTime.UTC(), CallDuration: w.GetWallTime().Sub(wallTime).Round(time.Second)}
}

// replaceDelayedSample repeats a slow call once, so that a restore needs no start time.
func (w *Writer) replaceDelayedSample(ctx context.Context, backupID uint64, sample backupformat.ClockSample) (backupformat.ClockSample, error) {
	if !sample.IsDelayed() {
		return sample, nil
	}
	wallTime := w.GetWallTime()
	prepared, err := w.Service.PrepareBackup(ctx, &kaldenv1.PrepareBackupRequest{BackupId: backupID})
	return w.newClockSample(prepared, wallTime), err
}

// loadManifest returns the stored manifest, which is zero if there is none, and the one to extend.
func (w *Writer) loadManifest(locationID string) (stored, base backupformat.Manifest, err error) {
	stored, err = backupformat.ReadManifest(w.Store)
	switch previous := w.shared.getManifest(); {
	case backupformat.IsLost(err) && previous != nil:
		w.logLoss(objectstore.ManifestPath)
		return stored, *previous, nil
	case errors.Is(err, fs.ErrNotExist):
		return stored, backupformat.Manifest{BackupID: w.drawBackupID(), LocationID: locationID}, nil
	case backupformat.IsLost(err):
		err = fmt.Errorf("%w; if it cannot be recovered, delete it, and a new backup ID then continues the stored records", err)
	}
	return stored, stored, err
}

// copySegments advances next to the checkpoint of prepared, and stores the segments that this needs.
func (w *Writer) copySegments(ctx context.Context, next *backupformat.Manifest, prepared *kaldenv1.PrepareBackupResponse, scanned *scanResult, progress *roundProgress) error {
	signed := prepared.GetCheckpoint().GetCheckpoint()
	checkpoint, err := evidence.OpenCheckpoint([]byte(signed), w.RootKey)
	if err != nil {
		return err
	}
	if checkpoint.Timestamp < next.Timestamp {
		return fmt.Errorf("backup %q has timestamp=%d, but the cluster's checkpoint only %d", w.Store, next.Timestamp, checkpoint.Timestamp)
	}
	if checkpoint.Timestamp > w.checkpointTimestamp || w.sealTimestamp == 0 {
		w.sealTimestamp, w.checkpointTimestamp = prepared.CurrentTimestamp, checkpoint.Timestamp
	}
	if scanned.replaceLists(next); !prepared.CanAttest {
		next.Attestation = nil
	}
	if added := (backupformat.Interval{Min: max(next.Timestamp, next.Base.Timestamp) + 1, Max: checkpoint.Timestamp}); added.Min <= added.Max {
		copied := newRequestCopy(next.SegmentList, added)
		if len(next.Attestation) > 0 || next.Timestamp == 0 && prepared.CanAttest {
			copied.scan.Checkpoint, copied.scan.Attestation = signed, next.Attestation
		}
		if err := progress.retryRead(ctx, func() error { return w.copyRequests(ctx, copied) }); err != nil {
			return err
		}
		next.SegmentList, next.Attestation = copied.list, copied.scan.Attestation
	}
	next.Timestamp, next.TreeSize, next.SignedCheckpoint = checkpoint.Timestamp, checkpoint.TreeSize, signed
	next.MinUnsealedTimestamp, next.IsFork, next.ClusterID = prepared.MinUnsealedTimestamp, prepared.IsFork, prepared.ClusterId
	if err := w.copyUnsealed(ctx, next, prepared); err != nil || len(next.Attestation) == 0 {
		return err
	}
	if _, err := next.OpenAttestation(w.RootKey, false); err != nil {
		w.Logger.Error("the manifest does not match its attestation, which is dropped", "error", err)
		next.Attestation = nil
	}
	return nil
}

// confirmRound lets the cluster release the checkpoint of a stored manifest, which has no known loss.
func (w *Writer) confirmRound(ctx context.Context, stored *backupformat.Manifest) error {
	if err := backupformat.CheckNotRestored(w.Store); err != nil || !stored.IsAttached || w.NeverAttaches {
		return err
	}
	request := &kaldenv1.ConfirmBackupRequest{
		BackupId: stored.BackupID, Checkpoint: stored.SignedCheckpoint, ScanTimestamp: stored.Scan.CompletedTimestamp, ChangeTimestamp: w.changeTimestamp,
	}
	if w.snapshotExchange.getView().canSign {
		request.SnapshotTimestamp = stored.SnapshotTimestamp
	}
	if _, err := w.Service.ConfirmBackup(ctx, request); err != nil {
		return fmt.Errorf("confirm checkpoint: %w", err)
	}
	return nil
}
