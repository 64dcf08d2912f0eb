package sealer

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/kv/txn"
)

// VerifyTailCount implements txn.Options.VerifyTailCount. It reads only while the gateway has seen no head.
func (s *Sealer) VerifyTailCount(client *txn.Client, deadline time.Duration, done func(error)) {
	if s.head.version > 0 {
		done(s.checkTailCount(s.head))
		return
	}
	client.ReadJournalHead(journalID, deadline, func(stored txn.JournalHead, err error) {
		var head *Head
		if err == nil && stored.Version == 0 {
			err = fmt.Errorf("no gateway has created the sealed log yet: %w", txn.ErrUnavailable)
		}
		if err == nil {
			head, err = decodeHead(stored)
		}
		if err != nil {
			done(fmt.Errorf("verify evidence_tail_count: %w", err))
			return
		}
		done(s.checkTailCount(head))
	})
}

func (s *Sealer) checkTailCount(head *Head) error {
	if tailCount := s.options.Transactions.GetTailSchedule().InitialCount; tailCount != head.TailCount {
		return fmt.Errorf("%w to this gateway: evidence_tail_count=%d differs from the cluster's %d at its creation", txn.ErrUnavailable, tailCount, head.TailCount)
	}
	return nil
}
