package backupsource

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
)

func (s *Service) newAttester() *attestation.Attester {
	return &attestation.Attester{
		Signer: s.options.CheckpointSigner, ClusterID: s.options.ClusterID, TailChanges: s.transactions.GetTailSchedule().Changes,
		RevokedKeys: s.log.GetLastHead().RevokedKeys, SealedTimestamp: s.log.GetLastHead().Timestamp, MinUnsealedTimestamp: max(s.log.GetLastHead().RescanTimestamp, 1),
		SnapshotTimestamp: s.log.GetLastHead().Snapshot.Timestamp, CatalogDigest: s.log.GetLastHead().Snapshot.CatalogDigest, IsFork: s.log.GetLastHead().IsFork,
	}
}

func (s *Service) attestRequests(
	task *eventloop.Task, request *kaldenv1.ScanUncommittedRequestsRequest, page *kaldenv1.ScanUncommittedRequestsResponse, deadline time.Duration,
) ([]byte, error) {
	checkpoint, err := evidence.OpenCheckpoint([]byte(request.Checkpoint), s.log.GetLastHead().RootKey)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", sealer.ErrInvalidArgument, err)
	case checkpoint.Timestamp != request.MaxTimestamp:
		return nil, fmt.Errorf("%w: checkpoint has timestamp=%d, but max_timestamp=%d", sealer.ErrInvalidArgument, checkpoint.Timestamp, request.MaxTimestamp)
	case len(page.NextPageToken) == 0:
		if err := s.log.CheckOwnCheckpoint(task, checkpoint, deadline); err != nil {
			return nil, err
		}
	}
	return s.newAttester().AttestRequests(request, page, checkpoint.RootHash)
}

func (s *Service) attestUnsealed(task *eventloop.Task, request *kaldenv1.ScanUnsealedRequest, page *kaldenv1.ScanUnsealedResponse, deadline time.Duration) ([]byte, error) {
	if _, err := s.log.WaitForHead(task, 0, deadline); err != nil {
		return nil, err
	}
	signed, err := s.newAttester().AttestUnsealed(request, page)
	if errors.Is(err, attestation.ErrSealingResumed) {
		err = fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
	}
	return signed, err
}

// AttestManifest implements the call of that name in backup.proto. identities is the gateway's result of config.ReadIdentities, or nil.
func (s *Service) AttestManifest(task *eventloop.Task, request *kaldenv1.AttestManifestRequest, identities []byte, deadline time.Duration) (*kaldenv1.AttestManifestResponse, error) {
	if len(request.FieldsDigest) != sha256.Size || len(request.ClockDigest) != sha256.Size {
		return nil, fmt.Errorf("%w: fields_digest has %d bytes and clock_digest %d, expected %d", sealer.ErrInvalidArgument, len(request.FieldsDigest), len(request.ClockDigest), sha256.Size)
	}
	current, err := s.log.ReadStoredAttachment(task, deadline)
	if err == nil {
		_, err = s.log.WaitForHead(task, 0, deadline)
	}
	if err != nil {
		return nil, err
	}
	return s.newAttester().AttestManifest(request, current.BackupID, identities)
}
