package proofs

import (
	"encoding/binary"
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
	// HasEarlierGateway means that a gateway from before versions.SafetyChecks may run. It computes a root before the
	// release of its cutoff, and then commits it without reading the head again.
	HasEarlierGateway bool
}

// readLeasedCutoff returns the highest cutoff of which a gateway has begun a segment, or zero.
func (s *store) readLeasedCutoff() (cutoff uint64, err error) {
	var names [][]byte
	for index := range uint64(2 * segmentCount) {
		names = append(names, getRowName(kindLease, Root{Slot: byte(index / segmentCount)}, index%segmentCount))
	}
	leases, err := s.readRows(names...)
	for _, lease := range leases {
		if len(lease.Value) > 0 {
			cutoff = max(cutoff, binary.BigEndian.Uint64(lease.Value))
		}
	}
	return cutoff, err
}

// PrepareForLoss requests a root, because the record of the newest one may be lost. If a root's cutoff exceeds loss.SafeTimestamp, it
// drops the pending one and makes that a rebuild. It changes nothing and returns false if an earlier gateway could commit the dropped root.
// transactions may reach an incomplete range.
func (s *Service) PrepareForLoss(task *eventloop.Task, transactions *txn.Client, loss Loss, deadline time.Duration) (isPrepared bool, err error) {
	other := New(s.options)
	other.options.Transactions = transactions
	rows := other.newStore(task, deadline)
	head, err := other.readHead(rows)
	if err != nil {
		return false, err
	}
	if loss.HasEarlierGateway {
		// The head of a lagging survivor can lack a root whose rows other ranges have.
		leasedCutoff, err := rows.readLeasedCutoff()
		if err != nil || head.Pending.CutoffTimestamp > loss.SafeTimestamp || leasedCutoff > max(head.Newest.CutoffTimestamp, loss.SafeTimestamp) {
			return false, err
		}
	}
	if head.version == 0 {
		return true, nil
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
