// Package backupsource is the gateway's side of a backup. It serves checkpoints, records, refusals and unsealed
// outcomes to a writer, attests what the writer stores, and releases the checkpoints that it confirms.
//
// All methods must be called on the gateway's loop.
package backupsource

import (
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
)

// Service implements the calls of backup.proto.
type Service struct {
	log          *sealer.Sealer
	options      sealer.Options
	transactions *txn.Client
	history      *history.Service
	pacing       sealer.Pacing
	// searchedTimestamps holds, for an absent lock of an undecided attempt, the timestamp up to which it has not committed.
	searchedTimestamps map[txn.LockID]uint64
	// lockedSearchTimestamps holds, for a present lock of one, the timestamp of the last search.
	lockedSearchTimestamps map[txn.LockID]uint64
}

// New returns the service for the sealed log of a gateway.
func New(log *sealer.Sealer) *Service {
	return &Service{
		log: log, options: log.GetOptions(), transactions: log.GetOptions().Transactions, history: history.New(log), pacing: sealer.Paced,
		searchedTimestamps: map[txn.LockID]uint64{}, lockedSearchTimestamps: map[txn.LockID]uint64{},
	}
}
