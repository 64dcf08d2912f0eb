package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// One host of the oracle loses its disk and stays down, and another then loses power. Every transfer needs one of the two.
func TestSimulationEndsOnlyDocumentedWaits(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		// lossLead is the time from the loss of the disk to the power loss.
		lossLead                                   time.Duration
		delaysFrames, restartsHost, isWaitRequired bool
	}{
		"valid_fence":       {nodeCount: 6, lossLead: 3 * time.Second},
		"delayed_frames":    {nodeCount: 6, lossLead: 3 * time.Second, delaysFrames: true},
		"simultaneous_loss": {nodeCount: 6, isWaitRequired: true},
		"restarted_host":    {nodeCount: 6, lossLead: 3 * time.Second, restartsHost: true, isWaitRequired: true},
		"three_nodes":       {nodeCount: 3, lossLead: 3 * time.Second, isWaitRequired: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, err := newRun(simworld.New(1), Scenario{
				Cluster:      ClusterOptions{NodeCount: test.nodeCount, Placement: placement.Settings{HotVoterCount: 3}, MemoryBytes: 2 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 1}},
				GatewayCount: 1, AccountCount: 6, BurstSize: 2, Latency: 300 * time.Microsecond, PreserveOrder: true,
			}, nil)
			require.NoError(t, err)
			defer func() { require.NoError(t, r.Close()) }()
			require.NoError(t, r.prepareTraffic())
			require.NoError(t, r.waitForRepair())
			hosts := listHostsWithTailFirst(r)
			lost, rebooted, restarted := hosts[0], hosts[1], hosts[2]

			r.killNode(lost, true)
			r.injector.EraseDisk(lost.Name)
			r.runLoad(test.lossLead, 5*callInterval)
			if test.delaysFrames {
				duplicateFramesLate(r, rebooted)
			}
			r.killNode(rebooted, false)
			r.rebootNode(rebooted)
			if test.restartsHost {
				r.killNode(restarted, true)
				r.startNode(restarted)
			}
			r.startNode(rebooted)

			r.runLoad(recoveryDuration, 20*callInterval)
			r.traffic.RequireProgress()
			r.runLoad(progressDuration, callInterval)
			_, err = r.checkHistory()
			require.NoError(t, err)
			require.NoError(t, r.failure)
			require.True(t, rebooted.GetStore().IsTrusted())
			require.Equal(t, test.isWaitRequired, r.counts["reboot_trusted_by_simulation"] > 0)
		})
	}
}

// listHostsWithTailFirst returns the oracle's hosts, and first those that have a replica of the evidence tail.
func listHostsWithTailFirst(r *run) (hosts []*Node) {
	hasTail := map[*Node]bool{}
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		hasTail[n] = hasTail[n] || keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableEvidence
	})
	for _, member := range r.findOracleDescriptor().Replicas {
		if host := r.findMemberNode(member); hasTail[host] {
			hosts = slices.Insert(hosts, 0, host)
		} else {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// duplicateFramesLate runs for 100 ms, and delivers each frame that sender sends meanwhile again after 200 ms.
func duplicateFramesLate(r *run, sender *Node) {
	r.World.PreserveOrder = false
	r.World.Route = func(from, to string, frame []byte) []time.Duration {
		delays := r.routeFrame(from, to, frame)
		if from == sender.Address {
			delays = append(delays, 200*time.Millisecond)
		}
		return delays
	}
	r.runLoad(100*time.Millisecond, callInterval)
	r.World.Route = r.routeFrame
}
