package simulation

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/testing/simworld"
)

var outageSeedCount = flag.Uint64("outage-seeds", 4, "number of seeds of each test of six voters")

func runOutageSeeds(t *testing.T, runSeed func(t *testing.T, seed uint64)) {
	runParallelSeeds(t, *outageSeedCount, runSeed)
}

func runParallelSeeds(t *testing.T, seedCount uint64, runSeed func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

func newSixVoterScenario(seed uint64) Scenario {
	return Scenario{
		Cluster:      ClusterOptions{NodeCount: 6 + 3*int(seed%2), MemoryBytes: 2 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2}},
		GatewayCount: 1, AccountCount: 12, BurstSize: 8, Latency: 300 * time.Microsecond, PreserveOrder: true,
	}
}

// Every call must succeed from recoveryDuration after the fault on, while the dead nodes are still down.
func TestSixVotersResumeWithoutDeadNodes(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(r *run, voters []string){
		"two_deaths":         func(r *run, voters []string) { r.injector.KillProcesses(stageTimeout, voters[:2]...) },
		"power_cut_one_dead": func(r *run, voters []string) { r.injector.CutAllPower(stageTimeout, voters[0]) },
		"power_cut_two_dead": func(r *run, voters []string) {
			r.injector.CutAllPower(stageTimeout, voters[:2]...)
			r.runLoad(time.Second, 20*callInterval)
			faultTarget{r}.TrustDisks()
		},
		"reboot_beside_dead_rack": func(r *run, voters []string) {
			isOutside := func(name string) bool { return r.findNode(name).Rack != r.findNode(voters[0]).Rack }
			r.injector.KillProcesses(stageTimeout, slices.DeleteFunc(faultTarget{r}.ListNodes(), isOutside)...)
			r.runLoad(r.World.DrawDuration(0, 3*time.Second), 5*callInterval)
			r.injector.RebootNodes(0, voters[slices.IndexFunc(voters, isOutside)])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOutageSeeds(t, func(t *testing.T, seed uint64) {
				r := startTestRun(t, simworld.New(seed), newSixVoterScenario(seed))
				require.NoError(t, errors.Join(r.prepareTraffic(), r.waitForRepair()))
				r.injector.BeginFaults(stageTimeout)
				r.runLoad(time.Second, callInterval)
				injectFault(r, r.shuffleVoters(keyspace.TableAccount))
				r.runLoad(recoveryDuration, 20*callInterval)
				r.traffic.RequireProgress()
				r.runLoad(progressDuration, callInterval)
				_, err := r.checkHistory()
				require.NoError(t, errors.Join(err, r.failure))
				require.Zero(t, r.counts["reboot_trusted_by_simulation"])
				r.injector.EndFaults()
				require.NoError(t, errors.Join(r.waitForRepair(), r.failure))
			})
		})
	}
}

// Only about a third of the seeds lose a transfer under the mutation majority_of_answers_suffices, so this test has more.
func TestSixVotersLoseNothingWithRackOnImages(t *testing.T) {
	runParallelSeeds(t, 4**outageSeedCount, func(t *testing.T, seed uint64) {
		scenario := newSixVoterScenario(seed)
		scenario.Faults, scenario.FaultInterval, scenario.FaultDuration = []string{"rack_on_images"}, 2*time.Second, 8*time.Second
		r := startTestRun(t, simworld.New(seed), scenario)
		_, err := r.runStages()
		require.NoError(t, errors.Join(r.failure, err))
		require.GreaterOrEqual(t, r.counts["step_restore_machine"], 2)
	})
}

// These are ordinary seeds, but each has six voters, or grows to them, and all faults of several servers.
func TestSixVotersLoseNothingInRandomOutages(t *testing.T) {
	runOutageSeeds(t, func(t *testing.T, seed uint64) {
		world := simworld.New(seed)
		scenario := drawScenario(world.GetRandom())
		scenario.Cluster.NodeCount, scenario.Cluster.Placement.HotVoterCount = max(scenario.Cluster.NodeCount, quorum.MaxVoterCount), quorum.MaxVoterCount
		scenario.Faults = append(scenario.Faults, "two_node_kill", "reboot_beside_dead_rack", "power_cut_one_dead", "power_cut_two_dead", "rack_on_images")
		r := startTestRun(t, world, scenario)
		_, err := r.runStages()
		require.NoError(t, errors.Join(r.failure, err), "scenario=%+v", scenario)
	})
}

// shuffleVoters returns the nodes of one range of table in random order.
func (r *run) shuffleVoters(table keyspace.Table) (names []string) {
	for _, descriptor := range r.listNewestDescriptors() {
		for _, member := range descriptor.Replicas {
			if descriptor.ContainsKey(table.GetStartKey()) {
				names = append(names, r.findMemberNode(member).Name)
			}
		}
	}
	r.random.Shuffle(len(names), func(first, second int) { names[first], names[second] = names[second], names[first] })
	return names
}
