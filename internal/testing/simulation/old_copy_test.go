package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/testing/faults"
)

const copyTestTransferCount = 3

// oldCopyTest has three nodes. restored and absent have acknowledged transfers that lagging lacks.
type oldCopyTest struct {
	*run
	t                         *testing.T
	absent, restored, lagging *Node
}

func startOldCopyCluster(t *testing.T) *oldCopyTest {
	r := newFixtureRun(t, 1)
	c := &oldCopyTest{run: r, t: t, absent: r.Nodes[0], restored: r.Nodes[1], lagging: r.Nodes[2]}
	r.AddGateway()
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	for index := range fixtureAccountCount {
		callGateway[*kaldenv1.Account](t, r, buildFixtureOpening(index))
	}
	require.NoError(t, r.waitForRepair())
	return c
}

// newOldCopyTest returns after all nodes have stopped, and restored has got a copy from before the transfers.
func newOldCopyTest(t *testing.T, kind faults.CopyKind) *oldCopyTest {
	c := startOldCopyCluster(t)
	c.stopNodes(c.lagging, c.restored)
	old := c.injector.CopyDisk(c.restored.Name)
	c.startNodes(c.restored)
	c.postTransfers(false)
	c.World.RunFor(2 * time.Second)
	c.stopNodes(c.absent, c.restored)
	c.injector.RestoreDisk(c.restored.Name, old, kind)
	return c
}

func (c *oldCopyTest) stopNodes(nodes ...*Node) {
	for _, n := range nodes {
		require.NoError(c.t, n.killProcess(true))
	}
}

func (c *oldCopyTest) startNodes(nodes ...*Node) {
	for _, n := range nodes {
		c.startNode(n)
	}
	c.World.RunFor(10 * time.Second)
}

// restartGateways makes the gateways forget the sync counters that they have observed.
func (r *run) restartGateways() {
	for _, g := range r.Gateways {
		if g.Process.IsAlive() {
			g.Process.Kill(true)
			r.startGateway(g)
		}
	}
}

func (c *oldCopyTest) postTransfers(isReplayExpected bool) {
	for index := range copyTestTransferCount {
		result := callGateway[*kaldenv1.TransferResult](c.t, c.run, buildFixtureTransfer(index))
		require.Equal(c.t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)
		require.Equal(c.t, isReplayExpected, result.Replayed)
	}
}

func (c *oldCopyTest) countLeaders() (count int) {
	c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		if status.IsLeader {
			count++
		}
	})
	return count
}

func (c *oldCopyTest) runAdminTask(body func(*admin.Service, *eventloop.Task) error) error {
	g := c.Gateways[0]
	return c.waitForCallback("admin task", func(done func(error)) {
		g.Process.Post(func() {
			eventloop.Spawn(g.Process, func(task *eventloop.Task) { done(body(admin.NewService(g.Core, &config.Gateway{}, nil), task)) })
		})
	})
}

// listWaits returns "node cause awaited_node" for each wait in the status.
func (c *oldCopyTest) listWaits() (waits []string) {
	require.NoError(c.t, c.runAdminTask(func(service *admin.Service, task *eventloop.Task) error {
		listed, _ := service.ListWaits(task, time.Minute)
		for _, wait := range listed {
			waits = append(waits, fmt.Sprint(wait.Node, " ", wait.Cause, " ", wait.AwaitedNode))
		}
		return nil
	}))
	return waits
}

func (c *oldCopyTest) acceptDataLoss(name string) error {
	return c.runAdminTask(func(service *admin.Service, task *eventloop.Task) error {
		_, err := service.EndWaits(task, c.Gateways[0].Process.Now()+stageTimeout, name)
		return err
	})
}

func (c *oldCopyTest) requireRepair() {
	require.NoError(c.t, c.waitForRepair())
	require.NoError(c.t, c.failure)
	require.Empty(c.t, c.listWaits())
}

func TestOldCopyWaitsForAbsentVoter(t *testing.T) {
	for kind, expectedWait := range map[faults.CopyKind]string{
		faults.CopyOfDataFiles: "node-3 no_majority node-1", faults.CopyOfDataDevice: "node-3 no_majority node-1", faults.CopyOfMachine: "node-3 no_majority node-1",
		faults.CopyOnNewMachine: "node-2 absent_voter node-1", faults.CopyOfNodeFiles: "node-2 absent_voter node-1",
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			c := newOldCopyTest(t, kind)
			if kind != faults.CopyOfMachine { // For that kind, the gateway is the only observer.
				c.restartGateways()
			}
			c.startNodes(c.restored, c.lagging)
			require.Zero(t, c.countLeaders())
			c.stopNodes(c.restored)
			c.startNodes(c.restored)
			require.Zero(t, c.countLeaders(), "a restart must not make the copy trusted")
			require.Equal(t, []string{expectedWait}, c.listWaits())

			c.startNodes(c.absent)
			c.postTransfers(true)
			c.requireRepair()
		})
	}
}

