package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// runUntilDue advances the world to 1 ms after the deadline of a hold with a timeout of one second.
func (f *fixture) runUntilDue(holdID uint64) {
	f.World.RunFor(time.Duration(holdID-f.getAlice(0).Timestamp) + time.Second + time.Millisecond)
}

func TestStandbyExpiresHoldsThatTheSealerCannot(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 100)
	activeIndex := slices.IndexFunc(f.Gateways, func(gateway *testcluster.Gateway) bool { return gateway.Sealer.IsActive() })
	active, standby := f.Gateways[activeIndex], f.Gateways[1-activeIndex]
	standby.Process.Post(func() {
		eventloop.Spawn(standby.Process, func(task *eventloop.Task) {
			_, err := standby.Sealer.RevokeKey(task, evidence.RevokeKey(f.RootKey, active.RecordSigner.GetCertificate()), "admin", standby.Process.Now()+time.Second)
			require.NoError(t, err)
		})
	})
	require.True(t, f.World.RunUntil(3*time.Second, func() bool { return !active.Sealer.IsReady() }))
	f.Gateways = []*testcluster.Gateway{standby}
	for _, timeoutSeconds := range []uint32{1, 45} {
		holdID := f.createHold(committed, "bob", 100, timeoutSeconds).TransferId
		f.World.RunFor(time.Duration(timeoutSeconds+5) * time.Second)
		f.requireHold(holdID, kaldenv1.Hold_EXPIRED, 0)
		f.requireFunds(0, 100, 0, 100)
	}
	require.True(t, active.Sealer.IsActive())
}

func TestRefusedVoidsDoNotDelayTheExpiry(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 100)
	holdID := f.createHold(committed, "bob", 100, 1).TransferId
	f.runUntilDue(holdID)
	f.World.RunFor(150 * time.Millisecond)
	gateway, voidCount := f.Gateways[0], 0
	var repeatVoid func()
	repeatVoid = func() {
		voidCount++
		call := ledger.NewVoidHoldCall(caller, &kaldenv1.VoidHoldRequest{RequestKey: fmt.Sprintf("void-%d", voidCount), HoldId: holdID})
		ledger.Run(gateway.Ledger, call, gateway.Process.Now()+testcluster.CallTimeout, func(result *kaldenv1.TransferResult, _ error) {
			require.Equal(t, kaldenv1.Reason_HOLD_EXPIRED, result.Reason)
			repeatVoid()
		})
	}
	f.requireHold(holdID, kaldenv1.Hold_PENDING, 0)
	for range 4 {
		gateway.Process.Post(repeatVoid)
	}
	f.World.RunFor(time.Second)
	f.requireFunds(0, 100, 0, 100)
}

func TestCallThatStartsJustAfterTheDeadlineIsRefused(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 100)
	capturedID := f.createHold(committed, "bob", 1, 1).TransferId
	f.runUntilDue(capturedID)
	f.captureHold(kaldenv1.Reason_HOLD_EXPIRED, capturedID, nil, nil)
	voidedID := f.createHold(committed, "bob", 1, 1).TransferId
	f.runUntilDue(voidedID)
	f.voidHold(kaldenv1.Reason_HOLD_EXPIRED, voidedID)
}

const backlogHoldCount = 12_000

// runBacklog ends 4 s after the deadlines of a backlog, beside callerCount callers that create further holds. At this latency,
// the usual number of expiries in flight does not release all of it. peakExpiryCount is the most that one gateway had in flight.
func runBacklog(t *testing.T, callerCount int) (f *fixture, peakExpiryCount int) {
	f = newFixture(t)
	f.commitTransfer("bank", "alice", backlogHoldCount)
	for index := range backlogHoldCount {
		holdResult := testcluster.StartCall(f.pickGateway(), ledger.NewCreateHoldCall(caller, &kaldenv1.CreateHoldRequest{
			RequestKey: f.newRequestKey(), DebitAccountId: "alice", CreditAccountId: "bob", Amount: 1, Currency: "EUR", TimeoutSeconds: 2,
		}))
		if f.World.RunFor(time.Second / backlogHoldCount); index == backlogHoldCount-1 {
			_, err := holdResult.WaitForResult()
			require.NoError(t, err)
		}
	}
	f.World.RunFor(100 * time.Millisecond)
	f.requireFunds(0, backlogHoldCount, backlogHoldCount, 0)
	f.World.Route = func(string, string, []byte) []time.Duration { return []time.Duration{40 * time.Millisecond} }
	var createHold func(gateway *testcluster.Gateway)
	createHold = func(gateway *testcluster.Gateway) {
		call := ledger.NewCreateHoldCall(caller, &kaldenv1.CreateHoldRequest{
			RequestKey: f.newRequestKey(), DebitAccountId: "bank", CreditAccountId: "bob", Amount: 1, Currency: "EUR", TimeoutSeconds: 600,
		})
		ledger.Run(gateway.Ledger, call, gateway.Process.Now()+testcluster.CallTimeout, func(*kaldenv1.TransferResult, error) {
			gateway.Process.Post(func() { createHold(gateway) })
		})
	}
	for index := range callerCount {
		gateway := f.Gateways[index%len(f.Gateways)]
		gateway.Process.Post(func() { createHold(gateway) })
	}
	f.World.RunUntil(5900*time.Millisecond, func() bool {
		for _, gateway := range f.Gateways {
			peakExpiryCount = max(peakExpiryCount, gateway.Ledger.GetRunningExpiryCount())
		}
		return false
	})
	return f, peakExpiryCount
}

func TestExpiriesKeepUpWithHoldsOnASlowCluster(t *testing.T) {
	t.Parallel()
	f, _ := runBacklog(t, 600)
	f.requireFunds(0, backlogHoldCount, 0, backlogHoldCount)
}

// More expiries in flight would take the capacity of transfers.
func TestBacklogAloneRaisesNoLimitOfExpiries(t *testing.T) {
	t.Parallel()
	_, peakExpiryCount := runBacklog(t, 0)
	require.Equal(t, 1024, peakExpiryCount)
}
