package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// restoreStepTest has a fixed ledger, whose reversals and hold changes span three intervals between snapshots.
type restoreStepTest struct {
	snapshotRestoreTest
	keyCount int
	// oldRequests has retries and reads of the old cluster. expectedResponses has that cluster's answers.
	oldRequests, expectedResponses []proto.Message
	// reversedIDs has transfers of 100, of which at most 40 remain.
	reversedIDs []uint64
	// Each step reverses 1 of the transfer drainedID, which has drainedAmount reversed, and updates the hold openHoldID.
	drainedID, openHoldID uint64
	drainedAmount         int64
	unavailableCount      int
}

func startRestoreStepTest(t *testing.T) *restoreStepTest {
	r := startTestRun(t, simworld.New(1), Scenario{Latency: 300 * time.Microsecond, PreserveOrder: true, GatewayCount: 1, Cluster: ClusterOptions{
		NodeCount: 3, MemoryBytes: 1 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 1},
	}})
	c := &restoreStepTest{snapshotRestoreTest: snapshotRestoreTest{client: client{r}, t: t, catalogSigner: r.checkpointSigner}}
	c.startGatewaysAndBackup()
	return c
}

func TestRestoreFromASnapshotSurvivesAKillOfAllProcessesAtEachStep(t *testing.T) {
	t.Parallel()
	c := startRestoreStepTest(t)
	original := c.writeLedger()
	c.replaceCluster(nil)
	c.checkAnswers()
	require.Greater(t, c.unavailableCount, len(c.oldRequests)/2)
	c.checkPartialSupply()
	c.checkRevocationOfCatalogKey(original)

	killCounts := map[string]int{}
	c.attachHistory(c.newHistoryOptions(original, func(request proto.Message) (proto.Message, error) {
		page, _ := request.(*kaldenv1.AttachHistoryRequest)
		if _, isConfirmation := request.(*kaldenv1.ConfirmHistoryRequest); !isConfirmation && len(page.GetRows()) == 0 {
			return c.callHistoryService(request, c.World.RunFor)
		}
		step := fmt.Sprintf("%d %x", page.GetLowTimestamp(), page.GetStartKey())
		if page == nil {
			step = fmt.Sprint(request)
		} else {
			shortenHistoryPage(page, 400)
		}
		// Each write is killed once in flight, and once after its answer.
		switch killCounts[step]++; killCounts[step] {
		case 1:
			sendBackupCall(*c.drawGateway(), request, func(proto.Message, error) {})
			c.World.RunFor(c.World.DrawDuration(0, 8*c.scenario.Latency))
		case 2:
			_, err := c.callHistoryService(request, c.World.RunFor)
			require.NoError(t, err)
		default:
			return c.callHistoryService(request, c.World.RunFor)
		}
		c.restartProcesses()
		c.checkAnswers()
		return nil, errCommandKilled
	}))
	require.Greater(t, len(killCounts), 12)
	require.Zero(t, c.countHistoryRecords())

	c.unavailableCount = 0
	c.checkAnswers()
	require.Zero(t, c.unavailableCount)
	require.Equal(t, []int64{c.drainedAmount}, callGateway[*kaldenv1.Transfer](t, c.run, &kaldenv1.GetTransferRequest{TransferId: c.drainedID}).ReversedAmounts)
	c.completeBackupUnderKills(original)
	require.NoError(t, c.publishStateRoot())
	require.NoError(t, c.failure)
}

func (c *restoreStepTest) drawKey() string {
	c.keyCount++
	return fmt.Sprint("key-", c.keyCount)
}

func (c *restoreStepTest) newReversal(transferID uint64, amounts ...int64) proto.Message {
	return &kaldenv1.ReverseTransferRequest{RequestKey: c.drawKey(), TransferId: transferID, Amounts: amounts}
}

