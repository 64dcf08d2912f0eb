package backup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

// targetSegmentSize is the number of requests at which a segment ends, at about 1 MB.
const targetSegmentSize = 1 << 14

// Writer extends a backup. Store must have no other Writer; see RunAsOnlyWriter.
type Writer struct {
	Store   tiles.Store
	Service kaldenv1.BackupClient
	// RootKey and FetchLeaves are those of tiles.ExportOptions.
	RootKey     ed25519.PublicKey
	FetchLeaves func(ctx context.Context, startIndex uint64, count int) ([][]byte, error)
}

// Status describes a backup after a round.
type Status struct {
	TreeSize uint64 `json:"tree_size,string"`
	// Timestamp is the recovery point.
	Timestamp uint64 `json:"timestamp,string"`
	// IsAttached reports that the backup holds every checkpoint that the cluster has released.
	IsAttached bool `json:"is_attached"`
}

// RoundOptions are the fields of a kaldenv1.PrepareBackupRequest.
type RoundOptions struct{ ShouldAttach, ShouldWait bool }

// RunRound extends the backup to the cluster's newest checkpoint. A failed round leaves the backup valid.
func (w *Writer) RunRound(ctx context.Context, options RoundOptions) (Status, error) {
	if err := checkNotRestored(w.Store); err != nil {
		return Status{}, err
	}
	current, err := readManifest(w.Store)
	if errors.Is(err, fs.ErrNotExist) {
		// The ID must be stored before the cluster can be attached to it.
		current, err, options.ShouldAttach = manifest{Format: manifestFormat, BackupID: rand.Uint64() | 1}, nil, false
	}
	if err != nil {
		return Status{}, err
	}
	prepared, err := w.Service.PrepareBackup(ctx,
		&kaldenv1.PrepareBackupRequest{BackupId: current.BackupID, Attach: options.ShouldAttach, Wait: options.ShouldWait})
	if err != nil {
		return Status{}, fmt.Errorf("get checkpoint: %w", err)
	}
	signed := prepared.GetCheckpoint().GetCheckpoint()
	checkpoint, err := evidence.OpenCheckpoint([]byte(signed), w.RootKey)
	if err != nil {
		return Status{}, err
	}
	if checkpoint.Timestamp < current.Timestamp {
		return Status{}, fmt.Errorf("backup %q has timestamp=%d, but the cluster's checkpoint only %d", w.Store, current.Timestamp, checkpoint.Timestamp)
	}
	status := Status{TreeSize: checkpoint.TreeSize, Timestamp: checkpoint.Timestamp, IsAttached: prepared.AttachedBackupId == current.BackupID}
	if status.Timestamp > current.Timestamp || status.IsAttached != current.IsAttached || current.Timestamp == 0 {
		if err := w.storeRound(ctx, current, status, signed); err != nil {
			return Status{}, err
		}
	}
	// A restore writes its marker and then reads the checkpoint. So either it sees this round's
	// checkpoint, or this round sees the marker and releases nothing.
	if err := checkNotRestored(w.Store); err != nil {
		return Status{}, err
	}
	if _, err := w.Service.ConfirmBackup(ctx, &kaldenv1.ConfirmBackupRequest{BackupId: current.BackupID, Checkpoint: signed}); err != nil {
		return Status{}, fmt.Errorf("confirm checkpoint: %w", err)
	}
	return status, nil
}

// storeRound writes the segments, the export and last the manifest.
func (w *Writer) storeRound(ctx context.Context, next manifest, status Status, signedCheckpoint string) error {
	if status.Timestamp > next.Timestamp {
		if err := w.copyRequests(ctx, &next, status.Timestamp); err != nil {
			return fmt.Errorf("copy refusals and cancellations: %w", err)
		}
	}
	options := tiles.ExportOptions{RootKey: w.RootKey, SignedCheckpoint: []byte(signedCheckpoint), FetchLeaves: w.FetchLeaves}
	if _, err := tiles.Export(ctx, w.Store, options); err != nil {
		return err
	}
	next.Timestamp, next.IsAttached = status.Timestamp, status.IsAttached
	return next.writeTo(w.Store)
}

// copyRequests adds to next the refusals and cancellations after its timestamp, up to maxTimestamp.
func (w *Writer) copyRequests(ctx context.Context, next *manifest, maxTimestamp uint64) error {
	scan := &kaldenv1.ScanUncommittedRequestsRequest{MinTimestamp: next.Timestamp + 1, MaxTimestamp: maxTimestamp}
	var requests []*kaldenv1.UncommittedRequest
	for isLast := false; !isLast; {
		page, err := w.Service.ScanUncommittedRequests(ctx, scan)
		if err != nil {
			return err
		}
		requests, scan.PageToken, isLast = append(requests, page.Requests...), page.NextPageToken, len(page.NextPageToken) == 0
		if len(requests) >= targetSegmentSize || isLast && len(requests) > 0 {
			if err := next.addSegment(w.Store, requests); err != nil {
				return err
			}
			requests = nil
		}
	}
	return nil
}

// Run starts a round every interval until ctx ends, the backup has been restored or its lock is lost.
// It logs a failed round and continues. It attaches the backup only after a first round, which may
// take long, and only if shouldAttach is set.
func (w *Writer) Run(ctx context.Context, interval time.Duration, shouldAttach bool, logger *slog.Logger) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var options RoundOptions
	var wasAttached bool
	for needsReport := true; ; {
		status, err := w.RunRound(ctx, options)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrRestored), errors.Is(err, ErrLocked):
			return err
		case err != nil:
			logger.Error("backup round failed", "error", err)
			needsReport = true
		case needsReport || status.IsAttached != wasAttached:
			logger.Info("backup is current", "tree_size", status.TreeSize, "timestamp", status.Timestamp, "is_attached", status.IsAttached)
			needsReport, wasAttached, options.ShouldAttach = false, status.IsAttached, shouldAttach
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

// Detach ends the attachment of the backup in store, which must have no Writer. It first records
// that in the backup, so that a restore does not rely on the attachment.
func Detach(ctx context.Context, store tiles.Store, service kaldenv1.BackupClient) error {
	current, err := readManifest(store)
	if err != nil {
		return err
	}
	// A restored backup fences its cluster, whose further checkpoints would conflict with the new one's.
	if err := checkNotRestored(store); err != nil {
		return err
	}
	prepared, err := service.PrepareBackup(ctx, &kaldenv1.PrepareBackupRequest{BackupId: current.BackupID})
	if err != nil {
		return err
	}
	if attachedID := prepared.AttachedBackupId; attachedID != 0 && attachedID != current.BackupID {
		return fmt.Errorf("backup %q has backup_id=%d, but the attached backup has %d", store, current.BackupID, attachedID)
	}
	current.IsAttached = false
	if err := current.writeTo(store); err != nil {
		return err
	}
	_, err = service.DetachBackup(ctx, &kaldenv1.DetachBackupRequest{})
	return err
}
