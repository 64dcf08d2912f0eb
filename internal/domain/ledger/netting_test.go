package ledger

import (
	"encoding/hex"
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

func TestNettingMatchesArbitraryPrecisionSums(t *testing.T) {
	postingGenerator := rapid.Custom(func(t *rapid.T) evidence.Posting {
		accountIDs := rapid.Permutation([]string{"a", "b", "c"}).Draw(t, "accountIDs")
		return evidence.Posting{
			DebitAccountID:  accountIDs[0],
			CreditAccountID: accountIDs[1],
			Amount:          rapid.SampledFrom([]int64{1, 2, 1 << 62, math.MaxInt64 - 1, math.MaxInt64}).Draw(t, "amount"),
			Currency:        rapid.SampledFrom([]string{"EUR", "USD"}).Draw(t, "currency"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		postings := rapid.SliceOfN(postingGenerator, 1, MaxPostingCount).Draw(t, "postings")
		sums, guards := map[string]*big.Int{}, map[string]string{}
		for _, posting := range postings {
			for accountID, amount := range map[string]int64{posting.DebitAccountID: -posting.Amount, posting.CreditAccountID: posting.Amount} {
				if sums[accountID] == nil {
					sums[accountID], guards[accountID] = new(big.Int), posting.Currency
				}
				sums[accountID].Add(sums[accountID], big.NewInt(amount))
				if guards[accountID] != posting.Currency {
					guards[accountID] = mixedCurrencyGuard
				}
			}
		}
		for accountID, sum := range sums {
			if sum.BitLen() > 63 {
				sums[accountID], guards[accountID] = big.NewInt(int64(sum.Sign())), txn.OverflowGuard+guards[accountID]
			}
		}
		adds := netPostings(nil, postings)
		require.Len(t, adds, len(sums))
		for index, add := range adds {
			require.Equal(t, sums[add.AccountID].Int64(), add.Amount)
			require.Equal(t, guards[add.AccountID], add.Guard)
			require.True(t, index == 0 || adds[index-1].AccountID < add.AccountID)
		}
	})
}

// Fingerprints are stored forever. The expected values were computed with sha256sum.
func TestFingerprintsOfVersion1NeverChange(t *testing.T) {
	transfer := ComputeTransferFingerprint(&evidence.Transfer{
		Postings:  []evidence.Posting{{DebitAccountID: "a", CreditAccountID: "b", Amount: 5, Currency: "EUR"}},
		ValueDate: "2027-01-06",
		Reference: "rent",
	})
	require.Equal(t, "016f4cb0c0a77bce0ef5be841426104f", hex.EncodeToString(transfer[:]))
	opening := ComputeOpeningFingerprint(&evidence.Opening{AccountID: "a", Currency: "EUR", AllowNegative: true})
	require.Equal(t, "01a8d57817b78616ae1e7029b181a19d", hex.EncodeToString(opening[:]))
}

func BenchmarkNewTransferCall(b *testing.B) {
	request := &kaldenv1.TransferRequest{
		RequestKey: "9f86d081884c7d659a2feaa0c55ad015",
		Postings:   []*kaldenv1.Posting{{DebitAccountId: "account-654321", CreditAccountId: "account-123456", Amount: 1250, Currency: "EUR"}},
	}
	b.ReportAllocs()
	for b.Loop() {
		NewTransferCall("payments", request)
	}
}