// The lagging node is a leader that has answered without syncing. It loses the transfers, and also the
// sync counters that it has observed meanwhile.
func TestOldCopyFormsNoMajorityWithLeaderThatHadNotSynced(t *testing.T) {
	for _, kind := range []faults.CopyKind{faults.CopyOfDataFiles, faults.CopyOfDataDevice, faults.CopyOnNewMachine, faults.CopyOfNodeFiles} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			c := startOldCopyCluster(t)
			findTailLeader := func() (leader *Node) {
				c.visitReplicas(func(n *Node, status protocol.RangeStatus) {
					if status.IsLeader && keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableEvidence {
						leader = n
					}
				})
				return leader
			}
			index := slices.Index(c.Nodes, findTailLeader())
			c.lagging, c.restored, c.absent = c.Nodes[index], c.Nodes[(index+1)%3], c.Nodes[(index+2)%3]
			c.lagging.Process.DrawJobDelay = func() time.Duration { return time.Hour }
			old := c.injector.CopyDisk(c.restored.Name)
			c.postTransfers(false)
			require.Same(t, c.lagging, findTailLeader())
			c.World.RunFor(300 * time.Millisecond) // The anchor trails the log by 100 ms.
			c.stopNodes(c.Nodes...)
			c.injector.RestoreDisk(c.restored.Name, old, kind)
			c.restartGateways()
			c.startNodes(c.restored, c.lagging)
			require.Zero(t, c.countLeaders())

			c.startNodes(c.absent)
			c.postTransfers(true)
			c.requireRepair()
		})
	}
}

func TestAcceptedLossEndsWaitAndExcludesAbsentStore(t *testing.T) {
	c := newOldCopyTest(t, faults.CopyOfNodeFiles)
	c.restartGateways()
	c.startNodes(c.restored, c.lagging)
	require.ErrorContains(t, c.acceptDataLoss(c.lagging.Name), `no range waits for name="node-3"`)
	require.Zero(t, c.countLeaders())
	require.NoError(t, c.acceptDataLoss(c.absent.Name))
	c.World.RunFor(recoveryDuration)
	require.Contains(t, strings.Join(c.listWaits(), ","), "incomplete")
	loss := &rangeLossTest{run: c.run, t: t, isIdle: true, command: recovery.Command{IsWithoutBackup: true}}
	report, err := loss.runCommand()
	require.ErrorContains(t, err, "--accept-loss")
	loss.command.AcceptedLossID = report.LossId
	_, err = loss.runCommand()
	require.NoError(t, err)
	c.World.RunFor(recoveryDuration)
	c.postTransfers(false)

	c.stopNodes(c.restored, c.lagging)
	abandonedStore := c.absent.Store
	c.lostStores = []protocol.StoreID{abandonedStore}
	c.startNodes(c.Nodes...)
	require.NotEqual(t, abandonedStore, c.absent.Store)
	c.postTransfers(true)
	c.requireRepair()
}

// newRebootTest returns after a power loss of all nodes, in which absent has lost its disk. Of the others, only restored has the transfers.
func newRebootTest(t *testing.T) *oldCopyTest {
	c := startOldCopyCluster(t)
	c.stopNodes(c.lagging)
	c.postTransfers(false)
	c.stopNodes(c.absent, c.restored)
	c.injector.EraseDisk(c.absent.Name)
	for _, n := range c.Nodes {
		require.NoError(t, n.eraseMemory())
	}
	c.startNodes(c.Nodes...)
	return c
}

func TestRebootBesideLostDiskWaitsAndLosesNothing(t *testing.T) {
	c := newRebootTest(t)
	require.Zero(t, c.countLeaders())
	require.NoError(t, c.acceptDataLoss(c.absent.Name))
	c.World.RunFor(recoveryDuration)
	_, err := (&rangeLossTest{run: c.run, t: t, isIdle: true, command: recovery.Command{IsWithoutBackup: true}}).runCommand()
	require.NoError(t, err)
	c.World.RunFor(recoveryDuration)
	c.postTransfers(true)
	c.requireRepair()
}

