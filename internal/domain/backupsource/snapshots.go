package backupsource

import (
	"crypto/sha256"
	"fmt"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
)

// describeSnapshotSigning sets the fields of response that concern the signatures of state snapshots.
func (s *Service) describeSnapshotSigning(head *sealer.Head, response *kaldenv1.PrepareBackupResponse) {
	response.CanSignSnapshots = true
	for _, keyID := range head.RevokedKeys {
		response.RevokedKeyIds = append(response.RevokedKeyIds, uint64(keyID))
	}
}

// SignSnapshotCatalog states that a holder of the role backup has written a catalog of state snapshots. It cannot check their content.
func (s *Service) SignSnapshotCatalog(task *eventloop.Task, request *kaldenv1.SignSnapshotCatalogRequest, deadline time.Duration) (*kaldenv1.SignSnapshotCatalogResponse, error) {
	if len(request.CatalogHash) != sha256.Size {
		return nil, fmt.Errorf("%w: catalog_hash has %d bytes, expected %d", sealer.ErrInvalidArgument, len(request.CatalogHash), sha256.Size)
	}
	if _, err := s.log.WaitForHead(task, 0, deadline); err != nil {
		return nil, err
	}
	if s.log.HasRevokedCheckpointKey() {
		return nil, fmt.Errorf("%w: the checkpoint key of this gateway is revoked", txn.ErrUnavailable)
	}
	return &kaldenv1.SignSnapshotCatalogResponse{Signature: s.options.CheckpointSigner.SignSnapshotCatalog(request.CatalogHash)}, nil
}
