package devcluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/provision"
)

func TestOnlyNewClusterOfSixNodesBeginsToColocateGateways(t *testing.T) {
	sixNodes := make([]provision.Member, minColocatedNodeCount)
	for name, test := range map[string]struct {
		options    Options
		existing   provision.Topology
		isExpected bool
	}{
		"five nodes":         {Options{NodeCount: 5, ColocatesGateways: true}, provision.Topology{}, false},
		"six nodes":          {Options{NodeCount: 6, ColocatesGateways: true}, provision.Topology{}, true},
		"not requested":      {Options{NodeCount: 6}, provision.Topology{}, false},
		"reopened separate":  {Options{ColocatesGateways: true}, provision.Topology{Nodes: sixNodes, Gateways: []provision.Member{{}}}, false},
		"reopened colocated": {Options{}, provision.Topology{Nodes: sixNodes, Gateways: []provision.Member{{Node: "node-1"}}}, true},
	} {
		c := &Cluster{options: test.options}
		require.NoError(t, c.resolveOptions(test.existing), name)
		require.Equal(t, test.isExpected, c.options.ColocatesGateways, name)
	}
}

func TestPlanResourcesFitsTheMachine(t *testing.T) {
	for _, test := range []struct {
		nodeCount, coreCount int
		machineMiB           int64
		expected             Resources
	}{
		{3, 2, 4 << 10, Resources{MemoryMiB: 642, NodeCPUCount: 2, GatewayCPUCount: 2, TimeoutScale: 2}},
		{3, 32, 128 << 10, Resources{MemoryMiB: 4096, NodeCPUCount: 16, GatewayCPUCount: 9, TimeoutScale: 1}},
		{1000, 32, 128 << 10, Resources{MemoryMiB: 25, NodeCPUCount: 2, GatewayCPUCount: 4, TimeoutScale: 21}},
	} {
		plan, err := planResources(Options{NodeCount: test.nodeCount, GatewayCount: 2}, test.coreCount, test.machineMiB)
		require.NoError(t, err)
		require.Equal(t, test.expected, plan)
	}
	_, err := planResources(Options{NodeCount: 1000, GatewayCount: 2}, 2, 128<<10)
	require.ErrorContains(t, err, "its 2 cores carry at most")
	_, err = planResources(Options{NodeCount: 1000, GatewayCount: 2}, 32, 16<<10)
	require.ErrorContains(t, err, "of its 16384 MiB")
}

func TestReservedPortIsRefusedToOtherClusters(t *testing.T) {
	var first, second portReservations
	address, err := first.reserveFreeAddress()
	require.NoError(t, err)
	require.ErrorContains(t, second.reserveAddress(address, false), "another running cluster")
	first.releaseAll()
	require.NoError(t, second.reserveAddress(address, false))
	second.releaseAll()
}

func TestProcessReportsOnlyUnexpectedExits(t *testing.T) {
	exits := make(chan error, 1)
	process := &Process{
		Name: "sleeper", Command: []string{"sleep", "600"}, LogFile: filepath.Join(t.TempDir(), "log"),
		onExit: func(_ *Process, cause error) { exits <- cause },
	}
	t.Cleanup(process.Kill)
	require.NoError(t, process.Start())
	require.ErrorContains(t, process.Start(), "still running")
	firstPID := process.GetPID()
	require.NoError(t, process.Restart())
	require.NotEqual(t, firstPID, process.GetPID())
	require.NoError(t, process.Pause())
	process.Stop()
	require.False(t, process.IsRunning())
	require.Empty(t, exits)

	process.Command = []string{"sh", "-c", "echo first; echo last; exit 3"}
	require.NoError(t, process.Start())
	require.ErrorContains(t, <-exits, "exit status 3")
	require.Equal(t, "last", process.ReadLogTail(1))
}
