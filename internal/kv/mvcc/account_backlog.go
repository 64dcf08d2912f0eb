package mvcc

import (
	"slices"

	"github.com/tidwall/btree"
)

// maxShiftedEntryCount is the most elements of account.entries that an insertion shifts. Commits
// arrive out of order by a number of entries that grows with the rate and with the queues, so
// shifting without a limit takes quadratic time (journal/measurements/scale.md).
const maxShiftedEntryCount = 128

// maxUnnumberedCount bounds the entries that wait in memory behind a lock whose primary is unreachable.
// At the bound the account admits no further lock until it is spilled. Replicas must agree on it.
const maxUnnumberedCount = 1 << 17

func (a *account) countUnnumbered() int {
	count := len(a.entries) - a.numberedCount
	if a.backlog != nil {
		count += a.backlog.byCommitTimestamp.Len()
	}
	return count
}

// backlog holds the unnumbered entries of a hot account that committed after all of account.entries.
// They return to account.entries when they are numbered or read, after which nothing commits below them.
type backlog struct {
	byCommitTimestamp btree.Map[uint64, recentEntry]
	// The sums may wrap around, because they are only subtracted from totals that include them.
	amountSum, heldSum int64
	hiddenCount        uint64
}

// insertEntry returns false if the backlog has an entry with the same commit timestamp.
func (b *backlog) insertEntry(entry recentEntry) bool {
	if previous, isDuplicate := b.byCommitTimestamp.Set(entry.CommitTimestamp, entry); isDuplicate {
		b.byCommitTimestamp.Set(entry.CommitTimestamp, previous)
		return false
	}
	b.amountSum, b.heldSum, b.hiddenCount = b.amountSum+entry.Amount, b.heldSum+entry.held, b.hiddenCount+entry.countHidden()
	return true
}

// insertEntry adds an unnumbered entry that belongs at index of a.entries, or after them. It
// returns false if the backlog has that entry.
func (a *account) insertEntry(index int, entry recentEntry) bool {
	if index == len(a.entries) && a.backlog != nil {
		return a.backlog.insertEntry(entry)
	}
	if a.truncatePrefixSums(index); len(a.entries)-index > maxShiftedEntryCount {
		if a.backlog == nil {
			a.backlog = &backlog{}
		}
		for _, later := range a.entries[index:] {
			a.backlog.insertEntry(later)
		}
		a.entries = a.entries[:index]
	}
	a.entries = slices.Insert(a.entries, index, entry)
	return true
}

// drainBacklog moves the entries that committed at or before timestamp to a.entries.
func (a *account) drainBacklog(timestamp uint64) {
	for a.backlog != nil {
		commitTimestamp, entry, _ := a.backlog.byCommitTimestamp.Min()
		if commitTimestamp > timestamp {
			return
		}
		a.backlog.byCommitTimestamp.PopMin()
		a.entries, a.backlog.amountSum = append(a.entries, entry), a.backlog.amountSum-entry.Amount
		a.backlog.heldSum, a.backlog.hiddenCount = a.backlog.heldSum-entry.held, a.backlog.hiddenCount-entry.countHidden()
		if a.backlog.byCommitTimestamp.Len() == 0 {
			a.backlog = nil
		}
	}
}
