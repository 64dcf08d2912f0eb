package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const historyReplaceAfter = 30 * time.Second

// historyTest has nine nodes. A transfer and a pending hold are in a final evidence range and in the archive.
type historyTest struct {
	oldCopyTest
	transferID, holdID uint64
}

var finalRangeKey = keyspace.TableEvidence.GetStartKey()

func startHistoryTest(t *testing.T, seed uint64) *historyTest {
	t.Parallel()
	r, err := newRun(simworld.New(seed), Scenario{Latency: 300 * time.Microsecond, PreserveOrder: true, Cluster: ClusterOptions{
		NodeCount: 9, MemoryBytes: 1 << 20, Archive: frequentPasses,
		Bootstrap: placement.BootstrapOptions{RangesPerTable: 1}, Placement: placement.Settings{ReplaceAfter: historyReplaceAfter},
	}}, nil)
	require.NoError(t, err)
	closeAfterTest(t, r)
	c := &historyTest{oldCopyTest: oldCopyTest{run: r, t: t}}
	r.AddGateway()
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	for _, accountID := range []string{"payer", "payee"} {
		callGateway[*kaldenv1.Account](t, r, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: true})
	}
	c.transferID = c.postTransfer("old", false)
	c.holdID = c.requireCommit(callGateway[*kaldenv1.TransferResult](t, r, &kaldenv1.CreateHoldRequest{
		RequestKey: "hold", DebitAccountId: "payer", CreditAccountId: "payee", Amount: 1, Currency: "EUR", TimeoutSeconds: 3600,
	}))
	require.NoError(t, runTask(r, stageTimeout, func(g *Gateway, admin placement.Client) error {
		timestamp, err := eventloop.Await(admin.Task, func(done func(uint64, error)) { g.Transactions.GetTimestamp(admin.Deadline, done) })
		if err == nil {
			_, err = admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: placement.GetTailSplitKey(c.findDescriptor(finalRangeKey), timestamp+uint64(6*time.Second))})
		}
		return err
	}))
	r.World.RunFor(5 * time.Second)
	require.False(t, c.findDescriptor(finalRangeKey).IsFinal)
	require.Len(t, c.listMembers(finalRangeKey), 6, "the former tail still takes transfers")
	require.True(t, r.World.RunUntil(stageTimeout, func() bool { return len(c.listMembers(finalRangeKey)) == 3 }))
	require.True(t, c.findDescriptor(finalRangeKey).IsFinal)
	c.requireRepair()
	require.Len(t, c.listMembers(keyspace.GetArchiveStartKey()), 3)
	return c
}

func (c *historyTest) requireCommit(result *kaldenv1.TransferResult) (transferID uint64) {
	c.t.Helper()
	require.Equal(c.t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)
	return result.TransferId
}

func (c *historyTest) postTransfer(requestKey string, isReplayExpected bool) (transferID uint64) {
	c.t.Helper()
	result := callGateway[*kaldenv1.TransferResult](c.t, c.run, newFinalTransfer(requestKey, "payer", "payee", 1))
	require.Equal(c.t, isReplayExpected, result.Replayed, result.Message)
	return c.requireCommit(result)
}

func (c *historyTest) findDescriptor(key []byte) *protocol.Descriptor {
	descriptors := c.listNewestDescriptors()
	return descriptors[slices.IndexFunc(descriptors, func(descriptor *protocol.Descriptor) bool { return descriptor.ContainsKey(key) })]
}

func (c *historyTest) listMembers(key []byte) (members []*Node) {
	for _, member := range c.findDescriptor(key).Replicas {
		members = append(members, c.findMemberNode(member))
	}
	return members
}

// cutPower stops all nodes, which lose their memory and their unsynced writes.
func (c *historyTest) cutPower() {
	for _, n := range c.Nodes {
		files := n.disk.cloneSynced()
		c.stopNodes(n)
		n.disk.files = files
		require.NoError(c.t, n.eraseMemory())
	}
}

func (c *historyTest) startAllBut(absent ...*Node) {
	c.restartGateways()
	c.startNodes(slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(absent, n) })...)
}

// requireService needs the old transfer's record, entry and request row, and the record of the hold.
func (c *historyTest) requireService() {
	c.t.Helper()
	require.NoError(c.t, c.WaitUntilReady(5*time.Second))
	c.postTransfer("new", false)
	require.Equal(c.t, c.transferID, c.postTransfer("old", true))
	require.Len(c.t, callGateway[*kaldenv1.Transfer](c.t, c.run, &kaldenv1.GetTransferRequest{TransferId: c.transferID}).Postings, 1)
	entries := callGateway[*kaldenv1.ListEntriesResponse](c.t, c.run, &kaldenv1.ListEntriesRequest{Id: "payee"}).Entries
	require.Equal(c.t, c.transferID, entries[0].TransferId)
	c.requireCommit(callGateway[*kaldenv1.TransferResult](c.t, c.run, &kaldenv1.CaptureHoldRequest{RequestKey: "capture", HoldId: c.holdID}))
	callGateway[*kaldenv1.SignedCheckpoint](c.t, c.run, &kaldenv1.GetCheckpointRequest{Wait: true})
}

