package simulation

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
)

// restoredLossTest loses two disks of a cluster that was restored from a snapshot of original.
type restoredLossTest struct {
	*restoreStepTest
	loss     *rangeLossTest
	original *location
}

func startRestoredLossTest(t *testing.T, nodeCount int, settings archive.Settings) *restoredLossTest {
	t.Parallel()
	c := &restoredLossTest{restoreStepTest: startRestoreStepTest(t)}
	for _, accountID := range []string{"payer", "payee"} {
		callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: true})
	}
	c.requireOutcome(kaldenv1.Outcome_COMMITTED, newFinalTransfer("old", "payer", "payee", 1))
	c.original, c.scenario.Cluster.Archive = c.writeLedger(), settings
	c.scenario.Cluster.NodeCount, c.scenario.Cluster.Placement.HotVoterCount = nodeCount, 3
	c.replaceCluster(nil)
	require.NoError(t, c.waitForRepair())
	c.loss = &rangeLossTest{run: c.run, t: t, isIdle: true}
	c.loss.chooseVictims(keyspace.TableRequest.GetStartKey(), false)
	return c
}

// loseDisks follows a hold that no checkpoint has, and that needs an account of the snapshot.
func (c *restoredLossTest) loseDisks() {
	c.checkAnswers()
	c.World.RunFor(3 * time.Second)
	c.loss.openBackup(c.newLocation(maps.Clone(c.backup.primary.files)))
	c.requireOutcome(kaldenv1.Outcome_COMMITTED, &kaldenv1.CreateHoldRequest{
		RequestKey: c.drawKey(), DebitAccountId: "bank", CreditAccountId: "shop", Amount: 1, Currency: "EUR", TimeoutSeconds: 86400,
	})
	c.loss.loseDisks()
}

func (c *restoredLossTest) loseArchiveAfterPasses() {
	c.loss.separateRanges(keyspace.AppendArchiveKey(nil, keyspace.AppendAccountKey(nil, "shop")))
	c.loss.lostKeys = nil // Placement may move other cold ranges to the victims.
	c.killNode(c.loss.survivor, true)
	c.loseDisks()
}

// requireRecovery accepts a possible loss, and returns its ID.
func (c *restoredLossTest) requireRecovery() (lossID string) {
	report, err := c.loss.runCommand()
	if c.loss.command.AcceptedLossID = report.GetLossId(); report.GetLossId() != "" {
		_, err = c.loss.runCommand()
	}
	require.NoError(c.t, err)
	c.World.RunFor(recoveryDuration)
	c.unavailableCount = 0
	if c.checkAnswers(); c.unavailableCount > 0 {
		c.attachAllHistory(c.original)
		c.unavailableCount = 0
		c.checkAnswers()
	}
	require.Zero(c.t, c.unavailableCount)
	c.loss.requireValidLog()
	require.NoError(c.t, c.failure)
	return c.loss.command.AcceptedLossID
}

func TestRestoredClusterRecoversWithoutItsHistory(t *testing.T) {
	c := startRestoredLossTest(t, 3, archive.Settings{})
	c.killNode(c.loss.survivor, true)
	c.loseDisks()
	c.requireRecovery()
}

func TestRestoredClusterRecoversFromSurvivorThatMissedTheHistory(t *testing.T) {
	c := startRestoredLossTest(t, 3, archive.Settings{})
	c.killNode(c.loss.survivor, true)
	c.attachAllHistory(c.original)
	c.loseDisks()
	c.requireRecovery()
}

// The survivor's watermark precedes the first entry that payee has after the snapshot, and a silent gateway makes the recovery check that account.
func TestRestoredClusterChecksAccountsWithoutTheirHistory(t *testing.T) {
	c := startRestoredLossTest(t, 3, archive.Settings{})
	c.loss.postTransfer("first", 10)
	c.World.RunFor(time.Second)
	c.killNode(c.loss.survivor, true)
	c.loss.postTransfer("second", 100)
	c.loseDisks()
	c.loss.command.LostNames = []string{"https://silent"}
	c.loss.command.GatewayURLs = c.loss.command.LostNames
	require.NotEmpty(t, c.requireRecovery())
	require.EqualValues(t, 111, c.loss.readPayee().Balance)
}

func TestRestoredClusterRegainsArchivedPeriods(t *testing.T) {
	c := startRestoredLossTest(t, 6, immediateArchiving)
	c.attachAllHistory(c.original)
	c.loseArchiveAfterPasses()
	c.requireRecovery()
}

func TestGapInArchiveWithoutHistoryIsRefusedBeforeAnyExclusion(t *testing.T) {
	c := startRestoredLossTest(t, 6, immediateArchiving)
	c.loseArchiveAfterPasses()
	c.loss.requireRefusalWithoutExclusion("cannot derive them without the history")
}
