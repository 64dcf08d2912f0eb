package contention

import (
	cryptorand "crypto/rand"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	// bank is the index of the account that may be negative.
	bank       = -1
	retryDelay = 100 * time.Millisecond
)

// cluster is a real or a simulated cluster, with an event loop that runs during waitUntil.
type cluster interface {
	workload.AsyncClient
	openAccounts(request *kaldenv1.BatchOpenAccountsRequest) error
	getTime() time.Duration
	// scheduleCallback may be called from any goroutine.
	scheduleCallback(delay time.Duration, callback func())
	waitUntil(condition func() bool)
}

// run is the execution of one scenario, on accounts of its own.
type run struct {
	cluster
	t      testing.TB
	random *rand.Rand
	prefix string
	// balances holds the sums of the committed postings, by account ID.
	balances               map[string]int64
	keyCount, pendingCount int
	startTime, endTime     time.Duration
	latencies              []time.Duration
	// failureCount counts the calls that ended without a final outcome.
	refusalCount, failureCount int
}

// report describes the timed transfers of a run.
type report struct {
	rate, refusalPercent float64
	p50, p99, maximum    time.Duration
	failureCount         int
}

func (r *run) getAccountID(index int) string { return fmt.Sprint(r.prefix, "-", index) }

func (r *run) newPosting(debitIndex, creditIndex int, amount int64) *kaldenv1.Posting {
	return &kaldenv1.Posting{DebitAccountId: r.getAccountID(debitIndex), CreditAccountId: r.getAccountID(creditIndex), Amount: amount, Currency: "EUR"}
}

// postTransfer repeats a transfer until its outcome is final, and then calls done, which may be nil.
func (r *run) postTransfer(done func(isCommitted bool), postings ...*kaldenv1.Posting) {
	r.keyCount++
	r.pendingCount++
	r.sendRequest(&kaldenv1.TransferRequest{RequestKey: fmt.Sprint(r.prefix, r.keyCount), Postings: postings}, done)
}

func (r *run) sendRequest(request *kaldenv1.TransferRequest, done func(isCommitted bool)) {
	repeatRequest := func() {
		r.failureCount++
		r.scheduleCallback(retryDelay, func() { r.sendRequest(request, done) })
	}
	err := r.PostOperationAsync(request, func(result *kaldenv1.TransferResult) {
		r.scheduleCallback(0, func() {
			isCommitted := result.GetOutcome() == kaldenv1.Outcome_COMMITTED
			if isCommitted {
				for _, posting := range request.Postings {
					r.balances[posting.DebitAccountId] -= posting.Amount
					r.balances[posting.CreditAccountId] += posting.Amount
				}
			} else if result.GetReason() != kaldenv1.Reason_INSUFFICIENT_FUNDS {
				require.Contains(r.t, []kaldenv1.Outcome{kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Outcome_UNKNOWN}, result.GetOutcome(), "result=%v", result)
				repeatRequest()
				return
			}
			if r.pendingCount--; done != nil {
				done(isCommitted)
			}
		})
	})
	if err != nil {
		require.Equal(r.t, codes.ResourceExhausted, status.Code(err), "error=%v", err)
		repeatRequest()
	}
}

// timeTransfer is postTransfer that records the time from dueTime to the outcome.
func (r *run) timeTransfer(dueTime time.Duration, done func(isCommitted bool), postings ...*kaldenv1.Posting) {
	r.postTransfer(func(isCommitted bool) {
		if r.latencies = append(r.latencies, r.getTime()-dueTime); !isCommitted {
			r.refusalCount++
		}
		if done != nil {
			done(isCommitted)
		}
	}, postings...)
}

// repeatAtInterval is an open loop: a late call of send still gets the time at which it was due.
func (r *run) repeatAtInterval(interval time.Duration, send func(dueTime time.Duration)) {
	dueTime := r.startTime
	r.pendingCount++
	var sendDue func()
	sendDue = func() {
		for ; dueTime <= r.getTime() && dueTime < r.endTime; dueTime += interval {
			send(dueTime)
		}
		if dueTime < r.endTime {
			r.scheduleCallback(max(0, dueTime-r.getTime()), sendDue)
		} else {
			r.pendingCount--
		}
	}
	sendDue()
}

// repeatInSequence is a closed loop: send calls next when it has finished.
func (r *run) repeatInSequence(send func(next func(bool))) {
	if r.getTime() < r.endTime {
		send(func(bool) { r.repeatInSequence(send) })
	}
}

func (r *run) waitForResults() { r.waitUntil(func() bool { return r.pendingCount == 0 }) }

func (r *run) fundAccounts(accountCount int, balance int64) {
	openings := &kaldenv1.BatchOpenAccountsRequest{}
	for index := bank; index < accountCount; index++ {
		openings.Accounts = append(openings.Accounts, &kaldenv1.OpenAccountRequest{Id: r.getAccountID(index), Currency: "EUR", AllowNegative: index == bank})
	}
	require.NoError(r.t, r.openAccounts(openings))
	for index := 0; index < accountCount && balance > 0; index++ {
		r.postTransfer(nil, r.newPosting(bank, index, balance))
	}
	r.waitForResults()
}

func (r *run) verifyBalances() {
	accountIDs := slices.Sorted(maps.Keys(r.balances))
	r.pendingCount++
	require.NoError(r.t, r.ReadBalancesAsync(&kaldenv1.ReadBalancesRequest{AccountIds: accountIDs}, func(response *kaldenv1.ReadBalancesResponse, err error) {
		r.scheduleCallback(0, func() {
			require.NoError(r.t, err)
			for index, accountID := range accountIDs {
				require.Equal(r.t, r.balances[accountID], response.Balances[index].Balance, accountID)
				require.True(r.t, r.balances[accountID] >= 0 || accountID == r.getAccountID(bank), accountID)
			}
			r.pendingCount--
		})
	}))
	r.waitForResults()
}

func runScenario(t testing.TB, target cluster, selected scenario, duration time.Duration) report {
	r := &run{cluster: target, t: t, random: rand.New(rand.NewPCG(*seed, 0)), prefix: "simulated", balances: map[string]int64{}}
	if _, isReal := target.(*realCluster); isReal {
		r.prefix = cryptorand.Text()[:9]
	}
	r.fundAccounts(selected.accountCount, selected.balance)
	r.startTime, r.endTime = r.getTime(), r.getTime()+duration
	selected.startTraffic(r)
	r.waitForResults()
	elapsedTime, count := r.getTime()-r.startTime, len(r.latencies)
	r.verifyBalances()
	slices.Sort(r.latencies)
	return report{
		rate: float64(count) / elapsedTime.Seconds(), refusalPercent: 100 * float64(r.refusalCount) / float64(count),
		p50: r.latencies[count/2], p99: r.latencies[count*99/100], maximum: r.latencies[count-1], failureCount: r.failureCount,
	}
}
