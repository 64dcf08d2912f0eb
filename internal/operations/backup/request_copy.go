package backup

import (
	"context"
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// requestCopy adds the refusals and cancellations of an interval to a list. It always writes the same objects.
type requestCopy struct {
	list backupformat.SegmentList
	// scan asks for the next page. Its Checkpoint is empty if the copy is not attested.
	scan *kaldenv1.ScanUncommittedRequestsRequest
	// requests have been read, but not stored.
	requests    []*kaldenv1.UncommittedRequest
	hasLastPage bool
}

func newRequestCopy(list backupformat.SegmentList, copied backupformat.Interval) *requestCopy {
	return &requestCopy{list: list, scan: &kaldenv1.ScanUncommittedRequestsRequest{MinTimestamp: copied.Min, MaxTimestamp: copied.Max}}
}

// newWholeCopy returns the copy that replaces all segments of stored by those after baseTimestamp.
func (s *scan) newWholeCopy(stored *backupformat.Manifest, baseTimestamp uint64) *requestCopy {
	whole := newRequestCopy(backupformat.SegmentList{}, backupformat.Interval{Min: baseTimestamp + 1, Max: stored.Timestamp})
	if s.shared.canAttest.Load() {
		whole.scan.Checkpoint = stored.SignedCheckpoint
	}
	return whole
}

// copyRequests completes c. After an error, another call continues it.
func (o *Options) copyRequests(ctx context.Context, c *requestCopy) error {
	for {
		for len(c.requests) >= attestation.SegmentRequestCount || c.hasLastPage && len(c.requests) > 0 {
			requestCount, extended := min(len(c.requests), attestation.SegmentRequestCount), c.list
			content, err := attestation.EncodeRequestSegment(c.requests[:requestCount])
			if err == nil {
				err = extended.AddSegment(o.Store, content, backupformat.Interval{Min: c.scan.MinTimestamp, Max: c.scan.MaxTimestamp})
			}
			if err != nil {
				return err
			}
			c.list, c.requests = extended, c.requests[requestCount:]
		}
		if c.hasLastPage {
			return nil
		}
		page, err := o.Service.ScanUncommittedRequests(ctx, c.scan)
		if err != nil {
			return fmt.Errorf("read refusals and cancellations: %w", err)
		}
		c.requests, c.scan.PageToken, c.hasLastPage = append(c.requests, page.Requests...), page.NextPageToken, len(page.NextPageToken) == 0
		if c.scan.Attestation = page.Attestation; len(page.Attestation) == 0 {
			c.scan.Checkpoint = ""
		}
	}
}

// attestBackup copies all refusals and cancellations of an unattested backup again, and leaves them to the next round. It belongs
// to the scan, so rounds and receipts go on meanwhile. That round also attests the unsealed outcomes.
func (s *scan) attestBackup(ctx context.Context) (needsRound bool, _ error) {
	stored, previous := s.shared.getManifest(), s.shared.getScanResult()
	if stored == nil || len(stored.Attestation) > 0 {
		s.attestedCopy = nil
		return false, nil
	}
	if stored.Timestamp == 0 || !canCopyUnsealedAgain(stored) || !s.shared.canAttest.Load() || previous.needsRound() || s.shared.getLostPath() != "" {
		return false, nil
	}
	if s.attestedCopy == nil {
		s.Logger.Info("the backup has no attestation, so its refusals and cancellations are copied again")
		s.attestedCopy = s.newWholeCopy(stored, stored.Base.Timestamp)
	}
	if err := s.copyRequests(ctx, s.attestedCopy); err != nil {
		return false, fmt.Errorf("attest the backup: %w", err)
	}
	result := &scanResult{progress: previous.progress, newCopy: s.attestedCopy, isAttestationOnly: true}
	if s.attestedCopy, result.progress.NextList = nil, ""; len(result.newCopy.scan.Attestation) == 0 {
		return false, nil
	}
	s.shared.setScanState(result, "")
	return true, nil
}
