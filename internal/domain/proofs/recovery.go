package proofs

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// GetHeadKey returns the key of the Head.
func GetHeadKey() []byte { return keyspace.AppendJournalKey(nil, headJournalID) }

// Loss describes a range recovery that loses records.
type Loss struct {
	// No record is lost that committed by SafeTimestamp.
	SafeTimestamp uint64
	// HasEarlierGateway means that a gateway from before versions.SafetyChecks runs. It computes a root before the
	// release of its cutoff, and then commits it without reading the head again.
	HasEarlierGateway bool
}

// PrepareForLoss requests a root, because the record of the newest one may be lost. If a root's cutoff exceeds loss.SafeTimestamp, it
// drops the pending one and makes that a rebuild. It changes nothing and returns false if an earlier gateway could commit the dropped root.
// transactions may reach an incomplete range.
func (s *Service) PrepareForLoss(task *eventloop.Task, transactions *txn.Client, loss Loss, deadline time.Duration) (isPrepared bool, err error) {
	other := New(s.options)
	other.options.Transactions = transactions
	rows := other.newStore(task, deadline)
	head, err := other.readHead(rows)
	if err != nil || head.version == 0 {
		return err == nil, err
	}
	if loss.HasEarlierGateway && head.Pending.CutoffTimestamp > loss.SafeTimestamp {
		return false, nil
	}
	if head.RequestedTimestamp, err = rows.getTimestamp(); err != nil {
		return false, err
	}
	if max(head.Newest.CutoffTimestamp, head.Pending.CutoffTimestamp) > loss.SafeTimestamp {
		head.Pending, head.RebuildTimestamp = Root{}, head.RequestedTimestamp
	}
	err = other.writeHead(rows, &head)
	return err == nil, err
}
