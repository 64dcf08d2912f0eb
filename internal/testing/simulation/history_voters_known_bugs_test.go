//go:build knownbugs

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// In TestReplacedReplicaOfAFinalRangeReportsNoConflict, c.absent returns after its replica is replaced.
func TestKnownBugUnreplacedReplicaOfAFinalRangeReportsAConflict(t *testing.T) {
	knownbug.ExpectFailure(t, "a history range that has resumed on an old image reports a conflict if its absent voter returns as a member", `the range is stopped, with waits=.* conflict `, func(t *testing.T) {
		c := startHistoryTest(t, 1)
		c.loseEntries(finalRangeKey, func(takeImage func()) {
			takeImage()
			require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
				_, err := admin.SendAdmin(protocol.AdminRequest{Action: protocol.ActionChecksum, Key: finalRangeKey})
				return err
			}))
			c.World.RunFor(time.Second)
		})
		require.True(t, c.World.RunUntil(2*historyReplaceAfter, func() bool { return c.hasLeader(finalRangeKey) }))
		require.True(t, slices.Contains(c.listMembers(finalRangeKey), c.absent), "the replica is already replaced")
		c.startNodes(c.absent)
		c.World.RunFor(10 * time.Second)
		waits := c.listWaits()
		require.Empty(t, waits, "the range is stopped, with waits=%v", waits)
	})
}

func TestKnownBugPowerCutAtAMembershipChangeNeedsNoOperator(t *testing.T) {
	knownbug.ExpectFailure(t, "placement has a descriptor whose commit neither survivor knows, so the archive keeps waiting for its dead leader", `the archive has no leader, with waits=.*absent_voter`, func(t *testing.T) {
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
		gateway := c.Gateways[0]
		gateway.Process.Post(func() {
			protocol.SendAdmin(gateway.Router, gateway.Process.Now()+time.Second, change, func(protocol.AdminResponse, error) {})
		})
		require.True(t, c.World.RunUntil(time.Second, func() bool { return c.findDescriptor(key).Generation > previous.Generation }))
		for _, survivor := range voters[1:] {
			survivor.Process.DrawJobDelay = func() time.Duration { return time.Hour }
		}
		c.World.RunFor(2 * time.Second)
		c.cutPower()
		c.startAllBut(dead)
		require.NoError(t, c.WaitUntilReady(stageTimeout))
		hasResumed := c.World.RunUntil(historyResumeTimeout, func() bool { return c.hasLeader(key) })
		require.True(t, hasResumed, "the archive has no leader, with waits=%v", c.listWaits())
	})
}
