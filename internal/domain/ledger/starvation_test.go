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

// requireCommitBesideFastCalls runs slowCall through a gateway that often pauses, while four clients of another repeat newFastCall.
func (f *fixture) requireCommitBesideFastCalls(slowCall operationCall, newFastCall func(requestKey string) operationCall) {
	fast, slow, callCount := f.Gateways[0], f.Gateways[1], 0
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
	slow.Process.Post(func() {
		eventloop.Repeat(slow.Process, 100*time.Microsecond, func() { slow.Process.AddLoopTime(25 * time.Millisecond) })
	})
	f.World.RunFor(100 * time.Millisecond)
	require.Greater(f.t, callCount, 10)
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
