package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

func newBlockedFixture(t *testing.T, minimum int64) *fixture {
	f := newFundedFixture(t, 100)
	f.prewriteModified(mvcc.StatusOK, 10, 0, 0, mvcc.Modifiers{SetsBlocked: true, Blocked: 70, SetsMinimum: true, Minimum: minimum})
	f.resolveLock(accountKey, 10, 11)
	return f
}

func TestRangeAdmitsNoDebitOfABlockedAmount(t *testing.T) {
	f := newBlockedFixture(t, 0)
	f.prewriteAdd(mvcc.StatusInsufficient, 20, -31)
	f.prewriteAdd(mvcc.StatusOK, 21, -30)
}

func TestDebitThatNeedsTheOverdraftOfABlockedAccountIsMarked(t *testing.T) {
	f := newBlockedFixture(t, -500)
	isMarked := func(start uint64, amount int64, isForced bool) bool {
		operation := mvcc.AppendPrewriteModified(nil, accountKey, newAttempt(start), amount, testGuard, 0, &mvcc.Modifiers{IsForced: isForced})
		return mvcc.MaySpendBlockedAmount(f.requireStatus(mvcc.StatusOK, accountKey, operation))
	}
	require.False(t, isMarked(20, -31, true))
	f.resolveLock(accountKey, 20, 0)
	require.False(t, isMarked(21, -30, false))
	require.False(t, isMarked(22, 50, false))
	require.True(t, isMarked(23, -1, false))
	require.True(t, isMarked(23, -1, false))
	f.resolveLock(accountKey, 23, 0)
	require.True(t, isMarked(24, -1, true), "the unforced debit could commit after it")
}
