package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// startSixNodes returns a cluster whose archive has three voters, and whose other ranges have six.
func startSixNodes(t *testing.T, latency time.Duration, options ClusterOptions) *historyTest {
	t.Parallel()
	options.NodeCount, options.MemoryBytes = 6, 1<<20
	r, err := newRun(simworld.New(1), Scenario{Latency: latency, PreserveOrder: true, Cluster: options}, nil)
	require.NoError(t, err)
	closeAfterTest(t, r)
	c := &historyTest{oldCopyTest: oldCopyTest{run: r, t: t}}
	r.AddGateway()
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	for _, accountID := range []string{"payer", "payee"} {
		callGateway[*kaldenv1.Account](t, r, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: true})
	}
	c.postTransfer("old", false)
	c.waitUntil(func() bool { return len(c.listMembers(keyspace.GetArchiveStartKey())) == 3 }, "the archive has three voters")
	c.World.RunFor(5 * time.Second)
	return c
}

func (c *historyTest) waitUntil(condition func() bool, description string) {
	c.t.Helper()
	for deadline := c.World.Now() + 20*time.Second; !condition(); c.World.RunFor(100 * time.Millisecond) {
		require.Less(c.t, c.World.Now(), deadline, "timeout while waiting until %s", description)
	}
}

// cutPowerAndLoseArchiveVoter starts all nodes again, except one voter of the first archive range.
func (c *historyTest) cutPowerAndLoseArchiveVoter() {
	dead := c.listMembers(keyspace.GetArchiveStartKey())[0]
	c.cutPower()
	c.startAllBut(dead)
	require.NoError(c.t, c.WaitUntilReady(stageTimeout))
	c.postTransfer("new", false)
}

func TestSearchesContinueWhileTheArchiveWaits(t *testing.T) {
	c := startSixNodes(t, 300*time.Microsecond, ClusterOptions{})
	c.cutPowerAndLoseArchiveVoter()
	require.NoError(t, runTask(c.run, 20*time.Second, func(g *Gateway, admin placement.Client) error {
		query, err := search.NewTrialBalanceQuery(&kaldenv1.GetTrialBalanceRequest{})
		if err == nil {
			_, err = g.Search.WaitForHead(t.Context(), admin.Task, query.Timestamp, query.AllowsStale, admin.Deadline)
		}
		return err
	}))
	require.False(t, c.hasLeader(keyspace.GetArchiveStartKey()))
}

func TestArchivingContinuesWhileTheFirstColdRangeWaits(t *testing.T) {
	c := startHistoryTest(t, 1)
	firstKey, secondKey := keyspace.GetArchiveStartKey(), keyspace.AppendArchiveKey(nil, max(keyspace.TableAccount, keyspace.TableRequest).GetStartKey())
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: secondKey})
		return err
	}))
	firstMembers := c.listMembers(firstKey)
	targets := []protocol.Location{}
	for _, n := range c.Nodes {
		if !slices.Contains(firstMembers, n) && len(targets) < 3 {
			targets = append(targets, n.GetLocation())
		}
	}
	c.waitUntil(func() (isDone bool) {
		require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			response, err := admin.SendAdmin(protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: secondKey, Targets: targets, Generation: c.findDescriptor(secondKey).Generation})
			isDone = response.IsDone
			return err
		}))
		return isDone
	}, "the second cold range has other voters")
	c.cutPower()
	c.startAllBut(firstMembers[0])
	require.NoError(t, c.WaitUntilReady(stageTimeout))
	c.postTransfer("new", false)
	c.waitUntil(func() bool { return c.countCopiedRows() > 0 }, "a row is archived")
	require.False(t, c.hasLeader(firstKey))
}

func TestPlacementCountsWaitingHistory(t *testing.T) {
	c := startSixNodes(t, 300*time.Microsecond, ClusterOptions{})
	c.cutPowerAndLoseArchiveVoter()
	c.World.RunFor(5 * time.Second)
	var summary *placement.Summary
	var details *placement.Details
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) (err error) {
		if summary, err = admin.GetSummary(); err == nil {
			details, err = admin.GetDetails()
		}
		return err
	}))
	require.Equal(t, 1, summary.UnavailableRangeCount)
	require.Len(t, details.UnavailableRanges, 1)
	require.True(t, details.UnavailableRanges[0].Descriptor.IsHistory())
	require.Len(t, details.UnavailableRanges[0].UnhealthyReplicas, 1)
}

func TestHistoryCheckOfManyHotRangesBetweenSites(t *testing.T) {
	c := startSixNodes(t, 10*time.Millisecond, ClusterOptions{
		Bootstrap: placement.BootstrapOptions{RangesPerTable: 32}, Placement: placement.Settings{ReplaceAfter: 3 * time.Second},
	})
	c.cutPowerAndLoseArchiveVoter()
	c.waitUntil(func() bool { return c.hasLeader(keyspace.GetArchiveStartKey()) }, "the archive has a leader")
}

func TestRestartBesideWaitingHistoryNeedsNoOperator(t *testing.T) {
	c := startSixNodes(t, 300*time.Microsecond, ClusterOptions{})
	archiveVoters := c.listMembers(keyspace.GetArchiveStartKey())
	c.cutPowerAndLoseArchiveVoter()
	c.World.RunFor(8 * time.Second)
	c.stopNodes(c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return !slices.Contains(archiveVoters, n) })])
	c.World.RunFor(3 * time.Second)
	c.postTransfer("beside-two-dead", false)
	c.stopNodes(archiveVoters[1:]...)
	c.startNodes(archiveVoters[1:]...)
	c.World.RunFor(20 * time.Second)
	require.True(t, c.hasLeader(keyspace.TableOracle.GetStartKey()), "the oracle has no leader after the restart")
	require.False(t, c.hasLeader(keyspace.GetArchiveStartKey()), "the archive has resumed without a history check")
	c.postTransfer("after-restart", false)
}