func (c *restoreStepTest) sendRequest(request proto.Message) (response proto.Message, err error) {
	require.NoError(c.t, c.waitForCallback("send a request", func(done func(error)) {
		c.postCall(pendingCall{callers[0], request}, func(answer proto.Message, answerErr error) {
			if page, isPage := answer.(*kaldenv1.ListEntriesResponse); isPage && answerErr == nil {
				page.Timestamp = 0 // It is the time of the call.
			}
			response, err = answer, answerErr
			done(nil)
		})
	}))
	return response, err
}

func (c *restoreStepTest) requireOutcome(expected kaldenv1.Outcome, request proto.Message) (transferID uint64) {
	response, err := c.sendRequest(request)
	require.NoError(c.t, err)
	result := response.(*kaldenv1.TransferResult)
	require.Equal(c.t, expected, result.Outcome, "%v: %v", request, result)
	return result.TransferId
}

func (c *restoreStepTest) commitOldRequest(request proto.Message) (transferID uint64) {
	c.oldRequests = append(c.oldRequests, request)
	return c.requireOutcome(kaldenv1.Outcome_COMMITTED, request)
}

// finishInterval adds more than a bundle of records, so that no restore reads the earlier ones, and then a state root.
func (c *restoreStepTest) finishInterval(addLastRecords func()) {
	var calls []pendingCall
	for range evidence.BundleSize {
		calls = append(calls, pendingCall{callers[0], newFinalTransfer(c.drawKey(), "bank", "shop", 1)})
	}
	_, err := c.sendCalls(calls...)
	require.NoError(c.t, err)
	refused, cancelledKey := newFinalTransfer(c.drawKey(), "bob", "alice", 1e9), c.drawKey()
	c.requireOutcome(kaldenv1.Outcome_REFUSED, refused)
	c.requireOutcome(kaldenv1.Outcome_CANCELLED, &kaldenv1.CancelRequestRequest{RequestKey: cancelledKey})
	c.oldRequests = append(c.oldRequests, refused, newFinalTransfer(cancelledKey, "bank", "alice", 1), &kaldenv1.GetRequestRequest{RequestKey: cancelledKey})
	addLastRecords()
	require.NoError(c.t, c.publishStateRoot())
}

