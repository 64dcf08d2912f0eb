package mvcc

import (
	"math"

	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/base/codec"
)

// This file has the Adds with Modifiers. Their lock has the kind lockModified, the change of the available
// amount as its amount, and the modifiers and the details as its value. docs/internals/holds.md explains the rules.

// noImportFloor is the importFloor of an account that has an entry without an original time.
const noImportFloor = math.MaxUint64

// modifiedLocks sums the locks of one account that have modifiers.
type modifiedLocks struct {
	// holdSum and releaseSum are the magnitudes of the changes of the held amount. gainSum is the part
	// of releaseSum that becomes available, and forcedSum the part of debitSum that is forced.
	holdSum, releaseSum, gainSum, forcedSum uint64
	importCount, chainedCount, updateCount  int32
	// barrierCount counts the reservations of updates.
	barrierCount int32
	// limitedCount counts the chained imports that have a limit on their sequence number.
	limitedCount int32
	// chained is nil if chainedCount is zero.
	chained *btree.BTreeG[chainedLocks]
}

// AppendPrewriteModified is AppendPrewriteAdd with modifiers. An empty guard matches any account. Both
// can also yield StatusClosed and StatusFrozen, and this one StatusNotEmpty and StatusOutOfOrder.
func AppendPrewriteModified(buffer, key []byte, attempt *Attempt, amount int64, guard string, priority uint64, modifiers *Modifiers) []byte {
	return AppendPrewriteWithDetails(buffer, key, attempt, amount, guard, priority, modifiers, nil)
}

// readValidModifiers decodes the modifiers of an Add, and turns its amount into the change of the available amount.
func readValidModifiers(reader *codec.Reader, content *lockContent) Modifiers {
	modifiers := readModifiers(reader)
	if !modifiers.isValid(content.amount) {
		reader.Fail()
	}
	content.kind, content.amount = lockModified, content.amount-modifiers.HeldChange
	return modifiers
}

func (l *lock) getModifiers() (modifiers Modifiers, details []byte) {
	reader := codec.NewReader(l.value)
	modifiers = readModifiers(&reader)
	assertRowDecoded(reader.Err(), l.key)
	return modifiers, reader.ReadRest()
}

// changeModifiedLocks adds or, with sign -1, subtracts a lock of the kind lockModified.
func (a *account) changeModifiedLocks(held *lock, sign int32) {
	m, _ := held.getModifiers()
	sums := &a.modified
	addPositive := func(sum *uint64, value int64) { *sum += uint64(int64(sign) * max(value, 0)) }
	addPositive(&sums.holdSum, m.HeldChange)
	addPositive(&sums.releaseSum, -m.HeldChange)
	if held.amount > 0 && m.HeldChange != 0 {
		addPositive(&sums.gainSum, held.amount)
	} else {
		a.changeEscrow(held.amount, sign < 0)
	}
	if m.IsForced && held.amount < 0 {
		sums.forcedSum -= uint64(int64(sign) * held.amount)
	}
	if m.OriginalTime != 0 {
		sums.importCount += sign
	}
	if m.OriginalTime != 0 && m.IsChained {
		sums.changeChainedLocks(&m, sign)
	}
	if m.IsUpdate() {
		sums.updateCount += sign
	}
}

// checkAdd returns StatusOK if an Add may lock the account. change is that of the available amount.
func (a *account) checkAdd(found *funds, change int64, m *Modifiers) Status {
	found.isForced = m.IsForced
	if a.terms.Status != AccountOpen || a.modified != (modifiedLocks{}) || *m != (Modifiers{}) {
		if status := a.checkTerms(change+m.HeldChange, m); status != StatusOK || m.IsUpdate() || m.IsCheck || m.HeldChange < 0 && change >= 0 {
			return status
		}
	}
	return found.checkAdmission(change)
}

// checkTerms applies all rules but those of funds. While no update holds the lock, the status is that
// of every timestamp at which the Add could commit.
func (a *account) checkTerms(amount int64, m *Modifiers) Status {
	sums, lockCount := &a.modified, int32(a.lockCount-len(a.reservations))
	switch {
	case sums.updateCount > 0:
		return StatusRejected // The coordinator's read waits for that lock.
	case a.terms.Status == AccountClosed:
		return StatusClosed
	case m.IsUpdate() && lockCount > 0:
		return StatusContended
	case m.SetsStatus && m.Status == AccountClosed && (a.balance != 0 || a.held != 0):
		return StatusNotEmpty
	case m.IsUpdate():
		return StatusOK
	case m.IsFrozenBy(a.terms.Status, amount):
		return StatusFrozen
	case m.IsCheck:
		return StatusOK
	case m.OriginalTime != 0 && m.OriginalTime < a.importFloor && (!m.IgnoresOrder || a.importFloor == noImportFloor):
		return StatusOutOfOrder
	case m.MaxSequenceNumber != 0 && a.countVisibleEntries() >= m.MaxSequenceNumber:
		return StatusOutOfOrder
	case sums.barrierCount > 0:
		return StatusContended
	case m.OriginalTime != 0 && lockCount > 0 && (!m.IsChained || sums.chainedCount < lockCount || !sums.admitsChainedImport(m)), m.OriginalTime == 0 && sums.importCount > 0:
		return StatusRejected // The commits could violate the order of original times.
	case m.HeldChange > 0 && uint64(m.HeldChange) > uint64(math.MaxInt64-a.held)-sums.holdSum:
		return StatusRejected
	case m.HeldChange < 0 && uint64(-m.HeldChange) > uint64(a.held)-sums.releaseSum:
		return StatusRejected // The hold is still a lock, or another attempt releases it too.
	default:
		return StatusOK
	}
}

