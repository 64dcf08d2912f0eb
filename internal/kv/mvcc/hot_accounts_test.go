package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

func readHotAccounts(t *testing.T, f *fixture) []mvcc.HotAccount {
	accounts, err := mvcc.DecodeHotAccounts(f.requireAnswer(mvcc.StatusOK, f.startRead(accountKey, mvcc.AppendReadLoad(nil, accountKey))))
	require.NoError(t, err)
	return accounts
}

func TestHotAccountsFollowRecentOperations(t *testing.T) {
	f := newFixture(t)
	require.Empty(t, readHotAccounts(t, f))
	for _, hotAccountID := range []string{"merchant", "payroll"} {
		for index := range 10_000 {
			key := keyspace.AppendAccountKey(nil, fmt.Sprint("customer-", index))
			if index%4 == 0 {
				key = keyspace.AppendAccountKey(nil, hotAccountID)
			}
			f.resolveLock(key, 1, 2)
		}
		accounts := readHotAccounts(t, f)
		require.Len(t, accounts, 1)
		require.Equal(t, hotAccountID, accounts[0].AccountID)
		require.InDelta(t, 0.25, accounts[0].Share, 0.02)
	}
	f.requireAnswer(mvcc.StatusMalformed, f.startRead(requestKey, mvcc.AppendReadLoad(nil, requestKey)))
}

func TestUniformTrafficHasNoHotAccount(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	for range 20 {
		for range 8000 {
			f.resolveLock(keyspace.AppendAccountKey(nil, fmt.Sprint("customer-", random.IntN(100))), 1, 2)
		}
		require.Empty(t, readHotAccounts(t, f))
	}
}
