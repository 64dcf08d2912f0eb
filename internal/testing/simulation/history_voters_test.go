package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	shortReplaceAfter    = 3 * time.Second
	historyResumeTimeout = 10 * shortReplaceAfter
)

func TestHistoryResumesBesideAVoterThatCannotJoin(t *testing.T) {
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
	require.True(t, hasResumed, "the archive has no leader beside the unjoined voter, with waits=%v", c.listWaits())

	c.network.isHealed = true
	c.waitUntil(unjoined.GetStore().IsTrusted, "the voter has joined and caught up")
	c.World.RunFor(3 * time.Second)
	c.requireRepair()
	c.postTransfer("old", true)
}

func TestPowerCutAtTheLastPageOfAPeriodNeedsNoOperator(t *testing.T) {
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
	c.cutPower()
	c.startAllBut(dead)
	require.NoError(t, c.WaitUntilReady(stageTimeout))
	hasResumed := c.World.RunUntil(historyResumeTimeout, func() bool { return c.hasLeader(key) })
	require.True(t, hasResumed, "the archive has no leader, with waits=%v", c.listWaits())
}

func TestChecksumsSkipAWaitingHistoryRange(t *testing.T) {
	c, key := startSixNodes(t, 300*time.Microsecond, ClusterOptions{}), keyspace.GetArchiveStartKey()
	c.cutPowerAndLoseArchiveVoter()
	startTime := c.World.Now()
	var uncheckedIDs []protocol.RangeID
	require.NoError(t, runTask(c.run, 10*time.Minute, func(g *Gateway, admin placement.Client) error {
		for pageToken := keyspace.TableAccount.GetStartKey(); len(pageToken) > 0; {
			page, err := g.ComputeChecksums(admin, pageToken, core.AuditRangeCount)
			if err != nil {
				return err
			}
			for _, checksums := range page.Ranges {
				if !slices.ContainsFunc(checksums.Replicas, func(replica *kaldenv1.ReplicaChecksum) bool { return replica.Checksum != "" }) {
					uncheckedIDs = append(uncheckedIDs, protocol.RangeID(checksums.RangeId))
				}
			}
			pageToken = page.NextPageToken
		}
		return nil
	}))
	require.Less(t, c.World.Now()-startTime, 30*time.Second)
	require.Equal(t, []protocol.RangeID{c.findDescriptor(key).ID}, uncheckedIDs)
}

// `kalden init replace` makes the same check as a drain.
func TestDrainOfADeadNodeIsRefusedOnlyUntilItsHistoryResumes(t *testing.T) {
	const replaceAfter = 15 * time.Second
	c := startSixNodes(t, 300*time.Microsecond, ClusterOptions{Placement: placement.Settings{ReplaceAfter: replaceAfter}})
	dead := c.listMembers(keyspace.GetArchiveStartKey())[0]
	getRefusal := func() (refusal string) {
		require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			check, err := admin.CheckNodeChange(placement.NodeChange{Names: []string{dead.Name}, State: placement.StateDraining})
			if err == nil {
				refusal = check.Refusal
			}
			return err
		}))
		return refusal
	}
	c.cutPowerAndLoseArchiveVoter()
	c.World.RunFor(3 * time.Second)
	require.Contains(t, getRefusal(), "once they have resumed, which they do after replace_after=15s")
	c.World.RunFor(replaceAfter)
	require.Empty(t, getRefusal())
}
