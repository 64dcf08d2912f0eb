package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

// A blocker tree that a read built in an earlier term must not keep that term's queue numbers.
func TestIndexedQueueNumbersEndWithTheirTerm(t *testing.T) {
	for _, newerLockCount := range []uint64{10, 40, 1000} {
		t.Run(fmt.Sprintf("newer_lock_count=%d", newerLockCount), func(t *testing.T) {
			f := newFundedFixture(t, 100)
			_, apply := f.enqueueCredit(10, 1)
			apply()
			for index := range newerLockCount {
				_, apply = f.enqueueCredit(100+index, 1)
				apply()
			}
			f.requireBalance(100, f.startAccountRead(9)) // Passes all locks, which builds the tree.
			f.GetMachine(accountKey).SetLeader(false)
			f.GetMachine(accountKey).SetLeader(true)
			read := f.startBoundedRead(30, mvcc.CommitBound{Floor: 9})
			f.resolveLock(accountKey, 10, 20)
			f.requireBalance(101, read)
		})
	}
}
