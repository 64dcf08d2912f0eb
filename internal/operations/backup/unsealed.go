package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// Differences of timestamps. They affect only cost and lag.
const (
	// sealingStallSpan without a new checkpoint exceeds a takeover by another sealer.
	sealingStallSpan = uint64(3 * time.Second)
	// unsealedBoundAge is the age of the bound of a scan. An attempt whose prewrite takes longer starts again.
	unsealedBoundAge = uint64(2 * time.Second)
	// maxRecopySpan bounds the unsealed outcomes that one round copies again. A healthy sealer lags by seconds, times timeout_scale.
	maxRecopySpan = uint64(5 * time.Minute)
)

func (w *Writer) copyUnsealed(ctx context.Context, extended *backupformat.Manifest, prepared *kaldenv1.PrepareBackupResponse) error {
	next := &extended.Unsealed
	if next.Timestamp < prepared.MinUnsealedTimestamp {
		*next = backupformat.UnsealedOutcomes{}
		if state, err := attestation.Open(extended.Attestation, w.RootKey); err == nil && state.Unsealed.Timestamp != 0 {
			if err := w.copyUnsealedPages(ctx, extended, &kaldenv1.ScanUnsealedRequest{DiscardsOutcomes: true}); err != nil {
				return err
			}
		}
	} else if err := w.attestUnsealed(ctx, extended); err != nil {
		w.Logger.Error("the unsealed outcomes stay without an attestation", "error", err)
	}
	if prepared.CurrentTimestamp >= w.sealTimestamp+sealingStallSpan {
		scan := &kaldenv1.ScanUnsealedRequest{MinTimestamp: max(next.Timestamp+1, prepared.MinUnsealedTimestamp), MaxTimestamp: prepared.CurrentTimestamp - unsealedBoundAge}
		next.Timestamp, next.UndecidedTimestamps = scan.MaxTimestamp, slices.Clip(next.UndecidedTimestamps)
		if err := w.copyUnsealedPages(ctx, extended, scan); err != nil {
			return err
		}
	}
	// This read also asks the accounts, so it finds each attempt on whose commit a copied transfer depends.
	undecided, earlierImports := next.UndecidedTimestamps, next.UndecidedImports
	next.UndecidedTimestamps, next.UndecidedImports = nil, nil
	for timestamps := range slices.Chunk(undecided, backupsource.MaxUndecidedCount) {
		if err := w.copyUnsealedPages(ctx, extended, &kaldenv1.ScanUnsealedRequest{UndecidedTimestamps: timestamps}); err != nil {
			return err
		}
	}
	// The read of a lock may have failed in this round.
	for _, startTimestamp := range next.UndecidedTimestamps {
		next.AddUndecidedImport(startTimestamp, earlierImports[startTimestamp])
	}
	return nil
}

// canCopyUnsealedAgain is false while the sealer is stopped, and not merely slow.
func canCopyUnsealedAgain(stored *backupformat.Manifest) bool {
	return len(stored.Unsealed.UndecidedTimestamps) == 0 && stored.Unsealed.Timestamp <= stored.Timestamp+maxRecopySpan
}

// attestUnsealed copies the unsealed outcomes again if the attestation is new, and so lacks them. After an error, extended is unchanged.
func (w *Writer) attestUnsealed(ctx context.Context, extended *backupformat.Manifest) error {
	state, err := attestation.Open(extended.Attestation, w.RootKey)
	if lacksOutcomes := err == nil && state.Unsealed.Timestamp == 0 && extended.Unsealed.Timestamp != 0; !lacksOutcomes || !canCopyUnsealedAgain(extended) {
		return nil
	}
	attested := *extended
	attested.Unsealed = backupformat.UnsealedOutcomes{Timestamp: extended.Unsealed.Timestamp}
	scan := &kaldenv1.ScanUnsealedRequest{MinTimestamp: extended.MinUnsealedTimestamp, MaxTimestamp: extended.Unsealed.Timestamp}
	if err := w.copyUnsealedPages(ctx, &attested, scan); err != nil {
		return err
	}
	if undecidedCount := len(attested.Unsealed.UndecidedTimestamps); undecidedCount > 0 {
		return fmt.Errorf("the cluster no longer tells the stored outcomes of undecided_count=%d attempts", undecidedCount)
	}
	*extended = attested
	return nil
}

func (w *Writer) copyUnsealedPages(ctx context.Context, extended *backupformat.Manifest, scan *kaldenv1.ScanUnsealedRequest) error {
	for next := &extended.Unsealed; ; {
		scan.Attestation = extended.Attestation
		page, err := w.Service.ScanUnsealed(ctx, scan)
		if err != nil {
			return fmt.Errorf("read the outcomes after the checkpoint: %w", err)
		}
		next.UndecidedTimestamps, extended.Attestation = append(next.UndecidedTimestamps, page.UndecidedTimestamps...), page.Attestation
		for _, attempt := range page.UndecidedImports {
			next.AddUndecidedImport(attempt.StartTimestamp, attempt.RequestDigest)
		}
		content, err := attestation.EncodeUnsealedSegment(page)
		if len(content) > 0 {
			err = next.AddSegment(w.Store, content, backupformat.Interval{})
		}
		if scan.PageToken = page.NextPageToken; err != nil || len(scan.PageToken) == 0 {
			return err
		}
	}
}
