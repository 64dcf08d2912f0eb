package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

// requirePreviewRefusal requires the same refusal from the command and, as a warning, from its dry run.
func (c *rangeLossTest) requirePreviewRefusal(expectedMessage string) *kaldenv1.RecoverRangesResponse {
	var printed []string
	dryRun := c.newCommand()
	dryRun.PrintProgress = func(message string) { printed = append(printed, message) }
	plan, err := dryRun.CheckPlan()
	require.NoError(c.t, err)
	require.Contains(c.t, strings.Join(plan.Warnings, "\n"), expectedMessage)
	require.Contains(c.t, strings.Join(printed, "\n"), expectedMessage)
	report, err := c.runCommandOnce(c.newCommand())
	require.ErrorIs(c.t, err, recovery.ErrBeforeExclusion)
	require.ErrorContains(c.t, err, expectedMessage)
	require.Empty(c.t, c.survivor.GetStore().ListAbandonedStores())
	return report
}

func (c *rangeLossTest) requireRecoveryWithoutFlag(expectedBalance int64) {
	_, err := c.runCommandOnce(c.newCommand())
	require.NoError(c.t, err)
	c.World.RunFor(recoveryDuration)
	require.Equal(c.t, expectedBalance, c.readPayee().Balance)
}

// startLaggingTailTest has the survivor of the tail miss a transfer of the first gateway, and no other lost range.
func startLaggingTailTest(t *testing.T, settings archive.Settings, gatewayCount int) (*rangeLossTest, *kaldenv1.TransferResult) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: settings}, gatewayCount)
	c.separateRanges(keyspace.TableEvidence.GetStartKey())
	c.postTransfer("kept", 1)
	c.World.RunFor(50 * time.Millisecond)
	c.killNode(c.survivor, true)
	paid := c.postTransfer("lost", 7)
	c.World.RunFor(time.Second)
	return c, paid
}

func TestMissingRecordsAreListedBeforeTheExclusion(t *testing.T) {
	c, paid := startLaggingTailTest(t, archive.Settings{}, 1)
	c.loseDisks()
	c.restartGateways()
	report := c.requirePreviewRefusal("at least 1 committed transfers lack their signed record")
	require.Equal(t, paid.TransferId, report.MissingRecords[0].TransferId)
	require.Equal(t, map[string]int64{"payer": -7, "payee": 7}, report.MissingRecords[0].AccountAmounts)

	c.startNode(c.victims[1])
	c.World.RunFor(recoveryDuration)
	callGateway[*kaldenv1.TransferEvidence](t, c.run, &kaldenv1.GetEvidenceRequest{TransferId: paid.TransferId})
}

// The backup precedes the transfer, so only the victims and the killed gateway have had its record.
func TestRecoveryNamesRecordThatTheBackupLacksToo(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.takeBackup()
	staged := c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 7), false)
	c.commitFirstSecondary(staged)
	c.loseDisks()
	c.restartGateways()
	report, err := c.runCommand()
	require.ErrorContains(t, err, "1 committed transfers lack their signed record, also in the backup")
	require.Len(t, report.MissingRecords, 1)
	require.Equal(t, staged.start, report.MissingRecords[0].TransferId)
	require.Greater(t, staged.start, c.command.Backup.RecoveryPoint)
	require.Empty(t, report.LossId)
	c.requireNoRelease()
}

func TestMissingRecordOfArchivedRequestIsListedBeforeTheExclusion(t *testing.T) {
	c, paid := startLaggingTailTest(t, frequentPasses, 1)
	c.World.RunFor(5 * time.Second)
	c.loseDisks()
	c.restartGateways()
	require.Equal(t, paid.TransferId, c.requirePreviewRefusal("at least 1 committed transfers").MissingRecords[0].TransferId)
}

