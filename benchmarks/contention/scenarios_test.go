package contention

import (
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	highBalance  = 1 << 40
	postingCount = 128
	burstSize    = 5000
)

// scenario is traffic between the accounts with indexes in [0, accountCount), which start with balance.
type scenario struct {
	name         string
	accountCount int
	balance      int64
	startTraffic func(*run)
}

var scenarios = []scenario{
	{"debits_after_credits", postingCount, 0, startDebitsAfterCredits},
	{"debits_during_credits", postingCount, 0, startDebitsDuringCredits},
	{"wide_high", 256, highBalance, startWideTransfers},
	{"wide_3000", 256, 3000, startWideTransfers},
	{"wide_1000", 256, 1000, startWideTransfers},
	{"wide_300", 256, 300, startWideTransfers},
	{"refusals_0", 5000, highBalance, newRefusalTraffic(0)},
	{"refusals_10", 5000, highBalance, newRefusalTraffic(10)},
	{"refusals_30", 5000, highBalance, newRefusalTraffic(30)},
	{"bursts_covered", 1001, 0, newBurstTraffic(burstSize)},
	{"bursts_half_covered", 1001, 0, newBurstTraffic(burstSize / 2)},
	{"empty_account_50", 1, 0, newSingleAccountTraffic(3000, 50)},
	{"empty_account_60", 1, 0, newSingleAccountTraffic(3000, 60)},
	{"empty_account_90", 1, 0, newSingleAccountTraffic(3000, 90)},
	{"hot_account_high", 1, highBalance, newSingleAccountTraffic(30_000, 60)},
	{"hot_account_empty", 1, 0, newSingleAccountTraffic(30_000, 60)},
	{"busy_accounts_2000", 20, 2000, startBusyAccounts},
	{"busy_accounts_500", 20, 500, startBusyAccounts},
	{"busy_accounts_200", 20, 200, startBusyAccounts},
}

func (r *run) drawAmount() int64 { return 1 + r.random.Int64N(100) }

func (r *run) drawPosting(accountCount int) *kaldenv1.Posting {
	debitIndex := r.random.IntN(accountCount)
	return r.newPosting(debitIndex, (debitIndex+1+r.random.IntN(accountCount-1))%accountCount, r.drawAmount())
}

func (r *run) newCreditsAndDebits() (credits, debits []*kaldenv1.Posting) {
	for index := range postingCount {
		credits, debits = append(credits, r.newPosting(bank, index, 10)), append(debits, r.newPosting(index, bank, 10))
	}
	return credits, debits
}

// startDebitsAfterCredits times a transfer that empties 128 accounts as soon as their credit is acknowledged.
func startDebitsAfterCredits(r *run) {
	credits, debits := r.newCreditsAndDebits()
	r.repeatInSequence(func(next func(bool)) {
		require.Zero(r.t, r.refusalCount)
		r.postTransfer(func(bool) { r.timeTransfer(r.getTime(), next, debits...) }, credits...)
	})
}

// startDebitsDuringCredits sends that transfer halfway through the credit, so that it finds 128 locks.
func startDebitsDuringCredits(r *run) {
	credits, debits := r.newCreditsAndDebits()
	var creditLatency time.Duration
	r.repeatInSequence(func(next func(bool)) {
		startTime, unfinishedCount := r.getTime(), 2
		finishTransfer := func(bool) {
			switch unfinishedCount--; {
			case unfinishedCount > 0:
				return
			case r.balances[r.getAccountID(0)] > 0: // The debit came first and was refused.
				r.postTransfer(next, debits...)
			default:
				next(true)
			}
			r.pendingCount--
		}
		r.pendingCount++
		r.scheduleCallback(creditLatency/2, func() { r.timeTransfer(r.getTime(), finishTransfer, debits...) })
		r.postTransfer(func(bool) {
			creditLatency = r.getTime() - startTime
			finishTransfer(true)
		}, credits...)
	})
}

// startWideTransfers has 64 clients repeat transfers of 128 random postings.
func startWideTransfers(r *run) {
	for range 64 {
		r.repeatInSequence(func(next func(bool)) {
			postings := make([]*kaldenv1.Posting, postingCount)
			for index := range postings {
				postings[index] = r.drawPosting(256)
			}
			r.timeTransfer(r.getTime(), next, postings...)
		})
	}
}

// newRefusalTraffic sends 10,000 transfers/s, of which refusalPercent exceed the balance.
func newRefusalTraffic(refusalPercent int) func(*run) {
	return func(r *run) {
		r.repeatAtInterval(time.Second/10_000, func(dueTime time.Duration) {
			posting, isCovered := r.drawPosting(5000), r.random.IntN(100) >= refusalPercent
			if !isCovered {
				posting.Amount = 2 * highBalance
			}
			r.timeTransfer(dueTime, func(isCommitted bool) { require.Equal(r.t, isCovered, isCommitted) }, posting)
		})
	}
}

// newBurstTraffic funds one account twice a second for coveredCount payments, and then sends burstSize at once.
func newBurstTraffic(coveredCount int64) func(*run) {
	return func(r *run) {
		r.repeatAtInterval(time.Second/2, func(time.Duration) {
			r.postTransfer(func(bool) {
				dueTime := r.getTime()
				for index := range burstSize {
					r.timeTransfer(dueTime, nil, r.newPosting(0, 1+index%1000, 1))
				}
			}, r.newPosting(bank, 0, coveredCount))
		})
	}
}

// newSingleAccountTraffic sends rate transfers/s to and from one account, debitPercent of them debits.
func newSingleAccountTraffic(rate, debitPercent int) func(*run) {
	return func(r *run) {
		r.repeatAtInterval(time.Second/time.Duration(rate), func(dueTime time.Duration) {
			if r.random.IntN(100) < debitPercent {
				r.timeTransfer(dueTime, nil, r.newPosting(0, bank, r.drawAmount()))
			} else {
				r.timeTransfer(dueTime, func(isCommitted bool) { require.True(r.t, isCommitted) }, r.newPosting(bank, 0, r.drawAmount()))
			}
		})
	}
}

// startBusyAccounts sends 3,000 transfers/s among 20 accounts.
func startBusyAccounts(r *run) {
	r.repeatAtInterval(time.Second/3000, func(dueTime time.Duration) { r.timeTransfer(dueTime, nil, r.drawPosting(20)) })
}