func TestLastReplicaOfAFinalRangeAnswers(t *testing.T) {
	for survivorIndex := range 3 {
		t.Run(fmt.Sprint(survivorIndex), func(t *testing.T) {
			c := startHistoryTest(t, 1)
			members := c.listMembers(finalRangeKey)
			c.stopNodes(members...)
			c.restartGateways()
			c.startNodes(members[survivorIndex])
			c.requireService()
		})
	}
}

func TestHistoryResumesAfterAPowerCutWithADeadServer(t *testing.T) {
	for name, key := range map[string][]byte{"final": finalRangeKey, "archive": keyspace.GetArchiveStartKey()} {
		for deadIndex := range 3 {
			t.Run(fmt.Sprint(name, "/", deadIndex), func(t *testing.T) {
				c := startHistoryTest(t, uint64(deadIndex))
				dead := c.listMembers(key)[deadIndex]
				c.cutPower()
				c.startAllBut(dead)
				require.NotEmpty(t, c.listWaits())
				c.requireService()
				require.NotEmpty(t, c.listWaits(), "the server may still return")

				require.True(t, c.World.RunUntil(2*historyReplaceAfter, func() bool {
					return !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n != dead && !n.GetStore().IsTrusted() })
				}), c.listWaits())
				c.requireRepair()
				require.NotContains(t, c.listMembers(key), dead)
				c.postTransfer("old", true)
			})
		}
	}
}

// loseEntries leaves some committed entries of the range of key only on c.absent, cuts the power, and starts the other nodes.
// c.lagging has missed them, and c.restored returns on the image that commitEntries has taken last. Only c.absent could detect it.
func (c *historyTest) loseEntries(key []byte, commitEntries func(takeImage func())) {
	members := c.listMembers(key)
	c.absent, c.restored, c.lagging = members[0], members[1], members[2]
	require.NoError(c.t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: key, Targets: []protocol.Location{c.absent.GetLocation()}})
		return err
	}))
	c.stopNodes(c.lagging)
	c.network.isHealed = false
	c.addCuts(cut{endTime: c.World.Now() + stageTimeout}, func(from, to *simworld.Process) bool {
		return (from == c.restored.Process) != (to == c.restored.Process) && from != c.absent.Process && to != c.absent.Process
	})
	c.World.RunFor(2 * time.Second)
	var restoreImage func()
	commitEntries(func() {
		image := c.injector.CopyDisk(c.restored.Name)
		restoreImage = func() { c.injector.RestoreDisk(c.restored.Name, image, faults.CopyOnNewMachine) }
	})
	c.cutPower()
	restoreImage()
	c.network.isHealed = true
	store := c.restored.Store
	c.startAllBut(c.absent)
	require.Equal(c.t, store, c.restored.GetStore().GetID(), "the image was detected")
}

func (c *historyTest) hasLeader(key []byte) (hasLeader bool) {
	c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		hasLeader = hasLeader || status.IsLeader && status.Descriptor.ContainsKey(key)
	})
	return hasLeader
}

func TestArchiveWaitsForTheOnlyReplicaWithACopiedPeriod(t *testing.T) {
	c, key := startHistoryTest(t, 1), keyspace.GetArchiveStartKey()
	var transferID uint64
	c.loseEntries(key, func(takeImage func()) {
		takeImage()
		copiedCount := c.countCopiedRows()
		transferID = c.postTransfer("purged", false)
		c.World.RunFor(4 * frequentPasses.PeriodDuration)
		require.Greater(t, c.countCopiedRows(), copiedCount)
	})
	require.False(t, c.World.RunUntil(2*historyReplaceAfter, func() bool { return c.hasLeader(key) }))
	c.startNodes(c.absent)
	c.requireRepair()
	require.Equal(t, transferID, c.postTransfer("purged", true))
}

func TestReplacedReplicaOfAFinalRangeReportsNoConflict(t *testing.T) {
	c := startHistoryTest(t, 1)
	c.loseEntries(finalRangeKey, func(takeImage func()) {
		takeImage()
		require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			_, err := admin.SendAdmin(protocol.AdminRequest{Action: protocol.ActionChecksum, Key: finalRangeKey})
			return err
		}))
		c.World.RunFor(time.Second)
	})
	require.True(t, c.World.RunUntil(2*historyReplaceAfter, func() bool { return !slices.Contains(c.listMembers(finalRangeKey), c.absent) }))
	c.requireRepair()
	c.startNodes(c.absent)
	c.requireRepair()
	c.requireService()
}
