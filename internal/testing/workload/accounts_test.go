package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachSlotHasOneSampledAccount(t *testing.T) {
	for _, accountCount := range []int{10, 11, 99, 100, 101, 1234} {
		for _, sampleSize := range []int{1, 2, 3, 10, 100} {
			accounts := newAccountSet(Options{AccountCount: accountCount, BalanceSampleSize: sampleSize})
			var sampled []int
			for index := range accounts.getSourceIndex() + 1 {
				if balance := accounts.findBalance(index); balance != nil {
					require.Same(t, &accounts.balances[len(sampled)], balance)
					sampled = append(sampled, index)
				}
			}
			require.Equal(t, sampled, accounts.listSampledIndexes(0, len(accounts.balances)))
			require.LessOrEqual(t, len(sampled), sampleSize+2)
			require.Equal(t, accountCount <= sampleSize, len(sampled) == accountCount+2)
		}
	}
}

func TestAccountsOfASharedMerchantAreNotReusedWithoutIt(t *testing.T) {
	alone, sharing := newAccountSet(Options{AccountCount: 10}), newAccountSet(Options{AccountCount: 10, SharedMerchant: "shop"})
	require.NotEqual(t, alone.getID(0), sharing.getID(0))
	require.NotEqual(t, alone.sourceID, sharing.sourceID)
}

func TestCustomerIDsHaveNineDigits(t *testing.T) {
	accounts := newAccountSet(Options{AccountCount: maxAccountCount})
	require.Equal(t, accounts.prefix+"-000000007", accounts.getID(7))
	require.Equal(t, accounts.prefix+"-499999999", accounts.getID(maxAccountCount-1))
}
