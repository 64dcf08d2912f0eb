package mvcc

import (
	"math"

	"github.com/kalden/kalden/internal/base/invariant"
)

// These checks hold for every sequence of operations, including those of a faulty gateway, which
// FuzzOperations tests. A condition that depends on a sender is answered with a status instead.

// assertEscrow requires that the balance stays within its bounds whichever locks commit. The
// differences of two int64 values are exact in uint64.
func (a *account) assertEscrow() {
	if a.balance < a.minimum || a.debitSum > uint64(a.balance-a.minimum) || a.creditSum > uint64(math.MaxInt64-a.balance) {
		invariant.Failf("account key=%x: balance=%d with debit_sum=%d and credit_sum=%d can go below minimum=%d or overflow",
			a.key, a.balance, a.debitSum, a.creditSum, a.minimum)
	}
}

// changeEscrow applies bits.Add64 or bits.Sub64 to the sum that holds amount.
func (a *account) changeEscrow(amount int64, change func(sum, magnitude, carry uint64) (uint64, uint64)) {
	sum, magnitude := &a.creditSum, uint64(amount)
	if amount < 0 {
		sum, magnitude = &a.debitSum, uint64(-amount)
	}
	changed, carry := change(*sum, magnitude, 0)
	if carry != 0 {
		invariant.Failf("account key=%x: escrow sum=%d wraps around with amount=%d", a.key, *sum, amount)
	}
	*sum = changed
}

// assertSettled requires that an account without locks has no escrow, and has numbered all its entries.
func (a *account) assertSettled() {
	if a.debitSum|a.creditSum != 0 || a.balance != a.head.balance || a.numberedCount != len(a.entries) || a.backlog != nil {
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
	if stored.kind < lockPrimary || stored.kind > lockReservation || stored.arrival > m.lastArrival {
		invariant.Failf("lock key=%x has kind=%d and arrival=%d, with last_arrival=%d", stored.key, stored.kind, stored.arrival, m.lastArrival)
	}
}

// IsUnknownWrite implements multiraft.OperationChecker.
func (m *Machine) IsUnknownWrite(operation []byte) bool {
	return len(operation) > 0 && code(operation[0]) >= codeLimit
}
