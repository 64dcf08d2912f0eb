package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

type operationCall = ledger.Call[*kaldenv1.TransferResult]

// startFastCalls makes four clients of the first gateway repeat newFastCall. The result points to the number of started calls.
func (f *fixture) startFastCalls(newFastCall func(requestKey string) operationCall) *int {
	fast, callCount := f.Gateways[0], 0
	var repeatCall func()
	repeatCall = func() {
		callCount++
		ledger.Run(fast.Ledger, newFastCall(fmt.Sprint("fast-", callCount)), fast.Process.Now()+5*time.Second, func(result *kaldenv1.TransferResult, err error) {
			require.NoError(f.t, err)
			if require.True(f.t, result.IsFinal, "%v", result); result.Outcome == kaldenv1.Outcome_COMMITTED {
				repeatCall()
			}
		})
	}
	for range 4 {
		fast.Process.Post(repeatCall)
	}
	return &callCount
}

// requireCommitBesideFastCalls runs slowCall through a gateway that often pauses, while four clients of another repeat newFastCall.
func (f *fixture) requireCommitBesideFastCalls(slowCall operationCall, newFastCall func(requestKey string) operationCall) {
	slow, callCount := f.Gateways[1], f.startFastCalls(newFastCall)
	slow.Process.Post(func() {
		eventloop.Repeat(slow.Process, 100*time.Microsecond, func() { slow.Process.AddLoopTime(25 * time.Millisecond) })
	})
	f.World.RunFor(100 * time.Millisecond)
	require.Greater(f.t, *callCount, 10)
	startTime := f.World.Now()
	result, err := testcluster.RunCall(slow, slowCall)
	require.NoError(f.t, err)
	require.Equal(f.t, kaldenv1.Outcome_COMMITTED, result.Outcome, "%v", result)
	require.Less(f.t, f.World.Now()-startTime, 2*time.Second)
}

func TestPartialCapturesStarveNoOtherChangeOfTheirHold(t *testing.T) {
	for name, newSlowCall := range map[string]func(holdID uint64) operationCall{
		"void": func(holdID uint64) operationCall {
			return ledger.NewVoidHoldCall(caller, &kaldenv1.VoidHoldRequest{RequestKey: "slow", HoldId: holdID})
		},
		"update": func(holdID uint64) operationCall {
			return ledger.NewUpdateHoldCall(caller, &kaldenv1.UpdateHoldRequest{RequestKey: "slow", HoldId: holdID, Amount: 1e5})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.commitTransfer("bank", "alice", 1e6)
			holdID := f.createHold(committed, "bob", 1e6, 3600).TransferId
			f.requireCommitBesideFastCalls(newSlowCall(holdID), func(requestKey string) operationCall {
				return ledger.NewCaptureHoldCall(caller, &kaldenv1.CaptureHoldRequest{RequestKey: requestKey, HoldId: holdID, Amount: new(int64(1)), FinalCapture: new(false)})
			})
		})
	}
}

func TestPartialReversalsStarveNoOtherReversal(t *testing.T) {
	f := newFixture(t)
	transferID := f.commitTransfer("bank", "alice", 1e6).TransferId
	f.requireCommitBesideFastCalls(ledger.NewReverseTransferCall(caller, &kaldenv1.ReverseTransferRequest{RequestKey: "slow", TransferId: transferID, AllRemaining: true}),
		func(requestKey string) operationCall {
			return ledger.NewReverseTransferCall(caller, &kaldenv1.ReverseTransferRequest{RequestKey: requestKey, TransferId: transferID, Amounts: []int64{1}})
		})
}

// runDelayedReversal competes with fast reversals of a transfer that has 300. Its draft has about 20 sequential reads, each delayed by requestDelay.
func (f *fixture) runDelayedReversal(requestDelay time.Duration) (result *kaldenv1.TransferResult, fastCallCount *int) {
	transferID := f.commitTransfer("bank", "alice", 1e6).TransferId
	newReversal := func(requestKey string) operationCall {
		return ledger.NewReverseTransferCall(caller, &kaldenv1.ReverseTransferRequest{RequestKey: requestKey, TransferId: transferID, Amounts: []int64{1}})
	}
	slow, callCount := f.Gateways[1], f.startFastCalls(newReversal)
	require.True(f.t, f.World.RunUntil(time.Minute, func() bool { return *callCount > 300 }))
	route := f.World.Route
	f.World.Route = func(from, to string, frame []byte) []time.Duration {
		if from == slow.Process.GetName() {
			return []time.Duration{requestDelay}
		}
		return route(from, to, frame)
	}
	result, err := testcluster.RunCall(slow, newReversal("slow"))
	require.NoError(f.t, err)
	return result, callCount
}

func TestReversalKeepsItsClaimDuringALongDraft(t *testing.T) {
	f := newFixture(t)
	result, callCount := f.runDelayedReversal(60 * time.Millisecond)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, "%v", result)

	finalCount := *callCount
	require.True(t, f.World.RunUntil(500*time.Millisecond, func() bool { return *callCount > finalCount+10 }), "the claim has outlasted its call")
}
