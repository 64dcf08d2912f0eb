package mvcc

import (
	"math"
	"slices"
	"sort"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/replication/storage"
)

// retainedEntryCount is the number of numbered entries that an account with locks keeps in memory,
// so that a read that waited on a hot account finds its balance without a scan.
const retainedEntryCount = 2048

// recentEntry is a committed entry in memory. Its SequenceNumber and Balance are zero until it is
// numbered, after which only its row has its Details.
type recentEntry struct {
	Entry
	// held is the change of the held amount, and its total once the entry is numbered.
	held         int64
	originalTime uint64
	// isStored means that storage.ColumnLock has a row for the unnumbered entry.
	isStored bool
}

// account is the state of an account that has locks or that the current operation uses.
type account struct {
	indexLink[account]
	block   *arenaBlock[account]
	cacheID cacheID
	// row is profileSize bytes of profile, which aliases it, and then the terms of head. It is empty if the
	// account does not exist.
	row         []byte
	profileSize int
	profile
	terms Terms
	head  head
	// isCached means that the cache has had row and head since they last changed.
	isCached, isIndexed bool

	// balance, held and importFloor, the lowest original time that may follow, include the unnumbered
	// entries, of which hiddenCount are hidden.
	balance, held            int64
	importFloor, hiddenCount uint64
	// debitSum and creditSum are the magnitudes by which locks lower the available amount and raise the
	// balance. assertEscrow has their invariant.
	debitSum, creditSum uint64
	modified            modifiedLocks
	locks               lockList
	lockCount           int
	// reservations is ordered by start timestamp. waiters is nil if it would be empty.
	reservations []reservation
	waiters      *admissionWaiters
	// decided holds the locks with isDecided, ordered by queuedCommit. queuedSum is the amount of those that add an entry, and may wrap around.
	decided   []*lock
	queuedSum int64
	// index is nil until a read needs it.
	index *accountIndex

	// entries and then backlog are a suffix of the committed entries, in commit order. The first
	// numberedCount are numbered. unsavedCount counts the unnumbered entries without isStored.
	// backlog is nil if it would be empty.
	entries                     []recentEntry
	backlog                     *backlog
	numberedCount, unsavedCount int
	// spilledCount is the number of unnumbered entries while the account is spilled.
	spilledCount int

	// These back key, row and entries when they fit, which saves three cache misses.
	inlineKey     [40]byte
	inlineRow     [cachedRowCapacity]byte
	inlineEntries [1]recentEntry
}

func (a *account) clearReferences() { a.next, a.decided, a.index = nil, nil, nil }

// releaseAccount keeps an account that has locks in t.accounts, and moves any other to the cache.
func (t *accountTable) releaseAccount(released *account) {
	switch {
	case released == nil:
	case released.locks.oldest == nil:
		released.assertSettled()
		if released.isIndexed {
			t.accounts.removeLink(&released.indexLink)
		}
		if released.isPresent() && !released.isCached {
			t.cache.putSlot(released.cacheID, released.row, released.head, t.isLeader)
		}
		t.accountArena.releaseObject(&accountBlocks, released.block, (*account).clearReferences)
	case !released.isIndexed:
		t.accounts.addLink(&released.indexLink)
		released.isIndexed = true
	}
}

func (a *account) isPresent() bool { return len(a.row) > 0 }

// setRow replaces the profile and the terms.
func (a *account) setRow(row []byte) {
	a.row, a.isCached = append(a.row[:0], row...), false
	reader := codec.NewReader(a.row)
	a.profile = readProfile(&reader)
	a.profileSize = len(a.row) - reader.Len()
	a.terms = readTerms(&reader)
	assertRowDecoded(reader.Finish(), a.key)
}

func (a *account) getUnnumbered() []recentEntry {
	a.drainBacklog(math.MaxUint64)
	return a.entries[a.numberedCount:]
}

// countEntriesUpTo returns the number of elements of a.entries that committed at or before timestamp.
func (a *account) countEntriesUpTo(timestamp uint64) int {
	return sort.Search(len(a.entries), func(index int) bool { return a.entries[index].CommitTimestamp > timestamp })
}

func (a *account) attachLock(added *lock) {
	a.locks.pushLock(added, scopeAccount)
	if a.lockCount++; a.index != nil {
		a.index.blockers.addLock(added)
	}
	switch added.kind {
	case lockReservation:
		a.attachReservation(added)
	case lockAdd:
		a.changeEscrow(added.amount, false)
	case lockModified:
		a.changeModifiedLocks(added, 1)
	default:
	}
}

func (a *account) detachLock(removed *lock) {
	a.locks.removeLock(removed, scopeAccount)
	a.excludeBlocker(removed)
	if a.lockCount--; removed.isDecided {
		a.removeDecided(removed)
	}
	switch removed.kind {
	case lockReservation:
		a.detachReservation(removed)
	case lockAdd:
		a.changeEscrow(removed.amount, true)
	case lockModified:
		a.changeModifiedLocks(removed, -1)
	default:
	}
}

