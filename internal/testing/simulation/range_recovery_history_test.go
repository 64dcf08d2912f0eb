package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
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

func (c *restoredLossTest) importTransfers(importID string, count int) {
	request := &kaldenv1.ImportTransfersRequest{ImportId: importID}
	for _, accountID := range []string{importID + "-payer", importID + "-payee"} {
		callGateway[*kaldenv1.Account](c.t, c.run, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: true})
	}
	for index := range count {
		request.Transfers = append(request.Transfers, &kaldenv1.ImportedTransfer{
			Postings:     []*kaldenv1.Posting{{DebitAccountId: importID + "-payer", CreditAccountId: importID + "-payee", Amount: 10, Currency: "EUR"}},
			OriginalTime: fmt.Sprintf("2020-01-%02dT00:00:00Z", index+1),
		})
	}
	require.EqualValues(c.t, count, callGateway[*kaldenv1.ImportTransfersResponse](c.t, c.run, request).CommittedCount)
}

// No checkpoint has the last import, nor the second half of the first.
func TestRestoredClusterRecoversImportsWithoutItsHistory(t *testing.T) {
	c := startRestoredLossTest(t, 3, archive.Settings{})
	c.importTransfers("continued", 2)
	c.World.RunFor(3 * time.Second)
	c.loss.openBackup(c.newLocation(maps.Clone(c.backup.primary.files)))
	c.importTransfers("continued", 4)
	c.importTransfers("new", 2)
	c.loss.loseDisks()
	c.requireRecovery()
	for accountID, expected := range map[string]int64{"continued-payee": 40, "new-payee": 20} {
		require.Equal(t, expected, callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: accountID}).Balance)
	}
}

// The digest of a single transfer can look like that of an import at a later offset, whose predecessor would be in the history.
func TestRestoredClusterRecoversSingleImportedTransferWithoutItsHistory(t *testing.T) {
	c := startRestoredLossTest(t, 3, archive.Settings{})
	request := &kaldenv1.TransferRequest{
		Force: true, OriginalTime: "2020-01-01T00:00:00Z", Postings: []*kaldenv1.Posting{{DebitAccountId: "employer", CreditAccountId: "employee", Amount: 10, Currency: "EUR"}},
	}
	for offset := 0; offset == 0 || offset >= decision.ChainSegmentSize; {
		request.RequestKey = c.drawKey()
		_, offset = decision.CutChainDigest(evidence.ComputeRequestDigest(callers[0], request.RequestKey))
	}
	for _, accountID := range []string{"employer", "employee"} {
		callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR"})
	}
	c.World.RunFor(3 * time.Second)
	c.loss.openBackup(c.newLocation(maps.Clone(c.backup.primary.files)))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, request).Outcome)
	c.loss.loseDisks()
	c.requireRecovery()
	require.EqualValues(t, 10, callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: "employee"}).Balance)
}

func TestRestoredClusterDecidesStartOfImportWithoutItsHistory(t *testing.T) {
	for name, isCommitted := range map[string]bool{"only locks": false, "commit in the survivor's log": true} {
		t.Run(name, func(t *testing.T) {
			c := startRestoredLossTest(t, 3, archive.Settings{})
			record := newTransferRecord(mvcc.Digest{1, 2, 3, 4}, 1)
			record.Transfer.Force, record.Transfer.OriginalTime = true, "2020-01-01T00:00:00.000000000Z"
			posting, expectedBalance := &record.Transfer.Postings[0], 0
			posting.DebitAccountID, posting.CreditAccountID = "employer", "employee"
			for _, accountID := range []string{"employer", "employee"} {
				callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR"})
			}
			c.loss.chooseVictims(keyspace.AppendRequestKey(nil, record.RequestDigest), true)
			if staged := c.loss.stageAttempt(record, true); isCommitted {
				c.loss.isolateSurvivor()
				c.loss.sendWrites(staged.encodeCommit())
				expectedBalance++
			}
			c.loss.loseDisks()
			c.loss.command.IsWithoutBackup = true
			c.loss.command.LostNames = []string{"https://silent"}
			c.loss.command.GatewayURLs = c.loss.command.LostNames
			require.NotEmpty(t, c.requireRecovery())
			require.EqualValues(t, expectedBalance, callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: "employee"}).Balance)
		})
	}
}

