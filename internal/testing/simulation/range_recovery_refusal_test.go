package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/testing/faults"
)

// requireRefusalWithoutExclusion runs the command with and without --dry-run.
func (c *rangeLossTest) requireRefusalWithoutExclusion(expectedMessage string) {
	_, err := c.newCommand().CheckPlan()
	require.ErrorContains(c.t, err, expectedMessage)
	_, err = c.runCommand()
	require.ErrorContains(c.t, err, expectedMessage)
	require.Empty(c.t, c.survivor.GetStore().ListAbandonedStores())
}

func TestStaleReplicaHidesNoRangeWithoutSurvivor(t *testing.T) {
	splitKeys := [][]byte{keyspace.AppendEvidenceKey(nil, 0, keyspace.EvidenceWindowSize), keyspace.AppendEvidenceKey(nil, 0, 2*keyspace.EvidenceWindowSize)}
	c := loseRangeBesideStaleReplica(t, splitKeys[0], splitKeys[1])
	c.requireRefusalWithoutExclusion(fmt.Sprintf("the evidence range at key=%x has no surviving replica; repeat the command with --backup", splitKeys[0]))
}

// loseRangeBesideStaleReplica makes the survivor miss two splits of a table, and 20 transfers. The middle part is only on the victims,
// which also hold placement's majority.
func loseRangeBesideStaleReplica(t *testing.T, middleKey, lastKey []byte) *rangeLossTest {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 7}, 1)
	c.chooseVictims(middleKey, true)
	c.killNode(c.survivor, true)
	nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == c.survivor })
	var hosts []*Node
	c.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TablePlacement && n != c.survivor {
			hosts = append(hosts, n)
		}
	})
	slices.SortStableFunc(nodes, func(first, second *Node) int { return slices.Index(hosts, second) - slices.Index(hosts, first) })
	for _, key := range [][]byte{middleKey, lastKey} {
		c.splitRange(key)
	}
	c.victims = nodes[:3]
	for _, key := range [][]byte{keyspace.TableAccount.GetStartKey(), keyspace.TableRequest.GetStartKey(), lastKey, keyspace.TableEvidence.GetStartKey(), keyspace.TableJournal.GetStartKey()} {
		c.moveTo(key, nodes[3:])
	}
	c.moveTo(middleKey, c.victims)
	c.postNumberedTransfers(false)
	c.World.RunFor(time.Second)
	c.moveTo(middleKey, c.victims) // A final evidence range has left the hot nodes.
	c.killVictims()
	c.startNode(c.survivor)
	c.World.RunFor(3 * time.Second)
	return c
}

func TestRecoveryWithoutAGatewayNeedsErasedDisks(t *testing.T) {
	c := startTotalLossTest(t, 2)
	c.killVictims()
	c.Gateways[1].Process.Kill(true)
	c.World.RunFor(time.Second)
	for _, expectedMessage := range []string{"name them as lost too", "erase the disks of those nodes and add --disks-erased"} {
		dryRun, printed := c.newCommand(), ""
		dryRun.PrintProgress = func(message string) { printed += message }
		plan, err := dryRun.CheckPlan()
		require.NoError(t, err)
		require.NotEmpty(t, plan.Ranges)
		require.Contains(t, printed, expectedMessage)
		_, err = c.runCommand()
		require.ErrorContains(t, err, expectedMessage)
		require.Empty(t, c.survivor.GetStore().ListAbandonedStores())
		c.command.LostNames = []string{"https://" + c.Gateways[1].name}
	}
	c.command.AreDisksErased = true
	report, err := c.runCommand()
	require.ErrorContains(t, err, "--accept-loss "+report.GetLossId())
	require.Len(t, c.survivor.GetStore().ListAbandonedStores(), 2)
}

func TestGatewayThatFailsAfterThePlanRequiresErasedDisks(t *testing.T) {
	c := startTotalLossTest(t, 2)
	c.killVictims()
	c.World.RunFor(time.Second)
	c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
		if process := c.Gateways[1].Process; step == kaldenv1.RecoverRangesRequest_START && process.IsAlive() {
			process.Kill(true)
		}
		return false
	}
	for _, lostNames := range [][]string{nil, {"https://" + c.Gateways[1].name}} {
		c.command.LostNames = lostNames
		_, err := c.runCommand()
		require.ErrorContains(t, err, "erase the disks of the lost nodes and add --disks-erased")
	}
	c.command.AreDisksErased = true
	report, err := c.runCommand()
	require.ErrorContains(t, err, "--accept-loss "+report.GetLossId())

	// One lost store is a minority.
	c.command.AreDisksErased = false
	c.replaceDisk(c.victims[0])
	c.World.RunFor(time.Second)
	report, err = c.runCommand()
	require.ErrorContains(t, err, "--accept-loss "+report.GetLossId())
}

// After a reboot, the replicas report their waits only once they have asked the other voters.
func TestPlanDeniesNoWaitThatIsStillToBeReported(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.TableRequest.GetStartKey())
	c.moveSystemRangesOffVictims()
	c.killVictims()
	require.NoError(t, c.victims[1].eraseMemory())
	c.startNode(c.victims[1])
	for endTime := c.World.Now() + 5*time.Second; c.World.Now() < endTime; {
		plan, err := c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_PLAN, LostNodes: []string{c.victims[0].Name}})
		if err != nil {
			require.ErrorIs(t, err, recovery.ErrRefused)
		} else {
			require.NotEmpty(t, plan.Ranges)
		}
	}
}

// checkRecoveryFromThirdReplica names both sides of a conflict as lost. The survivor was down while they found it, and then ran beside one of them.
func checkRecoveryFromThirdReplica(t *testing.T, restartsSurvivor bool) {
	c := newOldCopyTest(t, faults.CopyOfMachine)
	c.restartGateways()
	c.startNodes(c.restored, c.lagging)
	c.postTransfers(false)
	c.stopNodes(c.restored)
	c.startNodes(c.absent)
	c.stopNodes(c.absent)
	c.startNodes(c.restored)
	require.Contains(t, c.listWaits(), "node-3 conflict node-1")
	c.stopNodes(c.lagging)
	if c.World.RunFor(3 * time.Second); restartsSurvivor {
		c.stopNodes(c.restored)
		c.startNodes(c.restored)
	}
	loss := &rangeLossTest{run: c.run, t: t, isIdle: true, victims: []*Node{c.absent, c.lagging}, command: recovery.Command{IsWithoutBackup: true}}
	_, err := loss.runCommand()
	require.Empty(t, c.restored.GetStore().ListAbandonedStores(), "the recovery has started")
	require.ErrorContains(t, err, "conflicts with its replica")
}

func TestRecoveryFromThirdReplicaIsRefusedAfterReportOfConflict(t *testing.T) {
	t.Parallel()
	checkRecoveryFromThirdReplica(t, false)
}

func TestRecoveryOfPlacementNamesTheSettingsThatItMayLack(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.loseDisks()
	command, printed := c.newCommand(), ""
	command.PrintProgress, command.HandleReport = func(message string) { printed += message }, func(*kaldenv1.RecoverRangesResponse) error { return nil }
	require.NoError(t, command.Run())
	require.Contains(t, printed, "repeat each `kalden rack prefer`")
}
