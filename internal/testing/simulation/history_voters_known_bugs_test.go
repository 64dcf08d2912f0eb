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
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	shortReplaceAfter    = 3 * time.Second
	historyResumeTimeout = 10 * shortReplaceAfter
)

func TestKnownBugHistoryWaitsForAVoterThatCannotJoin(t *testing.T) {
	knownbug.ExpectFailure(t, "a voter that runs and cannot join is not given up, so its history ranges keep waiting", `the archive has no leader beside the unjoined voter, with waits=.*absent_voter`, func(t *testing.T) {
		c := startSixNodes(t, 300*time.Microsecond, ClusterOptions{Placement: placement.Settings{ReplaceAfter: shortReplaceAfter}})
		key := keyspace.GetArchiveStartKey()
		voters := c.listMembers(key)
		unjoined := voters[0]
		c.cutPower()
		c.restartGateways()
		for _, n := range c.Nodes {
			c.startNode(n)
		}
		// unjoined reaches only the two other voters of the archive, which are no majority of the oracle's hosts.
		c.network.isHealed = false
		c.addCuts(cut{endTime: c.World.Now() + time.Hour}, func(from, to *simworld.Process) bool {
			return (from == unjoined.Process || to == unjoined.Process) &&
				!slices.ContainsFunc(voters[1:], func(n *Node) bool { return n.Process == from || n.Process == to })
		})
		c.World.RunFor(10 * time.Second)
		require.NoError(t, c.WaitUntilReady(stageTimeout))
		c.postTransfer("new", false)
		hasResumed := c.World.RunUntil(historyResumeTimeout, func() bool { return c.hasLeader(key) })
		require.True(t, unjoined.isRunning())
		waits := c.listWaits()

		c.stopNodes(unjoined)
		require.True(t, c.World.RunUntil(historyResumeTimeout, func() bool { return c.hasLeader(key) }), "the archive does not resume beside a stopped voter")
		require.True(t, hasResumed, "the archive has no leader beside the unjoined voter, with waits=%v", waits)
	})
}

func TestKnownBugPowerCutAtTheLastPageOfAPeriodNeedsNoOperator(t *testing.T) {
	knownbug.ExpectFailure(t, "neither survivor knows that the last page of a period is committed, so the archive keeps waiting for its dead leader", `the archive has no leader, with waits=.*absent_voter`, func(t *testing.T) {
		c := startSixNodes(t, 300*time.Microsecond, ClusterOptions{
			Archive: frequentPasses, Bootstrap: placement.BootstrapOptions{RangesPerTable: 1}, Placement: placement.Settings{ReplaceAfter: shortReplaceAfter},
		})
		key := keyspace.GetArchiveStartKey()
		dead := c.listMembers(key)[0]
		require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: key, Targets: []protocol.Location{dead.GetLocation()}})
			return err
		}))
		c.postTransfer("copied", false)
		copiedCount := c.countCopiedRows()
		require.True(t, c.World.RunUntil(stageTimeout, func() bool { return c.countCopiedRows() > copiedCount }))
		// After a power cut 1 ms later, the range resumes.
		c.cutPower()
		c.startAllBut(dead)
		require.NoError(t, c.WaitUntilReady(stageTimeout))
		hasResumed := c.World.RunUntil(historyResumeTimeout, func() bool { return c.hasLeader(key) })
		require.True(t, hasResumed, "the archive has no leader, with waits=%v", c.listWaits())
	})
}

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
