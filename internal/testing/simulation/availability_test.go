package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/checker"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// addCuts applies added to each direction of each link for which isCut returns true.
func (r *run) addCuts(added cut, isCut func(from, to *simworld.Process) bool) {
	faultTarget{r}.CutLinks(added.endTime-r.World.Now(), added.holdsFrames, func(from, to string) bool { return isCut(r.findProcess(from), r.findProcess(to)) })
}

// TestLastingFaultOfOneNodeCostsOneStall fails the leader of each role for good. All times are
// simulated. Every call must succeed, and latency must return to normal while the fault lasts.
func TestLastingFaultOfOneNodeCostsOneStall(t *testing.T) {
	const maxStall, maxLaterLatency, loadDuration = 1500 * time.Millisecond, 50 * time.Millisecond, 3 * time.Second
	cutLinks := func(isCut func(r *run, target *Node, from, to *simworld.Process) bool) func(*run, *Node) {
		return func(r *run, target *Node) {
			r.addCuts(cut{endTime: math.MaxInt64}, func(from, to *simworld.Process) bool { return isCut(r, target, from, to) })
		}
	}
	for name, inject := range map[string]func(*run, *Node){
		"kill":      func(r *run, target *Node) { r.reportFailure(target.killProcess(true)) },
		"pause":     func(_ *run, target *Node) { target.Process.SetPaused(true) },
		"hung_disk": func(_ *run, target *Node) { target.Process.DrawJobDelay = func() time.Duration { return time.Hour } },
		"no_input":  cutLinks(func(_ *run, target *Node, _, to *simworld.Process) bool { return to == target.Process }),
		"no_output": cutLinks(func(_ *run, target *Node, from, _ *simworld.Process) bool { return from == target.Process }),
		"only_gateways_connected": cutLinks(func(r *run, target *Node, from, to *simworld.Process) bool {
			return from == target.Process && to != r.Gateways[0].Process
		}),
	} {
		for _, table := range []keyspace.Table{keyspace.TablePlacement, keyspace.TableOracle, keyspace.TableEvidence} {
			t.Run(fmt.Sprintf("%s/table=%d", name, table), func(t *testing.T) {
				t.Parallel()
				r, err := newRun(simworld.New(uint64(table)), Scenario{
					Cluster:      ClusterOptions{NodeCount: 3, MemoryBytes: 4 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2}},
					GatewayCount: 1, AccountCount: 12, BurstSize: 2, Latency: 300 * time.Microsecond, PreserveOrder: true,
				}, nil)
				require.NoError(t, err)
				require.NoError(t, r.prepareTraffic())
				var target *Node
				r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
					if status.IsLeader && keyspace.GetTable(status.Descriptor.StartKey) == table {
						target = n
					}
				})
				r.network.isHealed = false
				r.traffic.RequireProgress()
				faultTime := r.World.Now()
				inject(r, target)
				r.runLoad(loadDuration, 2*callInterval)

				history, err := r.checkHistory()
				require.NoError(t, err)
				require.NoError(t, r.failure)
				for call := range history.KeyCalls.IterateRows() {
					if call.Method == checker.MethodPost {
						require.Less(t, call.End, max(faultTime+maxStall, call.Start+maxLaterLatency), "fault at %s, call %+v", faultTime, call)
					}
				}
				require.NoError(t, r.Close())
			})
		}
	}
}
