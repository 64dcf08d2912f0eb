package proofs

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// GetHeadKey returns the key of the Head.
func GetHeadKey() []byte { return keyspace.AppendJournalKey(nil, headJournalID) }

// DiscardRowsAfter is for a range recovery that can lose records after safeTimestamp. If a root has a later cutoff, it drops the
// pending one and requests a rebuild, so that no later root depends on those records. transactions may reach an incomplete range.
func (s *Service) DiscardRowsAfter(task *eventloop.Task, transactions *txn.Client, safeTimestamp uint64, deadline time.Duration) error {
	other := New(s.options)
	other.options.Transactions = transactions
	rows := other.newStore(task, deadline)
	head, err := other.readHead(rows)
	if err != nil || max(head.Newest.CutoffTimestamp, head.Pending.CutoffTimestamp) <= safeTimestamp {
		return err
	}
	if head.RebuildTimestamp, err = rows.getTimestamp(); err != nil {
		return err
	}
	head.Pending = Root{}
	return other.writeHead(rows, &head)
}