// The survivor of the tail lags, and those of the hot ranges do not. No process has a timestamp or a route.
func TestMissingRecordIsListedFromSurvivorsWithoutTheOracle(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 4}, 1)
	c.victims, c.survivor = c.Nodes[:2], c.Nodes[2]
	c.moveTo(keyspace.TableOracle.GetStartKey(), c.Nodes[:3])
	c.moveTo(keyspace.TableEvidence.GetStartKey(), c.Nodes[:3])
	for _, table := range []keyspace.Table{keyspace.TableRequest, keyspace.TableAccount} {
		c.moveTo(table.GetStartKey(), []*Node{c.Nodes[0], c.Nodes[1], c.Nodes[3]})
	}
	c.killNode(c.survivor, true)
	paid := c.postTransfer("lost", 7)
	c.World.RunFor(time.Second)
	c.loseDisks()
	c.restartGateways()
	require.Equal(t, paid.TransferId, c.requirePreviewRefusal("at least 1 committed transfers").MissingRecords[0].TransferId)
}

func TestRecordThatASourceHasCausesNoRefusal(t *testing.T) {
	t.Run("backup", func(t *testing.T) {
		c, _ := startLaggingTailTest(t, archive.Settings{}, 1)
		c.takeBackup()
		c.loseDisks()
		c.restartGateways()
		c.requireRecoveryWithoutFlag(8)
	})
	t.Run("other gateway", func(t *testing.T) {
		c, _ := startLaggingTailTest(t, archive.Settings{}, 2)
		c.loseDisks()
		c.Gateways[1].Process.Kill(true)
		c.startGateway(c.Gateways[1])
		c.requireRecoveryWithoutFlag(8)
	})
	// The survivor restarts without knowing that its last entries are committed.
	for name, restartsSurvivor := range map[string]bool{"applied entry": false, "unapplied entry": true} {
		t.Run(name, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
			c.separateRanges(keyspace.TableEvidence.GetStartKey())
			c.postTransfer("grouped", 1)
			staged := c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 7), true)
			if c.sendWrites(staged.encodeCommit()); restartsSurvivor {
				c.killNode(c.survivor, true)
			}
			c.loseDisks()
			c.restartGateways()
			c.requireRecoveryWithoutFlag(8)
		})
	}
}

func TestPossibleLossIsRefusedBeforeTheExclusion(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.TableEvidence.GetStartKey(), keyspace.TableRequest.GetStartKey())
	c.killNode(c.survivor, true)
	callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.CancelRequestRequest{RequestKey: "lost"})
	c.loseDisks()
	c.restartGateways()
	require.Nil(t, c.requirePreviewRefusal("an evidence range and a request range are both lost, and gateway "+c.Gateways[0].name+" has restarted"))

	// No disk is left that could return.
	c.replaceDisk(c.victims[1])
	c.World.RunFor(time.Second)
	_, err := c.runCommandOnce(c.newCommand())
	require.NotErrorIs(t, err, recovery.ErrBeforeExclusion)
	require.True(t, slices.Contains(c.survivor.GetStore().ListAbandonedStores(), c.lostStores[0]))
}

// The restarted gateway cannot read the journal, whose three survivors are lossless.
func TestRestartedGatewayTakesNoNewClusterForFormat1(t *testing.T) {
	t.Parallel()
	c, _ := startArchivedHalfLossTest(t, 0, frequentPasses)
	require.True(t, c.World.RunUntil(stageTimeout, func() bool { return c.countPurges() > 0 }))
	c.runLoad(3*time.Second, callInterval)
	c.chooseAllReplicas(keyspace.GetArchiveStartKey())
	c.World.RunFor(3 * time.Second)
	c.killVictims()
	c.restartGateways()
	_, err := c.runCommandOnce(c.newCommand())
	require.NoError(t, err)
}

// Only the survivor of the request range has the commit, and the replay can give that up.
func TestPreviewListsNoRecordThatTheReplayCanGiveUp(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 4}, 1)
	c.victims, c.survivor = c.Nodes[:2], c.Nodes[2]
	for _, key := range [][]byte{keyspace.TableAccount.GetStartKey(), keyspace.TableEvidence.GetStartKey(), keyspace.AppendJournalKey(nil, 0)} {
		c.moveTo(key, c.Nodes[:3])
	}
	c.moveTo(keyspace.TableRequest.GetStartKey(), []*Node{c.Nodes[0], c.Nodes[1], c.Nodes[3]})
	c.killNode(c.survivor, true)
	c.postTransfer("lost", 7)
	c.World.RunFor(200 * time.Millisecond)
	c.loseDisks()
	c.restartGateways()
	require.Nil(t, c.requirePreviewRefusal("only the lost disks may have some acknowledged outcomes"))
	c.requireRecovery(true)
}
