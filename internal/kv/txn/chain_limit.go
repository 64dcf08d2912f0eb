package txn

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// An account compares Modifiers.MaxSequenceNumber with its committed entries at the prewrite. Three rules keep that limit until the commit:
//
//   - A call with limits locks only after its predecessor has committed, and after a snapshot has counted the entries of the earlier calls.
//   - No import of another chain shares an account with a lock that has a limit.
//   - Calls with different limits lock as different chains, because each may commit the predecessor of the other's transaction.

// chainLimits has the Modifiers with a MaxSequenceNumber by account. Each belongs to one Add.
type chainLimits struct {
	accountIDs []string
	modifiers  map[string][]*Modifiers
}

func collectChainLimits(transactions []*Transaction) chainLimits {
	limits := chainLimits{modifiers: map[string][]*Modifiers{}}
	for _, transaction := range transactions {
		for _, add := range transaction.Adds {
			if add.Modifiers == nil || add.Modifiers.MaxSequenceNumber == 0 {
				continue
			}
			earlier := limits.modifiers[add.AccountID]
			if earlier == nil {
				limits.accountIDs = append(limits.accountIDs, add.AccountID)
			}
			limits.modifiers[add.AccountID] = append(earlier, add.Modifiers)
		}
	}
	return limits
}

// computeChainID returns an ID that only calls with the same start and the same first limit of each account share.
func (l chainLimits) computeChainID(start ChainStart) uint64 {
	input := fmt.Appendf(nil, "%d %d", start.ChainID, start.Index)
	for _, accountID := range l.accountIDs {
		input = fmt.Appendf(input, " %q %d", accountID, l.modifiers[accountID][0].MaxSequenceNumber)
	}
	hash := sha256.Sum256(input)
	return binary.BigEndian.Uint64(hash[:])
}

// applySnapshot lowers each exceeded limit to 1, which the other writer's entry alone exceeds. After a change
// of its leader, an account can again have a lock in place of an entry that snapshot includes.
func (l chainLimits) applySnapshot(snapshot Snapshot) {
	for _, account := range snapshot.Accounts {
		for _, modifiers := range l.modifiers[account.ID] {
			if account.EntryCount >= modifiers.MaxSequenceNumber {
				modifiers.MaxSequenceNumber = 1
			}
		}
	}
}

// executeLimitedChain continues ExecuteChain for linked transactions that have limits.
func (c *Coordinator) executeLimitedChain(start ChainStart, transactions []*Transaction, limits chainLimits) {
	first, chainID := transactions[0], limits.computeChainID(start)
	for _, transaction := range transactions {
		transaction.link.chainID = chainID
	}
	handleSnapshot := func(snapshot Snapshot, err error) {
		if first.link.previous.finishLink(err == nil); err == nil {
			limits.applySnapshot(snapshot)
			c.executeInBatches(transactions)
			return
		}
		for _, transaction := range transactions {
			transaction.client = c
			transaction.finishUnattempted(err)
		}
	}
	c.awaitChainStart(start, first.Deadline, func(isCommitted bool) {
		if isCommitted {
			c.reader.readSnapshot(limits.accountIDs, 0, 0, first.Deadline, handleSnapshot)
		} else {
			handleSnapshot(Snapshot{}, ErrPredecessorUncommitted)
		}
	})
}
