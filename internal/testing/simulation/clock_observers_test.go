package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/oracle"
)

func (f *clockFixture) killAllProcesses() {
	f.killNodes(f.Nodes...)
	for _, g := range f.Gateways {
		g.Process.Kill(true)
	}
}

// startGateways gives each gateway its clock offset.
func (f *clockFixture) startGateways(offsets ...time.Duration) {
	for index, offset := range offsets {
		f.startGateway(f.Gateways[index])
		f.Gateways[index].Process.ClockOffset = offset
	}
}

func (f *clockFixture) listVoters() []*Node {
	voters := f.readClock().Voters
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(n *Node) bool {
		return !slices.ContainsFunc(voters, func(voter oracle.VoterClock) bool { return voter.Address == n.Address })
	})
}

func TestClocksThatAllStartWrongMisdateNoRecord(t *testing.T) {
	f := startClockFixture(t, 3)
	f.killAllProcesses()
	setClockOffsets(f.Nodes, time.Hour)
	f.startGateway(f.Gateways[0])
	f.startNodes(f.Nodes...)
	f.World.RunFor(5 * time.Second)
	f.requireNoWrongDate()
	setClockOffsets(f.Nodes, 0)
	f.World.RunFor(3 * time.Second)
	f.requireTrueDates()
}

func TestTwoMachinesExposeWrongVotersAfterAnOutageOfAll(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, rightVoterCount int
		gatewayOffsets             []time.Duration
		offset                     time.Duration
	}{
		"gateways":              {3, 0, []time.Duration{0, 0}, time.Hour},
		"voters that are slow":  {3, 0, []time.Duration{0, 0}, -30 * time.Second},
		"a gateway and a voter": {3, 1, []time.Duration{0}, time.Hour},
		"other nodes":           {9, 0, []time.Duration{time.Hour}, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			f := startClockFixture(t, test.nodeCount)
			for range test.gatewayOffsets[1:] {
				f.AddGateway()
			}
			require.NoError(t, f.WaitUntilReady(time.Minute))
			voters := f.listVoters()
			f.killAllProcesses()
			f.World.RunFor(time.Minute)
			setClockOffsets(voters[test.rightVoterCount:], test.offset)
			f.startNodes(f.Nodes...)
			f.World.RunFor(2 * maxSingleObserverWait)
			f.startGateways(test.gatewayOffsets...)
			f.World.RunFor(2 * maxSingleObserverWait)
			f.requireUnsetClock("other machines")
			setClockOffsets(voters, 0)
			f.World.RunFor(3 * time.Second)
			f.requireTrueDates()
		})
	}
}

// Two voters are wrong. The third and the fourth node are right.
func TestGatewayOnTheServerOfAWrongVoterIsNoObserver(t *testing.T) {
	f := startClockFixture(t, 4)
	wrongVoters := f.listVoters()[:2]
	wrongVoters[0].bootID, f.Gateways[0].bootID = "shared", "shared"
	f.killAllProcesses()
	setClockOffsets(wrongVoters, time.Hour)
	f.startNodes(f.Nodes...)
	f.startGateways(time.Hour)
	f.World.RunFor(2 * maxSingleObserverWait)
	f.requireUnsetClock("2 other machines")
}

func TestOneWrongServerWithTwoAddressesDoesNotStopTheLedger(t *testing.T) {
	f := startClockFixture(t, 4)
	voters := f.listVoters()
	other := f.Nodes[slices.IndexFunc(f.Nodes, func(n *Node) bool { return !slices.Contains(voters, n) })]
	voters[0].Machine, other.Machine, other.bootID, f.Gateways[0].bootID = "server", "server", "shared", "shared"
	f.killAllProcesses()
	setClockOffsets([]*Node{voters[0], other}, time.Hour)
	f.startNodes(f.Nodes...)
	f.startGateways(time.Hour)
	f.World.RunFor(3 * time.Second)
	f.requireTrueDates()
}

// maxSingleObserverWait is the longest delay that one wrong clock may cause.
const maxSingleObserverWait = time.Minute

func TestOneWrongClockDelaysARestartByATwentiethOfTheOutage(t *testing.T) {
	const outage = 200 * time.Second
	for _, offset := range []time.Duration{-time.Hour, -outage, time.Hour} {
		for _, nodeCount := range []int{3, 6} {
			t.Run(fmt.Sprintf("offset=%s/node_count=%d", offset, nodeCount), func(t *testing.T) {
				f := startClockFixture(t, nodeCount)
				for _, wrongNodes := range [][]*Node{nil, f.Nodes[nodeCount-1:]} {
					f.killAllProcesses()
					f.World.RunFor(outage)
					setClockOffsets(wrongNodes, offset)
					f.startGateways(offset * time.Duration(1-len(wrongNodes)))
					f.startNodes(f.Nodes...)
					f.World.RunFor(outage / 20)
					f.requireTrueDates()
				}
			})
		}
	}
}

func TestReportOfAStoppedGatewayOutlastsTheOraclesLeader(t *testing.T) {
	f := startClockFixture(t, 3)
	f.killNodes(f.Nodes...)
	setClockOffsets(f.Nodes, time.Hour)
	f.startNodes(f.Nodes...)
	f.World.RunFor(3 * time.Second)
	f.Gateways[0].Process.Kill(true)
	for _, n := range f.Nodes {
		f.killNodes(n)
		f.World.RunFor(time.Second)
		f.startNodes(n)
	}
	f.startGateways(time.Hour)
	f.World.RunFor(5 * time.Second)
	f.requireUnsetClock("a gateway that kept running")
	setClockOffsets(f.Nodes, 0)
	f.World.RunFor(3 * time.Second)
	f.requireTrueDates()
}