// writeLedger returns the backup. Later steps change only the accounts bank and shop.
func (c *restoreStepTest) writeLedger() *location {
	for _, accountID := range []string{"bank", "shop", "alice", "bob"} {
		callGateway[*kaldenv1.Account](c.t, c.run, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: accountID != "bob"})
	}
	payBob := func() uint64 { return c.commitOldRequest(newFinalTransfer(c.drawKey(), "alice", "bob", 100)) }
	createHold := func(debitAccountID, creditAccountID string) uint64 {
		return c.commitOldRequest(&kaldenv1.CreateHoldRequest{
			RequestKey: c.drawKey(), DebitAccountId: debitAccountID, CreditAccountId: creditAccountID, Amount: 100, Currency: "EUR", TimeoutSeconds: 86400,
		})
	}
	partlyReversedID, reversedID, closedHoldID := payBob(), payBob(), createHold("alice", "bob")
	c.drainedID, c.openHoldID = c.commitOldRequest(newFinalTransfer(c.drawKey(), "bank", "shop", 1000)), createHold("bank", "shop")
	var recentID uint64
	for interval := range 3 {
		c.commitOldRequest(c.newReversal(partlyReversedID, 20))
		c.commitOldRequest(c.newReversal(c.drainedID, 1))
		c.drainedAmount++
		for _, holdID := range []uint64{c.openHoldID, closedHoldID} {
			c.commitOldRequest(&kaldenv1.UpdateHoldRequest{RequestKey: c.drawKey(), HoldId: holdID, Amount: int64(200 + interval)})
			c.commitOldRequest(&kaldenv1.CaptureHoldRequest{RequestKey: c.drawKey(), HoldId: holdID, Amount: new(int64(7)), FinalCapture: new(holdID == closedHoldID && interval == 2)})
		}
		if interval == 1 {
			c.commitOldRequest(c.newReversal(reversedID))
			c.commitOldRequest(&kaldenv1.UpdateAccountRequest{RequestKey: c.drawKey(), Id: "bob", BlockedAmount: new(int64(3))})
			c.commitOldRequest(&kaldenv1.UpdateAccountRequest{RequestKey: c.drawKey(), Id: "shop", OverdraftLimit: new(int64(1e15))})
		}
		// The restore has the records of the last bundle, but not the links of their reversals.
		c.finishInterval(func() {
			recentID = payBob()
			c.commitOldRequest(c.newReversal(recentID, 60))
			c.reversedIDs = append(c.reversedIDs, recentID)
		})
	}
	getCommitTimestamp := func(transferID uint64) uint64 {
		return callGateway[*kaldenv1.Transfer](c.t, c.run, &kaldenv1.GetTransferRequest{TransferId: transferID}).CommitTimestamp
	}
	endTimestamp := getCommitTimestamp(payBob())
	c.reversedIDs = append(c.reversedIDs, partlyReversedID, reversedID)
	for _, transferID := range c.reversedIDs {
		timestamp := getCommitTimestamp(transferID)
		c.oldRequests = append(c.oldRequests, &kaldenv1.GetTransferRequest{TransferId: transferID}, &kaldenv1.GetEvidenceRequest{TransferId: transferID},
			&kaldenv1.GetAccountRequest{Id: "bob", Timestamp: timestamp}, &kaldenv1.ListEntriesRequest{Id: "bob", MinTimestamp: timestamp, MaxTimestamp: endTimestamp})
	}
	c.oldRequests = append(c.oldRequests, &kaldenv1.GetHoldRequest{HoldId: closedHoldID},
		&kaldenv1.ListEntriesRequest{Id: "bob", MaxTimestamp: endTimestamp}, &kaldenv1.ListEntriesRequest{Id: "bob", MaxTimestamp: endTimestamp, Descending: true})
	for _, request := range c.oldRequests {
		response, err := c.sendRequest(request)
		require.NoError(c.t, err)
		c.expectedResponses = append(c.expectedResponses, response)
	}
	callGateway[*kaldenv1.SignedCheckpoint](c.t, c.run, &kaldenv1.GetCheckpointRequest{Wait: true})
	return c.backup.primary
}

func (c *restoreStepTest) restartProcesses() {
	target := faultTarget{c.run}
	names := slices.Concat(target.ListNodes(), target.ListGateways())
	c.injector.Backup.Owner.Kill()
	target.StopProcesses(faults.StopKill, names...)
	target.StartProcesses(names...)
	require.NoError(c.t, c.WaitUntilReady(stageTimeout))
}

// sendUnlessMissing returns nil if request needs history that is not attached.
func (c *restoreStepTest) sendUnlessMissing(request proto.Message) proto.Message {
	response, err := c.sendRequest(request)
	if result, isResult := response.(*kaldenv1.TransferResult); err == nil && isResult && result.Outcome == kaldenv1.Outcome_NOT_ATTEMPTED {
		err = status.Error(codes.Unavailable, result.Message)
	}
	if err == nil {
		return response
	}
	require.Equal(c.t, codes.Unavailable, status.Code(err), "%T{%v}: %v", request, request, err)
	require.ErrorContains(c.t, err, "restore-history", "%T{%v}", request, request)
	c.unavailableCount++
	return nil
}

