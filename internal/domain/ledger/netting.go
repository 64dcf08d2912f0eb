package ledger

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

// mixedCurrencyGuard is the guard of an account that one transfer uses with several currencies.
// It is not a valid currency, so the transfer is refused like any other currency mismatch.
const mixedCurrencyGuard = "*"

// netPostings returns one Add per account, in account ID order, using the capacity of buffer. The
// sums have 128 bits, so the order of the postings cannot cause an overflow.
func netPostings(buffer []txn.Add, postings []evidence.Posting) []txn.Add {
	changes := slices.Grow(buffer[:0], 2*len(postings))
	for _, posting := range postings {
		changes = append(changes,
			txn.Add{AccountID: posting.DebitAccountID, Guard: posting.Currency, Amount: -posting.Amount},
			txn.Add{AccountID: posting.CreditAccountID, Guard: posting.Currency, Amount: posting.Amount})
	}
	slices.SortFunc(changes, func(left, right txn.Add) int { return strings.Compare(left.AccountID, right.AccountID) })

	netted := changes[:0]
	for index := 0; index < len(changes); {
		add := changes[index]
		var high, low uint64
		for ; index < len(changes) && changes[index].AccountID == add.AccountID; index++ {
			var carry uint64
			low, carry = bits.Add64(low, uint64(changes[index].Amount), 0)
			high += carry + uint64(changes[index].Amount>>63)
			if changes[index].Guard != add.Guard {
				add.Guard = mixedCurrencyGuard
			}
		}
		add.Amount = int64(low)
		if high != uint64(add.Amount>>63) || add.Amount == math.MinInt64 {
			add.Amount, add.Guard = int64(high)>>63|1, txn.OverflowGuard+add.Guard
		}
		netted = append(netted, add)
	}
	return netted
}

// checkNetting returns an error unless adds has each account once and sums to zero. An Add with
// txn.OverflowGuard has only the sign of its amount, but is always refused.
func checkNetting(adds []txn.Add) error {
	var sum int64
	for index, add := range adds {
		if add.HasOverflow() {
			return nil
		}
		if index > 0 && adds[index-1].AccountID >= add.AccountID {
			return fmt.Errorf("invariant violated: account_id=%q is repeated or out of order after netting", add.AccountID)
		}
		sum += add.Amount
	}
	if sum != 0 {
		return fmt.Errorf("invariant violated: the netted postings have sum=%d, expected 0", sum)
	}
	return nil
}