// countVisibleEntries includes the committed entries that are unnumbered.
func (a *account) countVisibleEntries() uint64 {
	unnumberedCount := a.countUnnumbered()
	if a.isSpilled() {
		unnumberedCount = a.spilledCount
	}
	return a.head.sequenceNumber + uint64(unnumberedCount) - a.hiddenCount
}

func (t *accountTable) commitModified(held *lock, commit uint64) {
	m, details := held.getModifiers()
	target, entry := held.account, m.newEntry(held.StartTimestamp, commit, held.amount+m.HeldChange, details)
	if !m.IsUpdate() {
		t.recordCommit(target, entry)
		return
	}
	// No other lock can commit, so no entry has to wait. Those in memory must all have the current status, minimum and blocked amount.
	t.numberEntries(target, maxTimestamp)
	if commit <= target.head.commitTimestamp {
		return // A delayed copy of the prewrite has locked the account again.
	}
	target.setTerms(m.updateTerms(target.terms))
	target.truncatePrefixSums(0)
	target.entries, target.numberedCount, target.head = target.entries[:0], 0, target.head.numberEntry(&entry.Entry)
	t.storeEntry(target, &entry.Entry)
}

// newEntry returns the unnumbered version that the commit of an Add of amount writes.
func (m *Modifiers) newEntry(start, commit uint64, amount int64, details []byte) recentEntry {
	entry := Entry{StartTimestamp: start, CommitTimestamp: commit, Amount: amount, IsHidden: m.IsHidden(amount), Details: details}
	return recentEntry{Entry: entry, held: m.HeldChange, originalTime: m.OriginalTime}
}

// IsHidden reports whether a commit of amount with m adds a hidden version, which has no sequence number of its own.
func (m *Modifiers) IsHidden(amount int64) bool {
	return amount == 0 && (m.HeldChange != 0 || m.IsUpdate())
}

func (m *Modifiers) updateTerms(terms Terms) Terms {
	if m.SetsStatus {
		terms.Status = m.Status
	}
	if m.SetsMinimum {
		terms.Minimum, terms.HasMinimum = m.Minimum, true
	}
	if m.SetsBlocked {
		terms.Blocked = m.Blocked
	}
	return terms
}

// setTerms replaces the end of row.
func (a *account) setTerms(terms Terms) {
	a.terms, a.row, a.isCached = terms, terms.appendTo(a.row[:a.profileSize]), false
}

// numberTerms applies an entry that is being numbered to the terms, and gives it the total held amount.
func (a *account) numberTerms(entry *recentEntry) {
	if entry.held != 0 || entry.originalTime != a.terms.originalTime {
		terms := a.terms
		if terms.Held += entry.held; entry.originalTime != 0 {
			terms.originalTime = max(terms.originalTime, entry.originalTime)
		} else if !entry.IsHidden {
			terms.originalTime = 0
		}
		a.setTerms(terms)
	}
	entry.held = a.terms.Held
	a.hiddenCount -= entry.countHidden()
}

// resetTotals sets the fields that include unnumbered entries, of which there are none.
func (a *account) resetTotals() {
	if a.balance, a.held, a.importFloor = a.head.balance, a.terms.Held, a.terms.originalTime; a.importFloor == 0 && a.head.sequenceNumber > 0 {
		a.importFloor = noImportFloor
	}
}

// addToTotals includes a new unnumbered entry.
func (a *account) addToTotals(entry *recentEntry) {
	a.balance, a.held, a.hiddenCount = a.balance+entry.Amount, a.held+entry.held, a.hiddenCount+entry.countHidden()
	if a.importFloor = max(a.importFloor, entry.originalTime); entry.originalTime == 0 && !entry.IsHidden {
		a.importFloor = noImportFloor
	}
}

func (e *Entry) countHidden() uint64 {
	if e.IsHidden {
		return 1
	}
	return 0
}
