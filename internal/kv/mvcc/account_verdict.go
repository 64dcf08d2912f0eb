package mvcc

import (
	"math"
	"slices"
	"sort"
)

// A commit or rollback is sent only once the primary has decided, so reads can use it as soon as it is in
// the leader's queue, whether or not it is ever applied. Its lock is then "decided": it blocks no read, and
// reads count its entry. Nothing that is replicated depends on this.

// maxDecidedCount bounds the work of each read of an account. Further locks block until they are removed, which
// takes a Raft round longer. It covers a round of 270 ms at 30,000 commits a second (journal/decisions/busy-account-reads.md).
const maxDecidedCount = 8192

func (t *accountTable) observeWrite(w *write) {
	if w.code.hasTrait(decidesLock) && !w.isMalformed && !t.fence.mayRejectQueued(w.StartTimestamp) {
		t.resolveLock(w, t.decideLock)
	}
}

// decideLock is resolveAccountLock for a write that is only queued.
func (t *accountTable) decideLock(held *lock, commit uint64) {
	target := held.account
	if held.isDecided || held.kind != lockAdd || len(target.decided) == maxDecidedCount || target.isSpilled() {
		return
	}
	if held.isDecided = true; commit > held.StartTimestamp && !target.hasCommit(commit) {
		held.queuedCommit = commit
	}
	target.decided = slices.Insert(target.decided, target.countDecidedUpTo(held.queuedCommit), held)
	target.queuedSum += held.getQueuedAmount()
	target.excludeBlocker(held)
	t.releaseReads(held)
	t.answerWaiters(target)
}

func (l *lock) getQueuedAmount() int64 {
	if l.queuedCommit == 0 {
		return 0
	}
	return l.amount
}

// removeDecided moves the preceding locks, because commits are applied in about the order of their timestamps.
func (a *account) removeDecided(removed *lock) {
	index := slices.Index(a.decided, removed)
	copy(a.decided[1:], a.decided[:index])
	a.decided[0], a.decided, a.queuedSum = nil, a.decided[1:], a.queuedSum-removed.getQueuedAmount()
}

// sumQueuedCommits returns the number and the amount of the queued commits up to timestamp. Few follow the timestamp of a fresh read.
func (a *account) sumQueuedCommits(timestamp uint64) (count uint64, amount int64) {
	amount = a.queuedSum
	for _, later := range a.getQueuedCommits(timestamp, math.MaxUint64) {
		amount -= later.amount
	}
	return uint64(len(a.getQueuedCommits(0, timestamp))), amount
}

// hasCommit reports whether addEntry would drop an entry with commit as a duplicate.
func (a *account) hasCommit(commit uint64) bool {
	if a.backlog != nil {
		if _, found := a.backlog.byCommitTimestamp.Get(commit); found {
			return true
		}
	}
	count := a.countEntriesUpTo(commit)
	return commit <= a.head.commitTimestamp || count > 0 && a.entries[count-1].CommitTimestamp == commit
}

func (a *account) countDecidedUpTo(timestamp uint64) int {
	return sort.Search(len(a.decided), func(index int) bool { return a.decided[index].queuedCommit > timestamp })
}

// getQueuedCommits returns, in commit order, the decided locks that add an entry in (after, last].
func (a *account) getQueuedCommits(after, last uint64) []*lock {
	return a.decided[a.countDecidedUpTo(after):a.countDecidedUpTo(last)]
}

// entryMerger yields unnumbered entries and queued commits, each in commit order, as one sequence.
type entryMerger struct {
	applied      []recentEntry
	queued       []*lock
	isDescending bool
}

func (m *entryMerger) hasEntry() bool { return len(m.applied)+len(m.queued) > 0 }

func (m *entryMerger) takeEntry() Entry {
	applied, otherApplied := cutEnd(m.applied, m.isDescending)
	queued, otherQueued := cutEnd(m.queued, m.isDescending)
	if queued == nil || len(m.applied) > 0 && (applied.CommitTimestamp > queued.queuedCommit) == m.isDescending {
		m.applied = otherApplied
		return applied.Entry
	}
	m.queued = otherQueued
	return Entry{StartTimestamp: queued.StartTimestamp, CommitTimestamp: queued.queuedCommit, Amount: queued.amount, Details: queued.value}
}

// cutEnd separates the first or the last element, which is the zero value if there is none.
func cutEnd[T any](values []T, isLast bool) (end T, others []T) {
	switch {
	case len(values) == 0:
		return end, nil
	case isLast:
		return values[len(values)-1], values[:len(values)-1]
	default:
		return values[0], values[1:]
	}
}
