package sealer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/kv/txn"
)

func (s *Sealer) newAttester() *attestation.Attester {
	return &attestation.Attester{
		Signer: s.options.CheckpointSigner, ClusterID: s.options.ClusterID, TailChanges: s.options.Transactions.GetTailSchedule().Changes,
		RevokedKeys: s.head.RevokedKeys, SealedTimestamp: s.head.Timestamp, MinUnsealedTimestamp: max(s.head.RescanTimestamp, 1),
		SnapshotTimestamp: s.head.Snapshot.Timestamp, CatalogDigest: s.head.Snapshot.CatalogDigest, IsFork: s.head.IsFork,
	}
}

func (s *Sealer) attestRequests(
	task *eventloop.Task, request *kaldenv1.ScanUncommittedRequestsRequest, page *kaldenv1.ScanUncommittedRequestsResponse, deadline time.Duration,
) ([]byte, error) {
	checkpoint, err := evidence.OpenCheckpoint([]byte(request.Checkpoint), s.head.RootKey)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	case checkpoint.Timestamp != request.MaxTimestamp:
		return nil, fmt.Errorf("%w: checkpoint has timestamp=%d, but max_timestamp=%d", ErrInvalidArgument, checkpoint.Timestamp, request.MaxTimestamp)
	case len(page.NextPageToken) == 0:
		if err := s.checkOwnCheckpoint(task, checkpoint, deadline); err != nil {
			return nil, err
		}
	}
	return s.newAttester().AttestRequests(request, page, checkpoint.RootHash)
}

func (s *Sealer) attestUnsealed(task *eventloop.Task, request *kaldenv1.ScanUnsealedRequest, page *kaldenv1.ScanUnsealedResponse, deadline time.Duration) ([]byte, error) {
	if _, err := s.WaitForHead(task, 0, deadline); err != nil {
		return nil, err
	}
	signed, err := s.newAttester().AttestUnsealed(request, page)
	if errors.Is(err, attestation.ErrSealingResumed) {
		err = fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
	}
	return signed, err
}

// AttestManifest implements the call of that name in backup.proto. identities is the gateway's result of config.ReadIdentities, or nil.
func (s *Sealer) AttestManifest(task *eventloop.Task, request *kaldenv1.AttestManifestRequest, identities []byte, deadline time.Duration) (*kaldenv1.AttestManifestResponse, error) {
	if len(request.FieldsDigest) != sha256.Size || len(request.ClockDigest) != sha256.Size {
		return nil, fmt.Errorf("%w: fields_digest has %d bytes and clock_digest %d, expected %d", ErrInvalidArgument, len(request.FieldsDigest), len(request.ClockDigest), sha256.Size)
	}
	current, err := s.readStoredAttachment(task, deadline)
	if err == nil {
		_, err = s.WaitForHead(task, 0, deadline)
	}
	if err != nil {
		return nil, err
	}
	return s.newAttester().AttestManifest(request, current.BackupID, identities)
}
