package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

func TestHotAccountsFollowRecentOperations(t *testing.T) {
	f := newFixture(t)
	readHotAccounts := func() []mvcc.HotAccount {
		accounts, err := mvcc.DecodeHotAccounts(f.requireAnswer(mvcc.StatusOK, f.startRead(accountKey, mvcc.AppendReadLoad(nil, accountKey))))
		require.NoError(t, err)
		return accounts
	}
	require.Empty(t, readHotAccounts())
	for _, hotAccountID := range []string{"merchant", "payroll"} {
		for index := range 10_000 {
			key := keyspace.AppendAccountKey(nil, fmt.Sprint("customer-", index))
			if index%4 == 0 {
				key = keyspace.AppendAccountKey(nil, hotAccountID)
			}
			f.resolveLock(key, 1, 2)
		}
		accounts := readHotAccounts()
		require.Len(t, accounts, 1)
		require.Equal(t, hotAccountID, accounts[0].AccountID)
		require.InDelta(t, 0.25, accounts[0].Share, 0.02)
	}
	f.requireAnswer(mvcc.StatusMalformed, f.startRead(requestKey, mvcc.AppendReadLoad(nil, requestKey)))
}
