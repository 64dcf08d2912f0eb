//go:build long

package simbench

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/workload"
)

// impairGateway impairs both directions of the links of the first gateway, by the index of the node.
func impairGateway(getImpairment func(b *Bench, nodeIndex int) Impairment) func(*Bench) {
	return func(b *Bench) {
		gateway := b.Gateways[0].Process.GetName()
		b.ImpairLinks(func(from, to string) Impairment {
			index := slices.IndexFunc(b.Nodes, func(n *simulation.Node) bool { return n.Address == from || n.Address == to })
			if index < 0 || from != gateway && to != gateway {
				return Impairment{}
			}
			return getImpairment(b, index)
		})
	}
}

func impairAllGatewayLinks(impairment Impairment) func(*Bench) {
	return impairGateway(func(*Bench, int) Impairment { return impairment })
}

func TestDegradedGatewayLosesItsClients(t *testing.T) {
	t.Parallel()
	normalWithPauses := measureWithPauses(t, startStableBench(t, 9))
	for name, test := range map[string]struct {
		inject         func(*Bench)
		expectedCauses []health.Cause
		// mayMoveLeaders is set if the fault begins like one of single links.
		mayMoveLeaders bool
	}{
		"delay":      {inject: impairAllGatewayLinks(Impairment{Delay: 12 * time.Millisecond}), expectedCauses: []health.Cause{health.CauseDelay}},
		"loss":       {inject: impairAllGatewayLinks(Impairment{LossRate: 0.02}), expectedCauses: []health.Cause{health.CauseLoss}},
		"heavy_loss": {inject: impairAllGatewayLinks(Impairment{LossRate: 0.3}), expectedCauses: health.GatewayCauses, mayMoveLeaders: true},
		"cpu_steal":  {inject: func(b *Bench) { stealProcessCPU(b, b.Gateways[0].Process) }, expectedCauses: []health.Cause{health.CauseCPU}},
		"isolated":   {inject: impairAllGatewayLinks(Impairment{IsCut: true}), expectedCauses: []health.Cause{health.CauseCut}},
		"reaches_one_node": {
			inject:         impairGateway(func(_ *Bench, index int) Impairment { return Impairment{IsCut: index != 0} }),
			expectedCauses: []health.Cause{health.CauseCut},
		},
		"cut_from_each_rack_in_turn": {
			inject: impairGateway(func(b *Bench, index int) Impairment {
				return Impairment{IsCut: int(b.World.Now()/time.Second)%3 == index%3}
			}),
			expectedCauses: []health.Cause{health.CauseCut}, mayMoveLeaders: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bench := startStableBench(t, 9)
			normal := measureWithoutPauses(t, bench, 500*time.Millisecond)
			test.inject(bench)
			// The simulated client repeats no call, so those that reach the gateway before it is unready may fail.
			_, err := bench.RunLoad(workload.Load{Rate: *faultRate, Duration: recoveryTime})
			require.NoError(t, err)
			degraded := measureWithoutPauses(t, bench, recoveryTime/2)
			assert.LessOrEqual(t, degraded.P50, maxLatencyFactor*normal.P50)
			assert.LessOrEqual(t, degraded.P99, maxLatencyFactor*normal.P99)
			// It outlasts the hold time without clients.
			runLoad(t, bench, workload.Load{Rate: 200, Duration: 6 * time.Second})
			assert.Error(t, bench.Gateways[0].CheckReadiness())
			assert.Contains(t, test.expectedCauses, bench.Gateways[0].Health.GetCause())
			for _, gateway := range bench.Gateways[1:] {
				assert.NoError(t, gateway.CheckReadiness())
			}
			for _, node := range bench.Nodes {
				assert.False(t, node.GetHealth().IsDegraded(), node.Name)
				assert.True(t, test.mayMoveLeaders || node.GetHealth() == health.Status{}, node.Name)
			}
			assertLatencyWithinLimit(t, normalWithPauses, measureWithPauses(t, bench), "with pauses")
		})
	}
}

