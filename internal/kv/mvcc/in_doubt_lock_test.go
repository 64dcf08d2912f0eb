package mvcc_test

import (
	"testing"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

func TestLockInDoubtBoundsTheUnnumberedEntries(t *testing.T) {
	const inDoubtStart, maxUnnumberedCount = uint64(1 << 40), 1 << 17
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, inDoubtStart, 1)
	start := inDoubtStart + 10
	for range maxUnnumberedCount {
		f.prewriteAdd(mvcc.StatusOK, start, 1)
		f.resolveLock(accountKey, start, start+1)
		start += 10
	}
	f.prewriteAdd(mvcc.StatusRejected, start, 1)
	f.Flush()
	f.Reopen(accountKey)
	f.prewriteAdd(mvcc.StatusRejected, start+10, 1)
	f.resolveLock(accountKey, inDoubtStart, 0)
	f.prewriteAdd(mvcc.StatusOK, start+20, 1)
}
