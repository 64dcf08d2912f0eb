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
	other := New(s.options)
	other.options.Transactions = transactions
	rows := other.newStore(task, deadline)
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