func TestLossIsNotAcceptedWithoutMajority(t *testing.T) {
	c := newOldCopyTest(t, faults.CopyOfDataFiles)
	c.startNodes(c.restored, c.lagging)
	require.ErrorContains(t, c.acceptDataLoss(c.absent.Name), `have no majority without name="node-1"`)
	c.startNodes(c.absent)
	c.postTransfers(true)
}

// Nothing tells this copy from a power loss, so the transfers are lost until the absent voter returns.
func TestReturningVoterKeepsLostEntriesAndStopsRange(t *testing.T) {
	c := newOldCopyTest(t, faults.CopyOfMachine)
	c.restartGateways()
	c.startNodes(c.restored, c.lagging)
	c.postTransfers(false)
	// The copy's counter overtakes the one that the absent node has observed.
	for index := range 100 {
		callGateway[*kaldenv1.TransferResult](t, c.run, buildFixtureTransfer(index))
	}
	c.stopNodes(c.restored)
	c.startNodes(c.restored)

	absentStore := c.absent.Store
	for _, restarted := range [][]*Node{{c.absent}, c.Nodes} {
		c.stopNodes(restarted...)
		c.startNodes(restarted...)
		require.Contains(t, c.listWaits(), "node-3 conflict node-1")
		require.Equal(t, absentStore, c.absent.Store)
		c.visitReplicas(func(n *Node, status protocol.RangeStatus) {
			isEvidence := keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableEvidence
			require.False(t, isEvidence && status.IsLeader, "%s serves one of two histories", n.Name)
		})
	}

	require.ErrorContains(t, c.acceptDataLoss(c.absent.Name), "restore a backup")
	c.World.RunFor(recoveryDuration)
	require.Contains(t, c.listWaits(), "node-3 conflict node-1")
}

func TestConflictIsFoundAfterReturningVoterHasRetiredTheCopy(t *testing.T) {
	c := newOldCopyTest(t, faults.CopyOfMachine)
	c.restartGateways()
	c.startNode(c.restored)
	c.startNode(c.lagging)
	c.World.RunFor(2 * time.Second)
	require.Positive(t, c.countLeaders())
	absentStore := c.absent.Store
	c.startNodes(c.absent)
	require.Equal(t, 1, c.counts["store_retired"])
	require.Equal(t, absentStore, c.absent.Store)
	require.Contains(t, c.listWaits(), "node-3 conflict node-1")
}

// Directories of storage format 1 have no owner file.
func TestUnownedDirectoryOfOtherClusterOrNodeIsRefused(t *testing.T) {
	for expectedMessage, sourceIndex := range map[string]int{"another cluster": 2, "another node": 0} {
		t.Run(expectedMessage, func(t *testing.T) {
			t.Parallel()
			// Replacing every disk gives the other cluster its own store IDs, and higher replica IDs.
			other := &oldCopyTest{run: newFixtureRun(t, 2), t: t}
			other.AddGateway()
			for _, n := range other.Nodes {
				require.NoError(t, other.waitForRepair())
				other.stopNodes(n)
				other.lostStores, n.disk = append(other.lostStores, n.Store), newDisk()
				other.startNodes(n)
			}
			foreignFiles := other.Nodes[sourceIndex].disk.cloneSynced()
			require.NoError(t, foreignFiles.Remove(dataDirectory+"/owner.json"))
			require.NoError(t, foreignFiles.Remove(anchorFile))

			c := &oldCopyTest{run: newFixtureRun(t, 1), t: t}
			c.AddGateway()
			require.NoError(t, c.waitForRepair())
			mistaken, replicaCount := c.Nodes[2], c.Nodes[0].opened.Store.GetReplicaCount()
			c.stopNodes(mistaken)
			ownFiles := mistaken.disk.files
			var refusal error
			mistaken.disk.files, c.OnNodeFailure = foreignFiles, func(_ *Node, cause error) { refusal = cause }
			expectedFiles, err := readAllFiles(foreignFiles)
			require.NoError(t, err)
			for range 2 {
				refusal = nil
				c.startNodes(mistaken)
				require.ErrorIs(t, refusal, provenance.ErrForeignDirectory)
				require.ErrorContains(t, refusal, expectedMessage)
				c.stopNodes(mistaken)
				actualFiles, err := readAllFiles(mistaken.disk.files)
				require.NoError(t, err)
				require.True(t, maps.Equal(expectedFiles, actualFiles), "the directory has changed")
			}
			for _, n := range c.Nodes[:2] {
				require.Equal(t, replicaCount, n.opened.Store.GetReplicaCount())
			}

			c.stopNodes(c.Nodes...)
			mistaken.disk.files = ownFiles
			c.startNodes(c.Nodes...)
			c.requireRepair()
		})
	}
}
