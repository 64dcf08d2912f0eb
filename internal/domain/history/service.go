// Package history tracks and attaches the records that a restore from a snapshot has omitted.
//
// All methods must be called on the gateway's loop.
package history

import (
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
)

// Service implements the calls of history.proto. It caches nothing.
type Service struct {
	log          *sealer.Sealer
	transactions *txn.Client
}

// New returns the service for the sealed log of a gateway.
func New(log *sealer.Sealer) *Service {
	return &Service{log: log, transactions: log.GetOptions().Transactions}
}
