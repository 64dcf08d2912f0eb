package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/versions"
)

func TestStateRootJustAfterTheLastUpgradeHasANewSecret(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 3, GatewayVersion: versions.NewTracker(versions.Oldest)}, 1)
	checkIn := func(process placement.Process) {
		require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			_, err := admin.CheckIn(process)
			return err
		}))
	}
	c.registerGateway(c.Gateways[0].name, versions.Oldest)
	for _, n := range c.Nodes {
		checkIn(placement.Process{Name: n.Name, Version: versions.Latest})
	}
	require.False(t, c.publishState().IsRotated, "a gateway of the earlier release holds the version back")
	upgraded := placement.Process{Name: c.Gateways[0].name, IsGateway: true, Version: versions.Latest}
	checkIn(upgraded)
	// Placement raises the version at a later check-in.
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		admin.Loop.After(2*placement.CheckInInterval, func() {
			eventloop.Spawn(admin.Loop, func(task *eventloop.Task) {
				admin.Task = task
				_, _ = admin.CheckIn(upgraded) // After a failure, publishState fails.
			})
		})
		return nil
	}))
	require.True(t, c.publishState().IsRotated)
}