// While one gateway is degraded, a node probes any other that is silent.
func TestOneLateProbeLeavesNoGatewayLinkDegraded(t *testing.T) {
	t.Parallel()
	bench := startStableBench(t, 3)
	stallTime := bench.World.Now() + 2*time.Second
	bench.ImpairLinks(func(from, to string) Impairment {
		switch now := bench.World.Now(); {
		case from == bench.Gateways[0].Process.GetName():
			return Impairment{Delay: 25 * time.Millisecond}
		case from == bench.Gateways[1].Process.GetName() && to == bench.Nodes[0].Address && now >= stallTime && now < stallTime+retransmissionTimeout:
			return Impairment{Delay: retransmissionTimeout}
		}
		return Impairment{}
	})
	runLoad(t, bench, workload.Load{Rate: 200, Duration: 5 * time.Second})
	require.Error(t, bench.Gateways[0].CheckReadiness())
	for _, node := range bench.Nodes {
		assert.Zero(t, node.GetHealth(), node.Name)
		assert.Empty(t, node.ListDegradedLinks(), node.Name)
	}
}

func TestDegradedGatewayIsReadyOnceRepairedOrAlone(t *testing.T) {
	t.Parallel()
	bench := startStableBench(t, 3)
	load, gateway := workload.Load{Rate: 200, Duration: 7 * time.Second}, bench.Gateways[0]
	for _, delay := range []time.Duration{12 * time.Millisecond, 0, 12 * time.Millisecond} {
		impairAllGatewayLinks(Impairment{Delay: delay})(bench)
		runLoad(t, bench, load)
		require.Equal(t, delay == 0, gateway.CheckReadiness() == nil)
	}
	for _, other := range bench.Gateways[1:] {
		other.Process.Kill(true)
	}
	bench.World.RunFor(time.Second)
	require.NoError(t, gateway.CheckReadiness())
}

func TestSlowGatewayStaysReadyWhileOthersAreSaturated(t *testing.T) {
	t.Parallel()
	bench := startStableBench(t, 3)
	impairAllGatewayLinks(Impairment{Delay: 60 * time.Millisecond})(bench)
	for _, other := range bench.Gateways[1:] {
		stealProcessCPU(bench, other.Process)
	}
	runLoad(t, bench, workload.Load{Rate: 200, Duration: 3 * time.Second})
	require.Equal(t, health.CauseDelay, bench.Gateways[0].Health.GetStatus().Cause)
	require.NoError(t, bench.Gateways[0].CheckReadiness())
}

func TestFaultyLinkBetweenNodesIsNamedAndMovesNoLeader(t *testing.T) {
	t.Parallel()
	for cause, impairment := range map[health.Cause]Impairment{
		health.CauseDelay: {Delay: 25 * time.Millisecond}, health.CauseLoss: {LossRate: 0.05}, health.CauseCut: {IsCut: true},
	} {
		t.Run(string(cause), func(t *testing.T) {
			t.Parallel()
			bench := startStableBench(t, 3)
			source := bench.findLeader(keyspace.TableEvidence)
			destination := bench.Nodes[(slices.Index(bench.Nodes, source)+1)%len(bench.Nodes)]
			bench.impairLink(source.Address, destination.Address, impairment)
			runLoad(t, bench, workload.Load{Rate: *faultRate, Duration: 3 * time.Second})
			expected := map[*simulation.Node]map[string]health.Cause{source: {destination.Address: cause}, destination: {source.Address: cause}}
			for _, node := range bench.Nodes {
				assert.Equal(t, expected[node], node.ListDegradedLinks(), node.Name)
				assert.Zero(t, node.GetHealth(), node.Name)
			}
		})
	}
}

func TestLeaderLeavesCutLinkAfterAnEarlierCutOfAnother(t *testing.T) {
	t.Parallel()
	bench := startStableBench(t, 3)
	leader, startTime := bench.findLeader(keyspace.TableEvidence), bench.World.Now()
	leaderIndex := slices.Index(bench.Nodes, leader)
	impairGateway(func(b *Bench, index int) Impairment {
		elapsed := b.World.Now() - startTime
		return Impairment{IsCut: index == (leaderIndex+1)%3 && elapsed > time.Second && elapsed < 1600*time.Millisecond || index == leaderIndex && elapsed > 4*time.Second}
	})(bench)
	_, err := bench.RunLoad(workload.Load{Rate: 200, Duration: 5500 * time.Millisecond})
	require.NoError(t, err)
	require.Equal(t, health.CauseCut, bench.Gateways[0].Health.GetCause())
	require.Equal(t, health.CauseUnreachable, leader.GetHealth().Cause)
}