func TestRestoredClusterRegainsArchivedPeriods(t *testing.T) {
	c := startRestoredLossTest(t, 6, immediateArchiving)
	c.attachAllHistory(c.original)
	c.loseArchiveAfterPasses()
	c.requireRecovery()
}

// The evidence table has the history, from which the recovery derives the entries that the archive's survivor continues.
func TestArchiveRegainsPeriodsWithoutItsOwnHistory(t *testing.T) {
	c := startRestoredLossTest(t, 6, immediateArchiving)
	c.loss.separateRanges(keyspace.AppendArchiveKey(nil, keyspace.AppendAccountKey(nil, "payee")))
	c.loss.lostKeys = nil // Placement may move other cold ranges to the victims.
	c.killNode(c.loss.survivor, true)
	c.attachAllHistory(c.original)
	c.loss.postTransfer("missed", 10)
	c.loseDisks()
	c.loss.command.IsWithoutBackup = true
	c.loss.requireRecovery(false)
	// The journal already counts the history as attached, so one shard has all of it.
	options := c.newHistoryOptions(c.original, func(request proto.Message) (proto.Message, error) {
		return c.callHistoryService(request, c.World.RunFor)
	})
	options.ShardCount = 1
	c.attachHistory(options)
	c.unavailableCount = 0
	c.checkAnswers()
	require.Zero(t, c.unavailableCount)
	require.Equal(t, []int64{1, 11}, c.loss.listPayeeBalances())
}

func TestGapInArchiveWithoutHistoryIsRefusedBeforeAnyExclusion(t *testing.T) {
	c := startRestoredLossTest(t, 6, immediateArchiving)
	c.loseArchiveAfterPasses()
	c.loss.requireRefusalWithoutExclusion("cannot derive them without the history")
}

// hideStates makes the matching replicas omit their state from each survey, as one that runs a job does.
func (c *rangeLossTest) hideStates(isHidden func(from string) bool) {
	route := c.World.Route
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if isHidden(from) && bytes.Contains(frame, []byte(`"last_term":`)) {
			copy(frame, bytes.ReplaceAll(frame, []byte(`"state":`), []byte(`"other":`)))
		}
		return route(from, to, frame)
	}
}

func TestBusyReplicaHidesNoGapInArchive(t *testing.T) {
	for name, isSurvivorBusy := range map[string]bool{"cold": true, "hot": false} {
		t.Run(name, func(t *testing.T) {
			c := startRestoredLossTest(t, 6, immediateArchiving)
			c.loseArchiveAfterPasses()
			c.loss.hideStates(func(from string) bool { return (from == c.loss.survivor.Process.GetName()) == isSurvivorBusy })
			c.loss.requireRefusalWithoutExclusion("has stayed busy")
		})
	}
}

func TestBusyJournalHidesNoAttachment(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.AppendJournalKey(nil, 0))
	c.loseDisks()
	c.restartGateways()
	c.command.IsWithoutBackup = false
	c.hideStates(func(from string) bool { return from == c.survivor.Process.GetName() })
	c.requireRefusalWithoutExclusion("has stayed busy")
}

// The history is not attached, but no request row continues an earlier one.
func TestColdRangeOfRequestsRegainsPeriodsWithoutHistory(t *testing.T) {
	c := startRestoredLossTest(t, 6, immediateArchiving)
	coldKey := keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey())
	c.loss.splitRange(coldKey)
	c.World.RunFor(3 * time.Second)
	c.loss.separateRanges(coldKey)
	c.loss.lostKeys = nil // Placement may move other cold ranges to the victims.
	c.killNode(c.loss.survivor, true)
	c.requireOutcome(kaldenv1.Outcome_CANCELLED, &kaldenv1.CancelRequestRequest{RequestKey: "missed"})
	c.World.RunFor(3 * time.Second)
	c.loss.loseDisks()
	c.requireRecovery()
	require.Equal(t, kaldenv1.Outcome_CANCELLED, callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer("missed", "payer", "payee", 1)).Outcome)
}
