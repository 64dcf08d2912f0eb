package backupsource

import (
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
)

// UnpacedHeader selects sealer.Unpaced if it is "true". It is a gRPC header and not a field of the
// requests, because the gateways of earlier releases reject unknown fields.
const UnpacedHeader = "kalden-backup-unpaced"

// GetUnpaced returns the service for the rounds that extend a backup. Its reads of outcomes bypass the pacers.
func (s *Service) GetUnpaced() *Service {
	unpaced := *s
	unpaced.pacing = sealer.Unpaced
	return &unpaced
}

func (s *Service) getReadClient() *txn.Client { return s.pacing.SelectClient(s.transactions) }
