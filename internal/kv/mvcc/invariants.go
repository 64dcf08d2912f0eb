package mvcc

import (
	"math"
	"math/bits"

	"github.com/kalden/kalden/internal/base/invariant"
)

// These checks hold for every sequence of operations, including those of a faulty gateway, which
// FuzzOperations tests. A condition that depends on a sender is answered with a status instead.

// assertEscrow requires that the balance stays within its bounds whichever locks commit. Only forced debits
// may pass the minimum, and only while no other debit is locked. The differences of two int64 values are exact in uint64.
func (a *account) assertEscrow() {
	unheld, minimum := a.balance-a.held, int64(math.MinInt64)
	if a.debitSum > a.modified.forcedSum {
		minimum = a.getDebitFloor()
	}
	if a.held < 0 || unheld > a.balance || unheld < minimum || a.debitSum > uint64(unheld-minimum) || a.creditSum > uint64(math.MaxInt64-a.balance) {
		invariant.Failf("account key=%x: balance=%d with held=%d, debit_sum=%d and credit_sum=%d can go below minimum=%d or overflow",
			a.key, a.balance, a.held, a.debitSum, a.creditSum, minimum)
	}
}

// changeEscrow adds amount to its sum, or removes it.
func (a *account) changeEscrow(amount int64, isRemoved bool) {
	sum, magnitude := &a.creditSum, uint64(amount)
	if amount < 0 {
		sum, magnitude = &a.debitSum, uint64(-amount)
	}
	changed, carry := bits.Add64(*sum, magnitude, 0)
	if isRemoved {
		changed, carry = bits.Sub64(*sum, magnitude, 0)
	}
	if carry != 0 {
		invariant.Failf("account key=%x: escrow sum=%d wraps around with amount=%d", a.key, *sum, amount)
	}
	*sum = changed
}

// assertSettled requires that an account without locks has no escrow, and has numbered all its entries.
func (a *account) assertSettled() {
	if a.debitSum|a.creditSum != 0 || a.balance != a.head.balance || a.held != a.terms.Held || a.modified != (modifiedLocks{}) || a.numberedCount != len(a.entries) || a.backlog != nil {
		invariant.Failf("account key=%x has no lock, but debit_sum=%d credit_sum=%d balance=%d numbered_balance=%d unnumbered_count=%d",
			a.key, a.debitSum, a.creditSum, a.balance, a.head.balance, len(a.getUnnumbered()))
	}
}

// assertNextEntry requires that sequence numbers follow the order of commit timestamps.
func (a *account) assertNextEntry(entry *Entry) {
	if entry.SequenceNumber != 0 || entry.CommitTimestamp <= max(a.head.commitTimestamp, entry.StartTimestamp) {
		invariant.Failf("account key=%x: entry=%+v cannot follow sequence_number=%d at commit_timestamp=%d",
			a.key, *entry, a.head.sequenceNumber, a.head.commitTimestamp)
	}
}

// assertStoredLock checks a lock that has been read from storage.
func (m *Machine) assertStoredLock(stored *lock) {
	if stored.kind < lockPrimary || stored.kind > lockGroupMember || (stored.kind == lockSpill) != (stored.StartTimestamp == 0) || stored.StartTimestamp > maxTimestamp ||
		stored.arrival > m.lastArrival {
		invariant.Failf("lock key=%x has kind=%d, start_timestamp=%d and arrival=%d, with last_arrival=%d", stored.key, stored.kind, stored.StartTimestamp, stored.arrival, m.lastArrival)
	}
}
