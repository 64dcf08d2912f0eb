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

// startSparseCluster returns a cluster in which most nodes share no range with the oracle's hosts.
func startSparseCluster(t *testing.T) *run {
	r, err := newRun(simworld.New(1), Scenario{
		Cluster:      ClusterOptions{NodeCount: 24, Placement: placement.Settings{HotVoterCount: 3}, MemoryBytes: 1 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 1}},
		GatewayCount: 1, AccountCount: 12, BurstSize: 2, Latency: 300 * time.Microsecond, PreserveOrder: true,
	}, nil)
	require.NoError(t, err)
	closeAfterTest(t, r)
	require.NoError(t, r.prepareTraffic())
	r.network.isHealed = false
	return r
}

func (r *run) listHosts(table keyspace.Table) (hosts []*Node) {
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if keyspace.GetTable(status.Descriptor.StartKey) == table {
			hosts = append(hosts, n)
		}
	})
	return hosts
}

// listHostsOutsideOracle returns the hosts of table, beginning with one that does not host the oracle.
func listHostsOutsideOracle(t *testing.T, r *run, table keyspace.Table) []*Node {
	hosts, oracleHosts := r.listHosts(table), r.listHosts(keyspace.TableOracle)
	index := slices.IndexFunc(hosts, func(n *Node) bool { return !slices.Contains(oracleHosts, n) })
	require.GreaterOrEqual(t, index, 0)
	return slices.Concat(hosts[index:], hosts[:index])
}

func (r *run) listPeerAddresses(target *Node) (addresses []string) {
	target.opened.Store.VisitRanges(func(status protocol.RangeStatus) {
		for _, member := range status.Descriptor.Replicas {
			addresses = append(addresses, member.Address)
		}
	})
	return addresses
}

func requireProgressAndValidHistory(t *testing.T, r *run) {
	r.runLoad(recoveryDuration, 20*callInterval)
	r.traffic.RequireProgress()
	r.runLoad(progressDuration, callInterval)
	_, err := r.checkHistory()
	require.NoError(t, err)
	require.NoError(t, r.failure)
}

// An old disk returns while the only peer that it reaches has missed the same writes.
func TestOldDiskDoesNotVoteWithLaggingReplica(t *testing.T) {
	const lagDuration, partitionDuration = 3 * time.Second, 4 * time.Second
	for name, reachesOtherNodes := range map[string]bool{"pair_is_isolated": false, "only_peers_are_unreachable": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startSparseCluster(t)
			hosts := listHostsOutsideOracle(t, r, keyspace.TableAccount)
			restored, lagging := hosts[0], hosts[1]
			oldFiles, peerAddresses := restored.disk.cloneSynced(), r.listPeerAddresses(restored)
			r.addCuts(cut{endTime: r.World.Now() + lagDuration}, func(from, to *simworld.Process) bool {
				return from == lagging.Process || to == lagging.Process
			})
			r.runLoad(lagDuration, callInterval)

			r.lostStores = append(r.lostStores, restored.Store)
			r.stopNode(restored, true, 0, func() { restored.disk.files = oldFiles })
			isInPair := func(process *simworld.Process) bool { return process == restored.Process || process == lagging.Process }
			isUnreachable := func(process *simworld.Process) bool {
				return !isInPair(process) && (!reachesOtherNodes || slices.Contains(peerAddresses, process.GetName()))
			}
			r.addCuts(cut{endTime: r.World.Now() + partitionDuration}, func(from, to *simworld.Process) bool {
				return isInPair(from) && isUnreachable(to) || isUnreachable(from) && isInPair(to)
			})
			r.runLoad(partitionDuration, 20*callInterval)

			requireProgressAndValidHistory(t, r)
			require.Equal(t, 1, r.counts["store_retired"])
		})
	}
}

// The restarted node is needed for the majority of the account range, and one of its peers stays dead.
func TestRestartWithDeadPeerNeedsNoOperator(t *testing.T) {
	for _, name := range []string{"one_node", "whole_cluster", "placement_is_down"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startSparseCluster(t)
			hosts := listHostsOutsideOracle(t, r, keyspace.TableAccount)
			restarted, dead := hosts[:1], hosts[1:2:2]
			switch name {
			case "whole_cluster":
				restarted = r.Nodes
			case "placement_is_down":
				for _, n := range r.listHosts(keyspace.TablePlacement) {
					if n.opened.Store.GetReplicaCount() == 1 {
						dead = append(dead, n)
					}
				}
				require.GreaterOrEqual(t, len(dead), 4, "three of the five hosts of placement must hold no other range")
			}
			r.runLoad(time.Second, callInterval)
			for _, n := range dead {
				require.NoError(t, n.killProcess(true))
			}
			for _, n := range restarted {
				if !slices.Contains(dead, n) {
					r.stopNode(n, true, 0, nil)
				}
			}
			requireProgressAndValidHistory(t, r)
		})
	}
}