// checkAnswers requires that new operations commit, and that each call about the past gets its exact answer or none.
func (c *restoreStepTest) checkAnswers() {
	c.requireOutcome(kaldenv1.Outcome_COMMITTED, newFinalTransfer(c.drawKey(), "bank", "shop", 1))
	c.requireOutcome(kaldenv1.Outcome_COMMITTED, &kaldenv1.UpdateHoldRequest{RequestKey: c.drawKey(), HoldId: c.openHoldID, Amount: int64(c.keyCount)})
	require.EqualValues(c.t, 3*7, callGateway[*kaldenv1.Hold](c.t, c.run, &kaldenv1.GetHoldRequest{HoldId: c.openHoldID}).CapturedAmount)
	for index, request := range c.oldRequests {
		if actual, expected := c.sendUnlessMissing(request), c.expectedResponses[index]; actual != nil {
			require.True(c.t, proto.Equal(expected, actual), "%T{%v}: expected %v, actual %v", request, request, expected, actual)
		}
	}
	for _, transferID := range c.reversedIDs {
		if result, isAnswered := c.sendUnlessMissing(c.newReversal(transferID, 41)).(*kaldenv1.TransferResult); isAnswered {
			require.Equal(c.t, kaldenv1.Reason_REVERSAL_EXCEEDS_AMOUNT, result.Reason, "%v", result)
		}
	}
	if result, isAnswered := c.sendUnlessMissing(c.newReversal(c.drainedID, 1)).(*kaldenv1.TransferResult); isAnswered {
		require.Equal(c.t, kaldenv1.Outcome_COMMITTED, result.Outcome, "%v", result)
		c.drainedAmount++
	}
}

// checkPartialSupply requires that a range recovery can read the later outcomes of the partial backup, and only those.
func (c *restoreStepTest) checkPartialSupply() {
	options, stored := c.newVerifyOptions(c.backup.primary), c.backup.getStatus()
	supply, err := restore.OpenSupply(c.t.Context(), options.Store, options.RootKey, false)
	require.NoError(c.t, err)
	leafCount := 0
	countLeaves := func(leaves [][]byte, _ []*kaldenv1.UncommittedRequest) error {
		leafCount += len(leaves)
		return nil
	}
	require.ErrorContains(c.t, supply.VisitOutcomes(c.t.Context(), stored.Base.Timestamp, countLeaves), "is partial")
	require.NoError(c.t, supply.VisitOutcomes(c.t.Context(), stored.Base.Timestamp+1, countLeaves))
	require.GreaterOrEqual(c.t, uint64(leafCount), stored.TreeSize-stored.Base.TreeSize)
}

// checkRevocationOfCatalogKey requires that the partial backup stays valid with its own base, and with no other of the revoked key.
func (c *restoreStepTest) checkRevocationOfCatalogKey(original *location) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		_, err := g.Sealer.RevokeKey(admin.Task, evidence.RevokeKey(c.RootKey, c.catalogSigner.GetCertificate()), "admin", admin.Deadline)
		return err
	}))
	callGateway[*kaldenv1.SignedCheckpoint](c.t, c.run, &kaldenv1.GetCheckpointRequest{Wait: true})
	verifyWithBase := func(base *location) error {
		options := c.newVerifyOptions(c.backup.primary)
		options.BaseStore = c.newVerifyOptions(base).Store
		_, err := restore.Verify(c.t.Context(), options, c.t.TempDir())
		return err
	}
	require.NoError(c.t, verifyWithBase(original))
	forged := c.newLocation(maps.Clone(original.files))
	c.writeSnapshots(forged, 1)
	require.ErrorContains(c.t, verifyWithBase(forged), "does not have the attested list of snapshots")
}

// completeBackupUnderKills kills one writer after its first change of a file, the next after its second, and so on.
func (c *restoreStepTest) completeBackupUnderKills(original *location) {
	target := c.backup.primary
	options := c.newVerifyOptions(target)
	for changeLimit := 1; c.backup.getStatus().Base.TreeSize != 0; changeLimit++ {
		for range changeLimit {
			files := maps.Clone(target.files)
			require.True(c.t, c.World.RunUntil(stageTimeout, func() bool { return !maps.EqualFunc(files, target.files, bytes.Equal) }))
		}
		c.injector.Backup.Owner.Kill()
		if options.BaseStore = nil; c.backup.getStatus().Base.TreeSize != 0 {
			options.BaseStore = c.newVerifyOptions(original).Store
		}
		_, err := restore.Verify(c.t.Context(), options, c.t.TempDir())
		require.NoError(c.t, err, "change_limit=%d", changeLimit)
	}
}
