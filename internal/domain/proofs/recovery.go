package proofs

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// GetHeadKey returns the key of the Head.
func GetHeadKey() []byte { return keyspace.AppendJournalKey(nil, headJournalID) }

// PrepareForLoss precedes a range recovery that may lose the records after safeTimestamp. It requests a root, because the record of
// the newest one may be lost. If a root's cutoff exceeds safeTimestamp, it drops the pending one and makes that a rebuild.
// transactions may reach an incomplete range.
func (s *Service) PrepareForLoss(task *eventloop.Task, transactions *txn.Client, safeTimestamp uint64, deadline time.Duration) error {
	other, rows := s.newRecoveryService(task, transactions, deadline)
	head, err := other.readHead(rows)
	if err != nil || head.version == 0 {
		return err
	}
	if head.RequestedTimestamp, err = rows.getTimestamp(); err != nil {
		return err
	}
	if max(head.Newest.CutoffTimestamp, head.Pending.CutoffTimestamp) > safeTimestamp {
		head.Pending, head.RebuildTimestamp = Root{}, head.RequestedTimestamp
	}
	return other.writeHead(rows, &head)
}

// RequestLostRoot follows the replay of a range recovery whose survivor may have missed the newest root, or all of them.
// It requests a root unless the log has never had one. transactions may reach an incomplete range.
func (s *Service) RequestLostRoot(task *eventloop.Task, transactions *txn.Client, deadline time.Duration) error {
	other, rows := s.newRecoveryService(task, transactions, deadline)
	if hasSecret, err := rows.hasSecret(); !hasSecret {
		return err
	}
	head, err := other.readHead(rows)
	if err == nil {
		head.RequestedTimestamp, err = rows.getTimestamp()
	}
	if err != nil {
		return err
	}
	return other.writeHead(rows, &head)
}

// newRecoveryService returns a Service without cached state, and its store.
func (s *Service) newRecoveryService(task *eventloop.Task, transactions *txn.Client, deadline time.Duration) (*Service, *store) {
	other := New(s.options)
	other.options.Transactions = transactions
	return other, other.newStore(task, deadline)
}
