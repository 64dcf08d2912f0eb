package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// Two voters of a range have fenced each other, and are then connected only to each other and to the gateway.
func TestGatewayRelaysTheReleaseOfAFence(t *testing.T) {
	r, err := newRun(simworld.New(1), Scenario{
		Cluster: ClusterOptions{NodeCount: 6, Placement: placement.Settings{HotVoterCount: 3}, MemoryBytes: 2 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 1}},
		Latency: 300 * time.Microsecond, PreserveOrder: true,
	}, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, r.Close()) }()
	r.AddGateway()
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	opened := callGateway[*kaldenv1.Account](t, r, buildFixtureOpening(0))
	require.NoError(t, r.waitForRepair())
	var pair []string
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableAccount && len(pair) < 2 {
			pair = append(pair, n.Name)
		}
	})
	r.network.isHealed = false
	faultTarget{r}.CutLinks(20*time.Second, false, func(from, to string) bool { return slices.Contains(pair, from) && slices.Contains(pair, to) })
	r.World.RunFor(10 * time.Second) // An idle peer is down after 6 s.
	faultTarget{r}.CutLinks(time.Minute, false, func(from, to string) bool {
		return r.findNode(from) != nil && r.findNode(to) != nil && slices.Contains(pair, from) != slices.Contains(pair, to)
	})
	r.World.RunFor(12 * time.Second)
	startTime := r.World.Now()
	callGateway[*kaldenv1.Account](t, r, &kaldenv1.GetAccountRequest{Id: opened.Id})
	require.Less(t, r.World.Now()-startTime, time.Second)
}
