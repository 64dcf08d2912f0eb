package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

// cutPowerAtChange lets placement record a change of the archive whose commit only its leader syncs. That leader does not return.
// With hasLaggingVoter, one survivor lacks the entry too.
func cutPowerAtChange(t *testing.T, isSplit, hasLaggingVoter bool) {
	c, key := startSixNodes(t, 300*time.Microsecond, ClusterOptions{Placement: placement.Settings{ReplaceAfter: shortReplaceAfter}}), keyspace.GetArchiveStartKey()
	voters := c.listMembers(key)
	dead, learner := voters[0], c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return !slices.Contains(voters, n) })]
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: key, Targets: []protocol.Location{dead.GetLocation()}})
		return err
	}))
	previous := c.findDescriptor(key)
	change := protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: key, Generation: previous.Generation}
	for _, n := range append(voters, learner) {
		change.Targets = append(change.Targets, n.GetLocation())
	}
	if isSplit {
		change = protocol.AdminRequest{Action: protocol.ActionSplit, Key: keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey())}
	}
	stallDisk := func(n *Node) { n.Process.DrawJobDelay = func() time.Duration { return time.Hour } }
	if hasLaggingVoter {
		stallDisk(voters[2])
	}
	gateway := c.Gateways[0]
	gateway.Process.Post(func() {
		protocol.SendAdmin(gateway.Router, gateway.Process.Now()+time.Second, change, func(protocol.AdminResponse, error) {})
	})
	require.True(t, c.World.RunUntil(time.Second, func() bool { return c.findDescriptor(key).Generation > previous.Generation }))
	stallDisk(voters[1])
	stallDisk(voters[2])
	c.World.RunFor(2 * time.Second)
	c.cutPower()
	c.startAllBut(dead)
	require.NoError(t, c.WaitUntilReady(stageTimeout))
	hasResumed := c.World.RunUntil(historyResumeTimeout, func() bool { return c.hasLeader(key) && c.hasLeader(change.Key) })
	require.True(t, hasResumed, "the archive has no leader, with waits=%v", c.listWaits())
	c.World.RunFor(shortReplaceAfter)
	c.requireRepair()
	c.postTransfer("old", true)
}

func TestPowerCutAtAMembershipChangeNeedsNoOperator(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		for _, hasLaggingVoter := range []bool{false, true} {
			t.Run(fmt.Sprintf("isSplit=%t,hasLaggingVoter=%t", isSplit, hasLaggingVoter), func(t *testing.T) { cutPowerAtChange(t, isSplit, hasLaggingVoter) })
		}
	}
}