func (t *accountTable) prewritePut(w *write) Status {
	key, reader := w.key, codec.NewReader(w.arguments)
	content := lockContent{Attempt: w.Attempt, kind: lockPut, amount: reader.ReadVarint()}
	guard := reader.ReadRest()
	if reader.Err() != nil || content.amount > 0 {
		return StatusMalformed
	}
	if t.findSecondaryLock(key, content.StartTimestamp) != nil {
		return StatusOK
	}
	target := t.acquirePrewritten(w, true)
	defer t.releaseAccount(target)
	if target.isPresent() {
		return StatusExists
	}
	if target.locks.oldest != nil {
		return StatusRejected
	}
	t.createLock(content, key, guard, target)
	return StatusOK
}

// resolveAccountLock removes held, after committing it if commit is above its start timestamp.
func (t *accountTable) resolveAccountLock(held *lock, commit uint64) {
	target := held.account
	switch target.assertEscrow(); {
	case commit == held.StartTimestamp:
	case held.kind == lockPut:
		opened := profile{openTimestamp: commit, minimum: held.amount, guard: held.value}
		t.valueBuffer = opened.appendTo(t.valueBuffer[:0])
		target.setRow(t.valueBuffer)
		t.storeOpening(target)
	case held.kind == lockAdd:
		t.recordCommit(target, recentEntry{Entry: Entry{StartTimestamp: held.StartTimestamp, CommitTimestamp: commit, Amount: held.amount, Details: held.value}})
	case held.kind == lockModified:
		t.commitModified(held, commit)
	}
	if commit != held.StartTimestamp {
		t.observeCommit(held)
	}
	t.removeAccountLock(held)
	t.answerWaiters(target)
	t.releaseAccount(target)
}

// addEntry records a commit, unless a delayed copy of a prewrite has locked the account again after
// the same commit. The entry waits for all present locks, since any of them may commit below it.
func (a *account) addEntry(entry recentEntry) {
	index := len(a.entries)
	if index > 0 && a.entries[index-1].CommitTimestamp >= entry.CommitTimestamp {
		index = a.countEntriesUpTo(entry.CommitTimestamp)
	}
	if entry.CommitTimestamp <= a.head.commitTimestamp || index > 0 && a.entries[index-1].CommitTimestamp == entry.CommitTimestamp {
		return
	}
	if !a.insertEntry(index, entry) {
		return
	}
	a.addToTotals(&entry)
	a.unsavedCount++
	a.locks.newest.raiseNumberingBound(entry.CommitTimestamp)
}

func (l *lock) raiseNumberingBound(bound uint64) {
	if bound > l.numberingBound {
		l.numberingBound, l.isSaved = bound, false
	}
}

// removeAccountLock passes the entries that wait for removed to the next older lock, or numbers
// them if there is none.
func (t *accountTable) removeAccountLock(removed *lock) {
	if older := removed.links[scopeAccount].older; older != nil {
		older.raiseNumberingBound(removed.numberingBound)
	} else {
		t.numberEntries(removed.account, removed.numberingBound)
	}
	t.removeLock(removed)
}

// numberEntries writes the rows of the unnumbered entries that committed at or before bound.
func (t *accountTable) numberEntries(target *account, bound uint64) {
	target.drainBacklog(bound)
	for ; target.numberedCount < len(target.entries); target.numberedCount++ {
		entry := &target.entries[target.numberedCount]
		if entry.CommitTimestamp > bound {
			break
		}
		target.assertNextEntry(&entry.Entry)
		target.head, target.isCached = target.head.numberEntry(&entry.Entry), false
		if target.numberTerms(entry); entry.isStored {
			t.rows.Delete(storage.ColumnLock, t.buildTaggedKey(target.key, tagUnnumbered, entry.CommitTimestamp))
		} else {
			target.unsavedCount--
		}
		t.storeEntry(target, &entry.Entry)
		entry.Details = nil
	}
	if droppedCount := target.numberedCount - retainedEntryCount; droppedCount >= max(retainedEntryCount, len(target.entries)/2) {
		target.truncatePrefixSums(0)
		target.entries = slices.Delete(target.entries, 0, droppedCount)
		target.numberedCount = retainedEntryCount
	}
}

// numberEntry sets the sequence number and balance of the entry that follows h, and returns the new head.
func (h head) numberEntry(entry *Entry) head {
	entry.SequenceNumber, entry.Balance = h.sequenceNumber+1-entry.countHidden(), h.balance+entry.Amount
	return entry.getHead()
}

func (e *Entry) getHead() head {
	return head{commitTimestamp: e.CommitTimestamp, sequenceNumber: e.SequenceNumber, balance: e.Balance}
}
