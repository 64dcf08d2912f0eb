package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBalanceBeforeTheFirstEntryNeedsNoHistory(t *testing.T) {
	f := newUncachedFixture(t)
	f.openAccount(accountKey, 0)
	f.purgeAccounts(accountKey, 5)
	f.commitAdd(10, 11, 1)
	f.commitAdd(20, 21, 1)
	f.Flush()
	f.requireBalance(0, f.startAccountRead(9))

	require.Equal(t, getEntryKey(15), f.Split(getEntryKey(15)))
	require.True(t, f.readAccount(20).NeedsHistory, "the first entry is in the next range")
}
