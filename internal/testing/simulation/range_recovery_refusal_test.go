package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admin"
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
	c.withholdsErasure = true
	c.killVictims()
	c.Gateways[1].Process.Kill(true)
	c.World.RunFor(time.Second)
	for _, expectedMessage := range []string{"name them as lost too", erasureMessage} {
		c.requireWarningAndRefusal(expectedMessage)
		c.command.LostNames, c.command.ForcesExclusion = []string{"https://" + c.Gateways[1].name}, true
	}
	c.command.AreDisksErased = true
	report, err := c.runCommand()
	require.ErrorContains(t, err, "--accept-loss "+report.GetLossId())
	require.Len(t, c.survivor.GetStore().ListAbandonedStores(), 2)
}

// No gateway is missing, but a later one could reach only the lost nodes.
func TestLossOfTheOracleMajorityNeedsErasedDisks(t *testing.T) {
	for name, eraseDisks := range map[string]func(*rangeLossTest){
		"flag":       func(c *rangeLossTest) { c.command.AreDisksErased = true },
		"empty disk": func(c *rangeLossTest) { c.replaceDisk(c.victims[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startTotalLossTest(t, 2)
			c.withholdsErasure = true
			c.killVictims()
			c.World.RunFor(time.Second)
			c.requireWarningAndRefusal(erasureMessage)
			c.command.ForcesExclusion = true
			c.requireWarningAndRefusal(erasureMessage)
			eraseDisks(c)
			c.World.RunFor(time.Second)
			c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
				return step == kaldenv1.RecoverRangesRequest_RELEASE
			}
			_, err := c.runCommand()
			require.ErrorIs(t, err, errInterrupted)
			require.Len(t, c.survivor.GetStore().ListAbandonedStores(), 2)
		})
	}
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

func TestReportOfConflictOutlastsARestartOfTheThirdReplica(t *testing.T) {
	t.Parallel()
	checkRecoveryFromThirdReplica(t, true)
}

func TestRecoveryOfPlacementNamesTheSettingsThatItMayLack(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.loseDisks()
	command, printed := c.newCommand(), ""
	command.PrintProgress, command.HandleReport = func(message string) { printed += message }, func(*kaldenv1.RecoverRangesResponse) error { return nil }
	require.NoError(t, command.Run())
	require.Contains(t, printed, "repeat each drain or decommission")
}

// The survivor misses two changes, and only the second gateway hears of them.
func TestRecoveryOfPlacementRestoresPreferredRacks(t *testing.T) {
	c, expected := startTotalLossTest(t, 2), []string{GetRackName(2), GetRackName(1), GetRackName(0)}
	admin.NewService(c.Gateways[1].Core, &config.Gateway{}, nil).StartAnnouncements(func() error { return nil })
	c.killNode(c.survivor, true)
	for _, racks := range [][]string{expected[1:], expected} {
		require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, client placement.Client) error { return client.PreferRacks(racks) }))
	}
	c.World.RunFor(2 * placement.AnnouncementInterval)
	c.loseDisks()
	c.requireRecovery(false)
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, client placement.Client) error {
		stored, err := client.ReadRackPreference()
		require.Equal(t, placement.RackPreference{Revision: 2, Racks: expected}, stored)
		return err
	}))
}

// The gateway that knows the lost order returns only after the operator has chosen another.
func TestLostRackPreferenceUndoesNoLaterOne(t *testing.T) {
	c, expected := startTotalLossTest(t, 1), []string{GetRackName(2)}
	c.loseDisks()
	c.requireRecovery(false)
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, client placement.Client) error {
		require.NoError(t, client.PreferRacks(expected))
		_, err := client.SupersedeLostRacks(expected)
		return err
	}))
	c.Gateways[0].Recovery.ObserveRackPreference(placement.RackPreference{Revision: 2, Racks: []string{GetRackName(0)}})
	c.requireRecovery(false)
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, client placement.Client) error {
		stored, err := client.ReadRackPreference()
		require.Equal(t, expected, stored.Racks)
		return err
	}))
}

// requireWarningAndRefusal is requireRefusalWithoutExclusion for a refusal that --dry-run only prints.
func (c *rangeLossTest) requireWarningAndRefusal(expectedMessage string) {
	dryRun, printed := c.newCommand(), ""
	dryRun.PrintProgress = func(message string) { printed += message }
	plan, err := dryRun.CheckPlan()
	require.NoError(c.t, err)
	require.NotEmpty(c.t, plan.Ranges)
	require.Contains(c.t, printed, expectedMessage)
	_, err = c.runCommand()
	require.ErrorContains(c.t, err, expectedMessage)
	require.Empty(c.t, c.survivor.GetStore().ListAbandonedStores())
}

func TestDryRunWarnsOfRecordsThatOnlyTheLostDisksMayHave(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.loseDisks()
	for _, hasRestarted := range []bool{false, true} {
		if hasRestarted {
			c.restartGateways()
		}
		dryRun, printed := c.newCommand(), ""
		dryRun.PrintProgress = func(message string) { printed += message }
		_, err := dryRun.CheckPlan()
		require.NoError(t, err)
		require.Equal(t, hasRestarted, strings.Contains(printed, "only the lost disks may have some acknowledged outcomes"))
	}
}

func TestChoiceOfBackupPrecedesTheExclusion(t *testing.T) {
	for expectedMessage, keys := range map[string][][]byte{
		"an evidence tail and a request range are both lost": {keyspace.TableRequest.GetStartKey(), keyspace.TableEvidence.GetStartKey()},
		"may have missed the attachment of a backup":         {keyspace.AppendJournalKey(nil, 0)},
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
			c.separateRanges(keys...)
			c.loseDisks()
			c.restartGateways()
			c.command.IsWithoutBackup = false
			c.requireWarningAndRefusal(expectedMessage)
			c.command.IsWithoutBackup = true
			c.requireRecovery(len(keys) > 1)
		})
	}
}

// Only its signing key shows the other gateway, as it does those of the old cluster after a restore.
func TestChoiceOfBackupPrecedesTheExclusionBesideUnknownSigner(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2)
	c.separateRanges(keyspace.AppendJournalKey(nil, 0))
	c.Gateways[1].Process.Kill(true)
	c.Gateways = c.Gateways[:1]
	c.loseDisks()
	c.command.IsWithoutBackup = false
	_, err := c.runCommand()
	require.ErrorContains(t, err, "may have missed the attachment of a backup")
	require.Empty(t, c.survivor.GetStore().ListAbandonedStores())
}
