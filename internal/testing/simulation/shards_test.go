package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// The race detector checks this test. The seeds of selectGatewayShardCount check the history.
func TestConcurrentShardsOfAGatewayHaveNoDataRace(t *testing.T) {
	t.Parallel()
	r, err := newRun(simworld.New(1), Scenario{
		Cluster:      ClusterOptions{NodeCount: 3, MemoryBytes: 2 << 20, GatewayShardCount: 3},
		GatewayCount: 1, AccountCount: 12, BurstSize: 40, Latency: 20 * time.Microsecond, PreserveOrder: true,
	}, nil)
	require.NoError(t, err)
	require.NoError(t, r.prepareTraffic())
	r.Gateways[0].Process.UsesGoroutines = true
	r.runLoad(2*time.Second, 2*time.Millisecond)
	for _, n := range r.Nodes[1:] {
		r.stopNode(n, true, 2*time.Second, func() {})
	}
	r.runLoad(4*time.Second, 10*time.Millisecond)
	r.World.RunFor(10 * time.Second)
	require.NoError(t, r.failure)
	require.NoError(t, r.Close())
}

// startShardedGateway returns an idle cluster whose gateway runs the calls of runOnShard on shards.
func startShardedGateway(t *testing.T) (*run, *Gateway) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 3}, 1)
	c.Gateways[0].Coordinators.SetShardCount(2)
	return c.run, c.Gateways[0]
}

// runOnShard calls check at the moment at which the gateway may answer call.
func runOnShard(t *testing.T, r *run, call core.Call, check func()) {
	g := r.Gateways[0]
	require.NoError(t, r.waitForCallback("call on a shard", func(done func(error)) {
		g.Coordinators.StartCall(call, g.Process.Now()+time.Second, func() {
			check()
			done(nil)
		})
	}))
}

func TestGatewayRemembersTheAnswersOfItsShards(t *testing.T) {
	r, g := startShardedGateway(t)
	transfer := ledger.NewTransferCall("app", newFinalTransfer("key", "payer", "payee", 5).(*kaldenv1.TransferRequest))
	var result *kaldenv1.TransferResult
	runOnShard(t, r, transfer, func() {
		result, _ = transfer.GetResult()
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
		copies := slices.DeleteFunc(g.Transactions.ListRecentOutcomes().Committed, func(row txn.Evidence) bool { return row.StartTimestamp != result.TransferId })
		require.Len(t, copies, 2, "one copy is the pending resolution of the evidence lock")
	})
	key := keyspace.AppendAccountKey(nil, "payee")
	require.False(t, g.Transactions.MayHaveRead(key, result.CommitTimestamp))
	runOnShard(t, r, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "payee"}), func() {
		require.True(t, g.Transactions.MayHaveRead(key, result.CommitTimestamp))
	})
}

func TestAdmissionLearnsOfCallsThatEndAtOnceOnAShard(t *testing.T) {
	r, g := startShardedGateway(t)
	for _, accountID := range []string{"", "payee"} {
		runOnShard(t, r, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: accountID}), func() {
			require.Equal(t, accountID == "", g.Coordinators.IsImmediateResult())
		})
	}
}

func TestShardsHandleEarlierEventsBeforeAnExclusionReturns(t *testing.T) {
	_, g := startShardedGateway(t)
	isHandled := false
	g.Coordinators.StartCall(ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{}), time.Hour, func() { isHandled = true })
	require.False(t, isHandled)
	g.Recovery.ExcludeStores([]protocol.StoreID{1})
	require.True(t, isHandled)
}

type loopCall struct{ target *ledger.Ledger }

func (*loopCall) RequiresLoop() {}

func (c *loopCall) Start(target *ledger.Ledger, _ time.Duration, _ func()) { c.target = target }

func TestNoShardStartsACallThatRequiresTheLoop(t *testing.T) {
	_, g := startShardedGateway(t)
	call := new(loopCall)
	g.Coordinators.StartCall(call, time.Hour, nil)
	require.Same(t, g.Ledger, call.target)
}
