//go:build knownbugs

package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// countFailedUpdates starts 10 updates and 50 transfers a second on one account for 30 s, which is about the load of `kalden chaos`.
func (f *fixture) countFailedUpdates(roundTrip time.Duration) (failureCount int) {
	f.World.Route = func(string, string, []byte) []time.Duration { return []time.Duration{roundTrip / 2} }
	for index := range 1500 {
		gateway := f.Gateways[index%2]
		startCall := func(call operationCall, done func(*kaldenv1.TransferResult, error)) {
			gateway.Process.Post(func() { ledger.Run(gateway.Ledger, call, gateway.Process.Now()+5*time.Second, done) })
		}
		startCall(ledger.NewTransferCall(caller, &kaldenv1.TransferRequest{
			RequestKey: fmt.Sprint("transfer-", index), Postings: []*kaldenv1.Posting{{DebitAccountId: "bank", CreditAccountId: "alice", Amount: 1, Currency: "EUR"}},
		}), func(*kaldenv1.TransferResult, error) {})
		if index%5 == 0 {
			request := &kaldenv1.UpdateAccountRequest{RequestKey: fmt.Sprint("update-", index), Id: "alice", OverdraftLimit: new(int64(index + 1))}
			startCall(ledger.NewUpdateAccountCall(caller, request), func(result *kaldenv1.TransferResult, err error) {
				if err != nil || result.Outcome != kaldenv1.Outcome_COMMITTED {
					failureCount++
				}
			})
		}
		f.World.RunFor(20 * time.Millisecond)
	}
	f.World.RunFor(6 * time.Second)
	return failureCount
}

func TestKnownBugFrequentUpdatesOfABusyAccountTimeOut(t *testing.T) {
	knownbug.ExpectFailure(t, "each update of a busy account takes several round trips, one at a time", `updates time out between sites`, func(t *testing.T) {
		require.Zero(t, newFixture(t).countFailedUpdates(2*time.Millisecond), "updates fail on a fast network")
		require.Zero(t, newFixture(t).countFailedUpdates(20*time.Millisecond), "updates time out between sites")
	})
}
