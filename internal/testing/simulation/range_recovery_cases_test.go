package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// startTotalLossTest has three nodes and no load, so the victims hold the majority of every range. The survivor leads the request range.
func startTotalLossTest(t *testing.T, gatewayCount int) *rangeLossTest {
	return startIdleLossTest(t, ClusterOptions{NodeCount: 3}, gatewayCount)
}

// startIdleLossTest opens the accounts payer and payee. Each table has one range.
func startIdleLossTest(t *testing.T, options ClusterOptions, gatewayCount int) *rangeLossTest {
	options.Bootstrap.RangesPerTable = 1
	return startSeededIdleLossTest(t, 1, options, gatewayCount)
}

func startSeededIdleLossTest(t *testing.T, seed uint64, options ClusterOptions, gatewayCount int) *rangeLossTest {
	t.Parallel()
	options.MemoryBytes, options.Placement.HotVoterCount = 2<<20, cmp.Or(options.Placement.HotVoterCount, 3)
	r, err := newRun(simworld.New(seed), Scenario{Cluster: options, Latency: 300 * time.Microsecond, PreserveOrder: true}, nil)
	require.NoError(t, err)
	closeAfterTest(t, r)
	c := &rangeLossTest{run: r, t: t, isIdle: true, command: recovery.Command{IsWithoutBackup: true}}
	for range gatewayCount {
		r.AddGateway()
	}
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	callGateway[*kaldenv1.Account](t, r, &kaldenv1.OpenAccountRequest{Id: "payer", Currency: "EUR", AllowNegative: true})
	callGateway[*kaldenv1.Account](t, r, &kaldenv1.OpenAccountRequest{Id: "payee", Currency: "EUR", AllowNegative: true})
	require.NoError(t, r.waitForRepair())
	c.World.RunFor(3 * time.Second)
	c.chooseVictims(keyspace.TableRequest.GetStartKey(), true)
	return c
}

func (c *rangeLossTest) postTransfer(requestKey string, amount int64) *kaldenv1.TransferResult {
	return callGateway[*kaldenv1.TransferResult](c.t, c.run, newFinalTransfer(requestKey, "payer", "payee", amount))
}

func (c *rangeLossTest) readPayee() *kaldenv1.Account {
	return callGateway[*kaldenv1.Account](c.t, c.run, &kaldenv1.GetAccountRequest{Id: "payee"})
}

func (c *rangeLossTest) hasQuorumWithoutVictims(descriptor *protocol.Descriptor) bool {
	return descriptor.HasQuorum(func(member protocol.Replica) bool {
		return !slices.ContainsFunc(c.victims, func(victim *Node) bool { return victim.Store == member.Store })
	})
}

// loseDisks also starts the survivor if it is down, and one empty node.
func (c *rangeLossTest) loseDisks() {
	c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		if descriptor := status.Descriptor; status.IsLeader && c.lostKeys != nil && keyspace.GetTable(descriptor.StartKey) >= keyspace.TableAccount {
			survives := c.hasQuorumWithoutVictims(descriptor)
			require.Equal(c.t, !slices.ContainsFunc(c.lostKeys, descriptor.ContainsKey), survives, "placement has moved start_key=%x", descriptor.StartKey)
		}
	})
	c.killVictims()
	c.network.isHealed = true
	if !c.survivor.Process.IsAlive() {
		c.startNode(c.survivor)
	}
	c.replaceDisk(c.victims[0])
	c.World.RunFor(time.Second)
}

// requireRecovery requires the command to succeed, at once or else only after the acceptance of its loss.
func (c *rangeLossTest) requireRecovery(isLossExpected bool) *kaldenv1.RecoverRangesResponse {
	report, err := c.runCommand()
	if isLossExpected {
		require.ErrorContains(c.t, err, "--accept-loss "+report.GetLossId())
		c.requireNoRelease()
		c.command.AcceptedLossID = report.LossId
		report, err = c.runCommand()
	}
	require.NoError(c.t, err, "report=%v", report)
	c.World.RunFor(recoveryDuration)
	return report
}

func (c *rangeLossTest) requireValidLog() *verifier.Report {
	directory := c.t.TempDir()
	exportLog(c.t, c.run, directory)
	report, err := verifier.VerifyExport(c.t.Context(), directory, verifier.Options{RootKey: evidence.GetPublicKey(c.RootKey)})
	require.NoError(c.t, err)
	return report
}

func (c *rangeLossTest) requireNoRelease() {
	_, err := c.runStepOn(c.Gateways[0], &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_RELEASE})
	require.ErrorIs(c.t, err, recovery.ErrRefused)
}

func (c *rangeLossTest) fetchTimestamp() (timestamp uint64) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) (err error) {
		timestamp, err = eventloop.Await(admin.Task, func(done func(uint64, error)) { g.Transactions.GetTimestamp(admin.Deadline, done) })
		return err
	}))
	return timestamp
}

// sendWrites gives each operation 20 ms, and only logs its result.
func (c *rangeLossTest) sendWrites(operations ...[]byte) {
	const timeout = 20 * time.Millisecond
	g := c.Gateways[0]
	for _, operation := range operations {
		g.Process.Post(func() {
			g.Transactions.ExecuteOperation(protocol.KindWrite, mvcc.GetOperationKey(operation), operation, g.Process.Now()+timeout, func(status mvcc.Status, _ []byte, err error) {
				c.t.Logf("write with code=%d has status=%d, error=%v", operation[0], status, err)
			})
		})
		c.World.RunFor(timeout)
	}
}

// stagedAttempt is one whose steps a test sends itself, so no gateway remembers it.
type stagedAttempt struct {
	start, commit uint64
	requestKey    []byte
	// secondaryKeys has the cell, if there is one, and the accounts.
	secondaryKeys, secondaryPrewrites, otherPrewrites [][]byte
}

func (a *stagedAttempt) encodeCommit() []byte {
	return mvcc.AppendCommitRequest(nil, a.requestKey, a.start, a.commit)
}

// commitFirstSecondary writes twice, so that every follower knows that the first entry is committed.
func (c *rangeLossTest) commitFirstSecondary(staged *stagedAttempt) {
	resolution := mvcc.AppendResolveLock(nil, staged.secondaryKeys[0], staged.start, staged.commit)
	c.sendWrites(resolution, resolution)
}

func (c *rangeLossTest) planAttempt(record evidence.Record) *stagedAttempt {
	g := c.Gateways[0]
	record.KeyID, record.TransferID, record.Caller = g.RecordSigner.GetKeyID(), c.fetchTimestamp(), callers[0]
	staged := &stagedAttempt{start: record.TransferID, requestKey: keyspace.AppendRequestKey(nil, record.RequestDigest)}
	identity := &mvcc.Attempt{StartTimestamp: staged.start, Primary: record.RequestDigest, Owner: g.Router.GetOwner()}
	writes, err := ledger.PlanRecord(&record)
	require.NoError(c.t, err)
	writes.VisitPrewrites(identity, func(key, prewrite []byte) {
		staged.secondaryKeys, staged.secondaryPrewrites = append(staged.secondaryKeys, slices.Clone(key)), append(staged.secondaryPrewrites, prewrite)
	})
	stored := g.RecordSigner.SignRecords([][]byte{evidence.AppendRecord(nil, &record)})[0]
	staged.otherPrewrites = [][]byte{
		mvcc.AppendPrewriteRequest(nil, staged.requestKey, identity, writes.Fingerprint[:]),
		mvcc.AppendPrewriteEvidence(nil, keyspace.AppendEvidenceKey(nil, 0, staged.start), identity, stored),
	}
	return staged
}

// stageAttempt takes the locks of record. Without hasAllLocks it omits those that lagging survivors of the tail and the request range would lack.
func (c *rangeLossTest) stageAttempt(record evidence.Record, hasAllLocks bool) *stagedAttempt {
	staged := c.planAttempt(record)
	for keyspace.GetTailIndex(staged.start, c.Gateways[0].Transactions.GetTailSchedule().GetLatestCount()) != 0 {
		staged = c.planAttempt(record) // Its record is in the first tail.
	}
	if hasAllLocks {
		c.sendWrites(staged.otherPrewrites...)
	}
	c.sendWrites(staged.secondaryPrewrites...)
	staged.commit = c.fetchTimestamp()
	return staged
}

func newTransferRecord(digest mvcc.Digest, amount int64) evidence.Record {
	return evidence.Record{Header: evidence.Header{RequestDigest: digest}, Type: evidence.TypeTransfer, Transfer: evidence.Transfer{
		Postings: []evidence.Posting{{DebitAccountID: "payer", CreditAccountID: "payee", Amount: amount, Currency: "EUR"}},
	}}
}

// appendToSurvivorOnly leaves operations as uncommitted entries in the log of the survivor, and kills that.
func (c *rangeLossTest) appendToSurvivorOnly(operations ...[]byte) {
	c.isolateSurvivor()
	c.sendWrites(operations...)
	c.World.RunFor(50 * time.Millisecond)
	c.killNode(c.survivor, true)
	c.World.RunFor(3 * time.Second)
}

func TestRecoveryKeepsRollbackOfCommitThatOnlySurvivorHas(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.appendToSurvivorOnly(c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 5000), true).encodeCommit())
	c.postTransfer("later", 100)
	c.World.RunFor(3 * time.Second)
	c.loseDisks()
	c.requireRecovery(false)
	require.EqualValues(t, 100, c.readPayee().Balance)
}

func TestRecoveryPrefersCommitToCancellationThatOnlySurvivorHas(t *testing.T) {
	c := startTotalLossTest(t, 1)
	key := keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest(callers[0], "payment"))
	c.appendToSurvivorOnly(mvcc.AppendCancelRequest(nil, key, c.fetchTimestamp(), 0))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.postTransfer("payment", 100).Outcome)
	c.loseDisks()
	c.requireRecovery(false)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.postTransfer("payment", 100).Outcome)
	require.EqualValues(t, 100, c.readPayee().Balance)
}

func TestRecoveryRollsBackUnansweredCommitWithoutRecord(t *testing.T) {
	c := startTotalLossTest(t, 1)
	staged := c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 5000), false)
	c.isolateSurvivor()
	c.sendWrites(mvcc.AppendPrewriteRequest(nil, staged.requestKey, &mvcc.Attempt{StartTimestamp: staged.start}, nil), staged.encodeCommit())
	c.loseDisks()
	report := c.requireRecovery(false)
	require.Len(t, report.UndecidedAttempts, 1)
	require.False(t, report.UndecidedAttempts[0].MayBeAcknowledged)
	require.Zero(t, c.readPayee().Balance)
}

func TestRecoveryTakesRefusalsAndCancellationsFromGateway(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.CancelRequestRequest{RequestKey: "cancelled"})
	refused := newFinalTransfer("refused", "payer", "later", 1)
	require.Equal(t, kaldenv1.Outcome_REFUSED, callGateway[*kaldenv1.TransferResult](t, c.run, refused).Outcome)
	callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "later", Currency: "EUR"})
	c.loseDisks()
	c.requireRecovery(false)
	require.Equal(t, kaldenv1.Outcome_CANCELLED, c.postTransfer("cancelled", 1).Outcome)
	require.Equal(t, kaldenv1.Outcome_REFUSED, callGateway[*kaldenv1.TransferResult](t, c.run, refused).Outcome)
}

func TestRecoveryWaitsForAcceptanceUnlessEveryGatewayRemembers(t *testing.T) {
	for _, reason := range []string{"has restarted", "has not answered"} {
		t.Run(reason, func(t *testing.T) {
			c := startTotalLossTest(t, 2)
			c.killNode(c.survivor, true)
			c.World.RunFor(time.Second)
			paid, failed := c.postTransfer("lost", 7), c.Gateways[0]
			c.loseDisks()
			if failed.Process.Kill(true); reason == "has restarted" {
				c.startGateway(failed)
			} else {
				c.Gateways = c.Gateways[1:] // Only its certificate names it.
			}
			report := c.requireRecovery(true)
			require.Len(t, report.LossReasons, 1)
			require.Contains(t, report.LossReasons[0], failed.name+" "+reason)
			require.Positive(t, report.UnverifiedTimestamp)
			require.Less(t, report.UnverifiedTimestamp, paid.TransferId)
		})
	}
}

func TestRecoveryCompletesHoldWhoseCellHasCommitted(t *testing.T) {
	c := startTotalLossTest(t, 1)
	staged := c.stageAttempt(evidence.Record{Header: evidence.Header{RequestDigest: mvcc.Digest{1}}, Type: evidence.TypeHold, Hold: &evidence.Hold{
		Posting: evidence.Posting{DebitAccountID: "payee", CreditAccountID: "payer", Amount: 7, Currency: "EUR"}, TimeoutSeconds: 3600,
	}}, true)
	c.commitFirstSecondary(staged)
	c.loseDisks()
	require.Empty(t, c.requireRecovery(false).UndecidedAttempts)
	require.EqualValues(t, 7, c.readPayee().Held)
}

func TestRecoveryCommitsPrefixOfImport(t *testing.T) {
	c := startTotalLossTest(t, 1)
	var links []*stagedAttempt
	for offset := range byte(4) {
		record := newTransferRecord(mvcc.Digest{1, 2, 3, 4, 0, offset}, 1)
		posting := &record.Transfer.Postings[0]
		posting.DebitAccountID, posting.CreditAccountID = fmt.Sprint("payer-", offset), fmt.Sprint("payee-", offset)
		for _, accountID := range []string{posting.DebitAccountID, posting.CreditAccountID} {
			callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR"})
		}
		record.Transfer.Force, record.Transfer.OriginalTime = true, "2020-01-01T00:00:00.000000000Z"
		links = append(links, c.stageAttempt(record, true))
	}
	c.commitFirstSecondary(links[2])
	c.loseDisks()
	c.restartGateways()
	require.Len(t, c.requireRecovery(true).UndecidedAttempts, 3)
	for offset, expected := range []int64{1, 1, 1, 0} {
		require.Equal(t, expected, callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: fmt.Sprint("payee-", offset)}).Balance)
	}
}

func TestRecoveryListsAccountChangesWithoutRecord(t *testing.T) {
	for _, record := range []evidence.Record{
		{Type: evidence.TypeOpening, Opening: evidence.Opening{AccountID: "carol", Currency: "EUR"}},
		{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "payee", Status: evidence.StatusFrozen}},
	} {
		t.Run(record.Type.String(), func(t *testing.T) {
			c := startTotalLossTest(t, 1)
			staged := c.stageAttempt(record, false)
			c.commitFirstSecondary(staged)
			c.loseDisks()
			report, err := c.runCommand()
			require.ErrorContains(t, err, "1 committed transfers lack their signed record")
			require.Equal(t, staged.commit, report.MissingRecords[0].CommitTimestamp)
			c.requireNoRelease()
		})
	}
}

func TestRecoveryListsLostTransferThatSuppliedRecordReverses(t *testing.T) {
	c := startTotalLossTest(t, 2)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	paid, failed := c.postTransfer("lost", 7), c.Gateways[0]
	slices.Reverse(c.Gateways)
	reversal := callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.ReverseTransferRequest{RequestKey: "reversal", TransferId: paid.TransferId})
	require.Equal(t, kaldenv1.Outcome_COMMITTED, reversal.Outcome)
	c.loseDisks()
	failed.Process.Kill(true)
	c.startGateway(failed)
	report, err := c.runCommand()
	require.ErrorContains(t, err, "lack their signed record")
	require.Equal(t, paid.TransferId, report.MissingRecords[0].TransferId)
}

func TestRecoveryRefusesToForkCheckpointOfGateway(t *testing.T) {
	c := startTotalLossTest(t, 2)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	c.postTransfer("lost", 7)
	c.World.RunFor(4 * time.Second)
	c.loseDisks()
	c.Gateways[0].Process.Kill(true)
	c.startGateway(c.Gateways[0])
	_, err := c.runCommand()
	require.ErrorContains(t, err, "the log would fork")
	c.requireNoRelease()
}

func TestRecoveryRefusesBackupOfOtherClusterAndBackupAfterAcceptedLoss(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	c.postTransfer("lost", 7)
	c.takeBackup()
	c.loseDisks()
	c.restartGateways()
	own := *c.command.Backup
	c.command.Backup.CheckpointKeyID++
	_, err := c.runCommand()
	require.ErrorContains(t, err, "belongs to another cluster")
	c.command.Backup.CheckpointKeyID, c.command.Backup.ClusterID = own.CheckpointKeyID, "predecessor"
	_, err = c.runCommand()
	require.ErrorContains(t, err, "belongs to another cluster")

	c.command.Backup, c.stopBefore = nil, func(step kaldenv1.RecoverRangesRequest_Step) bool {
		return step == kaldenv1.RecoverRangesRequest_RELEASE
	}
	report, _ := c.runCommand()
	c.command.AcceptedLossID = report.LossId
	_, err = c.runCommand()
	require.ErrorIs(t, err, errInterrupted)
	c.command.Backup = &own
	_, err = c.runCommand()
	require.ErrorContains(t, err, "an earlier run has completed the ranges without")
}

func TestRecoveryOfOracleSurvivesTailChangesAndIgnoresGatewayClock(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	var transferIDs []uint64
	for _, tailCount := range []int{3, 2} {
		require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error { return g.SetTailCount(admin, tailCount) }))
		for index := range 10 {
			transferIDs = append(transferIDs, c.postTransfer(fmt.Sprint(tailCount, "-", index), 1).TransferId)
		}
	}
	c.takeBackup()
	c.loseDisks()
	c.restartGateways()
	c.Gateways[0].Process.ClockStep = 30 * 24 * time.Hour
	c.requireRecovery(true)
	for _, transferID := range transferIDs {
		callGateway[*kaldenv1.TransferEvidence](t, c.run, &kaldenv1.GetEvidenceRequest{TransferId: transferID})
	}
	require.WithinDuration(t, c.World.GetTrueTime(), time.Unix(0, int64(c.fetchTimestamp())), 10*time.Second)
}

// startFirstTailLossTest gives the victims the majority of the oracle and of the first of two tails.
func startFirstTailLossTest(t *testing.T) *rangeLossTest {
	return startFirstTailLossTestWithArchive(t, archive.Settings{})
}

func startFirstTailLossTestWithArchive(t *testing.T, settings archive.Settings) *rangeLossTest {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 4, Bootstrap: placement.BootstrapOptions{TailCount: 2}, Archive: settings}, 1)
	c.victims, c.survivor = c.Nodes[:2], c.Nodes[2]
	c.moveTo(keyspace.TableOracle.GetStartKey(), c.Nodes[:3])
	c.moveTo(keyspace.AppendEvidenceKey(nil, 0, 1<<63), c.Nodes[:3])
	c.moveTo(keyspace.AppendEvidenceKey(nil, 1, 1<<63), c.Nodes[1:])
	return c
}

func TestRecoveryRefusesCommitThatCompleteTailLacks(t *testing.T) {
	c := startFirstTailLossTest(t)
	c.moveTo(keyspace.TableRequest.GetStartKey(), c.Nodes[1:])
	c.World.RunFor(3 * time.Second)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	staged := c.planAttempt(newTransferRecord(mvcc.Digest{1}, 7))
	for keyspace.GetTailIndex(staged.start, 2) != 1 {
		staged = c.planAttempt(newTransferRecord(mvcc.Digest{1}, 7))
	}
	c.sendWrites(staged.otherPrewrites...) // Its record is in the first tail.
	staged.commit = c.fetchTimestamp()
	c.sendWrites(staged.encodeCommit())
	c.loseDisks()
	_, err := c.runCommand()
	require.ErrorContains(t, err, "no record in the complete evidence range")
	c.requireNoRelease()
}

// The second tail is complete, and has no row that would show the decrease. Only the backup has the records.
func TestRecoveryOfOracleThatMissedDecreaseOfTails(t *testing.T) {
	c := startFirstTailLossTest(t)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error { return g.SetTailCount(admin, 1) }))
	for index := range 10 {
		c.postTransfer(fmt.Sprint(index), 1)
	}
	c.takeBackup()
	c.command.Backup.IsAttested = true // The command then samples no records, so only the rows show the change.
	c.loseDisks()
	c.restartGateways()
	report, err := c.recoverRanges()
	require.NoError(t, err)
	countRanges := func(table string) int {
		return len(slices.DeleteFunc(slices.Clone(report.Ranges), func(lost *kaldenv1.RecoveredRange) bool { return lost.Table != table }))
	}
	require.Equal(t, 1, countRanges("evidence"))
	c.World.RunFor(recoveryDuration)
	require.EqualValues(t, 10, c.readPayee().Balance)
	require.True(t, c.Gateways[0].Transactions.GetTailSchedule().Changes[0].IsAutomatic, "the oracle has not lost the change")
	c.requireValidLog()
}

// The first tail is complete, and one tail would explain its rows too. Only the backup has the records of the second.
func TestRecoveryOfOracleThatMissedIncreaseOfTails(t *testing.T) {
	c := startFirstTailLossTest(t)
	setTailCount := func(tailCount int) {
		require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error { return g.SetTailCount(admin, tailCount) }))
	}
	setTailCount(1)
	c.moveTo(keyspace.AppendEvidenceKey(nil, 0, 1<<63), c.Nodes[1:])
	c.moveTo(keyspace.AppendEvidenceKey(nil, 1, 1<<63), c.Nodes[:3])
	c.World.RunFor(time.Second)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	setTailCount(2)
	for index := range 10 {
		c.postTransfer(fmt.Sprint(index), 1)
	}
	c.takeBackup()
	c.command.Backup.IsAttested = true // The command then samples no records, so only the rows show the change.
	c.loseDisks()
	c.restartGateways()
	_, err := c.recoverRanges()
	require.NoError(t, err)
	c.World.RunFor(recoveryDuration)
	require.EqualValues(t, 10, c.readPayee().Balance)
	changes := c.Gateways[0].Transactions.GetTailSchedule().Changes
	require.True(t, changes[len(changes)-1].IsAutomatic, "the oracle has not lost the change")
	c.requireValidLog()
}

// The paused gateway has had a timestamp since the survivor's last entry, but none since the change.
func TestPausedGatewayHidesNoMissedChangeOfTails(t *testing.T) {
	c := startFirstTailLossTest(t)
	paused := c.AddGateway()
	require.NoError(t, c.WaitUntilReady(stageTimeout))
	c.killNode(c.survivor, true)
	c.World.RunFor(3 * time.Second)
	paused.Process.SetPaused(true)
	c.Gateways = c.Gateways[:1]
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error { return g.SetTailCount(admin, 1) }))
	for index := range 10 {
		c.postTransfer(fmt.Sprint(index), 1)
	}
	c.takeBackup()
	c.loseDisks()
	c.restartGateways()
	paused.Process.SetPaused(false)
	c.Gateways = append(c.Gateways, paused)
	_, err := c.recoverRanges()
	require.NoError(t, err)
	c.World.RunFor(recoveryDuration)
	require.EqualValues(t, 10, c.readPayee().Balance)
	c.requireValidLog()
}

func TestRecoveryOfJournalKeepsAttachment(t *testing.T) {
	const backupID = 7
	for _, restartsGateway := range []bool{false, true} {
		t.Run(fmt.Sprint(restartsGateway), func(t *testing.T) {
			c := startTotalLossTest(t, 1)
			readAttachment := func() (current sealer.Attachment, releaseErr error) {
				require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) (err error) {
					_, releaseErr = g.Sealer.GetRelease(admin.Task, g.Sealer.GetLastHead(), admin.Deadline)
					current, err = g.Sealer.ReadAttachment(admin.Task, admin.Deadline)
					return err
				}))
				return current, releaseErr
			}
			c.killNode(c.survivor, true)
			c.World.RunFor(time.Second)
			require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
				_, err := g.Backup.PrepareBackup(admin.Task, &kaldenv1.PrepareBackupRequest{BackupId: backupID, Attach: true, Epoch: 1}, admin.Deadline)
				return err
			}))
			before, _ := readAttachment()
			c.takeBackup()
			c.loseDisks()
			if c.command.Backup.ID, c.command.Backup.IsAttached = backupID, true; restartsGateway {
				c.restartGateways()
			} else {
				c.command.Backup = nil
			}
			c.requireRecovery(restartsGateway)
			after, releaseErr := readAttachment()
			require.EqualValues(t, backupID, after.BackupID)
			require.Equal(t, restartsGateway, errors.Is(releaseErr, sealer.ErrBackupBehind))
			require.True(t, restartsGateway || after.Release.Timestamp == before.Release.Timestamp)
		})
	}
}

// startExcludedStores begins a recovery, and then lets only the victims and a restarted gateway run. That keeps its saved exclusions if it has taken part.
func startExcludedStores(t *testing.T) *rangeLossTest {
	c := startTotalLossTest(t, 1)
	var saved []protocol.StoreID
	restoreExclusions := func() {
		c.Gateways[0].Recovery.RestoreExclusions(saved, func(stores []protocol.StoreID) error {
			saved = stores
			return nil
		})
	}
	restoreExclusions()
	c.killVictims()
	c.World.RunFor(time.Second)
	c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
		return step == kaldenv1.RecoverRangesRequest_RELEASE
	}
	_, err := c.runCommand()
	require.ErrorIs(t, err, errInterrupted)

	c.killNode(c.survivor, true)
	c.restartGateways()
	restoreExclusions()
	defer c.dropCounterAnswers(c.Gateways[0])()
	for _, victim := range c.victims {
		c.startNode(victim)
	}
	c.World.RunFor(10 * time.Second)
	return c
}

func TestRestartedGatewayRejectsExcludedStores(t *testing.T) {
	require.Error(t, startExcludedStores(t).Gateways[0].CheckReadiness())
}

func TestInformedGatewayRetiresExcludedStores(t *testing.T) {
	c := startExcludedStores(t)
	c.World.RunFor(3 * time.Second)
	uninformed := c.AddGateway()
	c.World.RunFor(10 * time.Second)
	require.Error(t, uninformed.CheckReadiness())
}

// The gateway that has the deposit is silent in the first run. That must not offer a loss whose acceptance would be refused.
func TestRecoveryOffersNoLossOfSpentDeposit(t *testing.T) {
	for _, sequel := range []string{"restart", "reconnection"} {
		t.Run(sequel, func(t *testing.T) {
			c := startTotalLossTest(t, 2)
			callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR"})
			c.World.RunFor(3 * time.Second)
			c.killNode(c.survivor, true)
			for _, transfer := range []proto.Message{newFinalTransfer("deposit", "payer", "carol", 7), newFinalTransfer("spending", "carol", "payee", 7)} {
				callGateway[*kaldenv1.TransferResult](t, c.run, transfer)
				slices.Reverse(c.Gateways)
			}
			c.loseDisks()
			gateways := c.Gateways
			if sequel == "restart" {
				c.Gateways[0].Process.Kill(true)
				c.startGateway(c.Gateways[0])
			} else {
				c.Gateways = gateways[1:]
			}
			report, err := c.runCommand()
			require.ErrorContains(t, err, `needs an earlier record of account_id="carol"`)
			require.Empty(t, report.GetLossId())
			c.requireNoRelease()
			if c.Gateways = gateways; sequel == "reconnection" {
				c.requireRecovery(false)
				require.EqualValues(t, 7, c.readPayee().Balance)
			}
		})
	}
}

// The replacement has run since before the survivor's lag, but the replaced gateway has answered afterwards.
func TestRecoveryDoesNotTakeReplacementForReplacedGateway(t *testing.T) {
	for _, sequel := range []string{"loss", "restart"} {
		t.Run(sequel, func(t *testing.T) {
			c := startTotalLossTest(t, 1)
			replaced, replacement := c.Gateways[0], &Gateway{name: "replacement"}
			replacement.RecordSigner = evidence.CertifyKey(c.RootKey, evidence.DeriveKey(replacement.name), evidence.PurposeRecords, replaced.name)
			c.Gateways = append(c.Gateways, replacement)
			c.startGateway(replacement)
			c.World.RunFor(5 * time.Second)
			c.killNode(c.survivor, true)
			c.postTransfer("acknowledged", 1)
			replaced.Process.Kill(true)
			c.loseDisks()
			if sequel == "restart" {
				c.startGateway(replaced)
				replacement.name = "a-replacement" // It supplies first.
			}
			c.Gateways = slices.DeleteFunc(c.Gateways, func(g *Gateway) bool { return !g.Process.IsAlive() })
			report, err := c.runCommand()
			require.ErrorContains(t, err, "--accept-loss")
			require.Contains(t, fmt.Sprint(report.LossReasons), replaced.name)
		})
	}
}

func TestNewKeyDoesNotHideRestartOfGateway(t *testing.T) {
	c := startTotalLossTest(t, 2)
	restarted := c.Gateways[1]
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	restarted.Process.Kill(true)
	restarted.RecordSigner = evidence.CertifyKey(c.RootKey, evidence.DeriveKey("rotated"), evidence.PurposeRecords, restarted.name)
	c.startGateway(restarted)
	require.NoError(t, c.WaitUntilReady(stageTimeout))
	c.loseDisks()
	report, err := c.runCommand()
	require.ErrorContains(t, err, "--accept-loss")
	require.Contains(t, fmt.Sprint(report.LossReasons), restarted.name+" has restarted")
}

func TestRecoveryRefusesEvidenceRowInAnotherTail(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.loseDisks()
	c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
		return step == kaldenv1.RecoverRangesRequest_REPLAY
	}
	_, err := c.runCommand()
	require.ErrorIs(t, err, errInterrupted)
	identity := &mvcc.Attempt{StartTimestamp: c.fetchTimestamp()}
	c.sendWrites(mvcc.AppendPrivileged(nil, mvcc.AppendPrewriteEvidence(nil, keyspace.AppendEvidenceKey(nil, 1, identity.StartTimestamp), identity, []byte("record"))))
	c.stopBefore = nil
	_, err = c.runCommand()
	require.ErrorContains(t, err, "tail_index=1")
	c.requireNoRelease()
}

func TestRecoveryKeepsRangeIncompleteThatDiffersFromEvidence(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.TableAccount.GetStartKey())
	c.commitFirstSecondary(c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 7), false))
	c.loseDisks()
	_, err := c.runCommand()
	require.ErrorContains(t, err, "differs from the evidence table")
	c.requireNoRelease()
}

// The gateway fails with the disks, in the middle of several imports and while messages are lost.
func TestRecoveryLeavesImportsRepeatable(t *testing.T) {
	const importCount, transferCount = 4, 12
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := startSeededIdleLossTest(t, seed, ClusterOptions{NodeCount: 6, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2}}, 1)
			var imports []*kaldenv1.ImportTransfersRequest
			for importIndex := range importCount {
				request := &kaldenv1.ImportTransfersRequest{ImportId: fmt.Sprint("import-", importIndex)}
				formatAccountID := func(index int) string { return fmt.Sprint("account-", importIndex, "-", index%transferCount) }
				for index := range transferCount {
					callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: formatAccountID(index), Currency: "EUR"})
					request.Transfers = append(request.Transfers, &kaldenv1.ImportedTransfer{
						Postings:     []*kaldenv1.Posting{{DebitAccountId: formatAccountID(index), CreditAccountId: formatAccountID(index + 1), Amount: 1, Currency: "EUR"}},
						OriginalTime: fmt.Sprintf("2020-01-%02dT00:00:00Z", index+1),
					})
				}
				imports = append(imports, request)
			}
			c.separateRanges([]byte{byte(keyspace.TableRequest)}, []byte{byte(keyspace.TableRequest), 0xff}, []byte{byte(keyspace.TableAccount)})
			c.lostKeys = nil // Any later move only adds a case.
			if c.drawChance(0.7) {
				c.killNode(c.survivor, true)
			}
			c.World.RunFor(500 * time.Millisecond)
			committedCount := 0
			startImports := func() {
				g := c.Gateways[0]
				for _, request := range imports {
					call := ledger.NewImportCall(callers[0], request)
					g.Process.Post(func() {
						call.Start(g.Ledger, g.Process.Now()+defaultCallTimeout, func() {
							response, _ := call.GetResult()
							committedCount += int(response.GetCommittedCount())
						})
					})
				}
			}
			c.network.isHealed, c.network.lossRate = false, 0.1
			startImports()
			c.World.RunUntil(time.Second, func() bool { return committedCount > 0 })
			c.World.RunFor(c.World.DrawDuration(0, 10*time.Millisecond))
			c.restartGateways()
			isEvidenceLost := false
			c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
				isEvidenceLost = isEvidenceLost || keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableEvidence && !c.hasQuorumWithoutVictims(status.Descriptor)
			})
			c.loseDisks()

			report, err := c.recoverRanges()
			if report.GetMissingRecordCount() > 0 {
				require.True(t, isEvidenceLost, "records can be missing only if placement has moved the tail to the victims")
				require.Contains(t, fmt.Sprint(report.Ranges), "evidence")
				require.ErrorIs(t, err, recovery.ErrRefused)
				c.requireNoRelease()
				return
			}
			require.NoError(t, err)
			c.World.RunFor(recoveryDuration)
			committedCount = 0
			startImports()
			c.World.RunFor(defaultCallTimeout)
			require.Equal(t, importCount*transferCount, committedCount)
			require.EqualValues(t, committedCount, c.requireValidLog().TransferCount)
		})
	}
}

func TestRecoveryRemembersGatewayThatHasSupplied(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	c.postTransfer("lagged", 7)
	c.loseDisks()
	c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
		return step == kaldenv1.RecoverRangesRequest_REPLAY
	}
	_, err := c.runCommand()
	require.ErrorIs(t, err, errInterrupted)
	c.restartGateways()
	c.stopBefore = nil
	c.requireRecovery(false)
	require.EqualValues(t, 7, c.readPayee().Balance)
}

// sendUnansweredTransfer cuts all links of sender at the primary commit of a transfer of 7, until World.Route is reset.
func (c *rangeLossTest) sendUnansweredTransfer(sender *Gateway, requestKey, creditAccountID string, deliversCommit bool) {
	c.sendUnansweredPosting(sender, requestKey, "payer", creditAccountID, deliversCommit)
}

func (c *rangeLossTest) sendUnansweredPosting(sender *Gateway, requestKey, debitAccountID, creditAccountID string, deliversCommit bool) {
	c.sendUnansweredRequest(sender, requestKey, newFinalTransfer(requestKey, debitAccountID, creditAccountID, 7), deliversCommit)
}

func (c *rangeLossTest) sendUnansweredRequest(sender *Gateway, requestKey string, request proto.Message, deliversCommit bool) {
	c.sendUnansweredCall(sender, evidence.ComputeRequestDigest(callers[0], requestKey), request, deliversCommit)
}

func (c *rangeLossTest) sendUnansweredCall(sender *Gateway, digest mvcc.Digest, request proto.Message, deliversCommit bool) {
	key, route, isCut := keyspace.AppendRequestKey(nil, digest), c.World.Route, false
	commit := mvcc.AppendCommitRequest(nil, key, 1, 2)
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		isCommit := !isCut && bytes.Contains(frame, commit[:bytes.Index(commit, key)+len(key)])
		if isCut = isCut || isCommit; isCut && strings.Contains(from+to, sender.name) && (!isCommit || !deliversCommit) {
			return nil
		}
		return route(from, to, frame)
	}
	startFixtureCall(sender, request, func(proto.Message, error) {})
	require.True(c.t, c.World.RunUntil(time.Second, func() bool { return isCut }))
	c.World.RunFor(10 * time.Millisecond)
}

func TestRecoveryFindsWhichUnansweredCommitsAreSealed(t *testing.T) {
	c := startTotalLossTest(t, 4)
	c.killNode(c.survivor, true)
	c.World.RunFor(3 * time.Second)
	route := c.World.Route
	for index, sender := range c.Gateways[1:] {
		startFixtureCall(sender, newFinalTransfer(sender.name, "payer", "payee", 100), func(proto.Message, error) {})
		c.World.RunFor(time.Second)
		c.sendUnansweredTransfer(sender, fmt.Sprint(index), "payee", index == 1)
	}
	c.World.RunFor(10 * time.Second)
	c.loseDisks()
	c.World.Route = route
	c.requireRecovery(false)
	require.EqualValues(t, 307, c.readPayee().Balance)
}

// No search could find the sealed half. Its sealer names it after any number of bundles, and any gateway within the last.
func TestRecoveryFindsSealedHalfOfManyUnansweredCommits(t *testing.T) {
	const commitCount = 60
	for _, sequel := range []string{"full bundle", "restart of the sealer"} {
		t.Run(sequel, func(t *testing.T) {
			c := startTotalLossTest(t, 3)
			c.killNode(c.survivor, true)
			c.World.RunFor(3 * time.Second)
			sealerIndex := slices.IndexFunc(c.Gateways, func(g *Gateway) bool { return g.Sealer.IsActive() })
			c.Gateways[0], c.Gateways[sealerIndex] = c.Gateways[sealerIndex], c.Gateways[0]
			sender, route := c.Gateways[1], c.World.Route
			c.sendUnansweredCommits(sender, commitCount)
			c.World.RunFor(15 * time.Second)
			expectedBalance := commitCount / 2
			for ; sequel == "full bundle" && expectedBalance < commitCount/2+evidence.BundleSize; expectedBalance++ {
				c.postTransfer(fmt.Sprint("later-", expectedBalance), 1)
			}
			c.World.RunFor(3 * time.Second)
			c.loseDisks()
			if c.World.Route = route; sequel != "full bundle" {
				c.Gateways[0].Process.Kill(true)
				c.startGateway(c.Gateways[0])
			}
			c.requireRecovery(sequel != "full bundle")
			require.EqualValues(t, expectedBalance, c.readPayee().Balance)
		})
	}
}

// sendUnansweredCommits cuts sender off once it has sent commitCount primary commits, of which every second one arrives.
func (c *rangeLossTest) sendUnansweredCommits(sender *Gateway, commitCount int) {
	route, isSent := c.World.Route, map[int]bool{}
	var commits [][]byte
	for index := range commitCount {
		key := keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest(callers[0], fmt.Sprint(index)))
		commit := mvcc.AppendCommitRequest(nil, key, 1, 2)
		commits = append(commits, commit[:bytes.Index(commit, key)+len(key)])
		startFixtureCall(sender, newFinalTransfer(fmt.Sprint(index), "payer", "payee", 1), func(proto.Message, error) {})
	}
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if strings.Contains(from+to, sender.name) && len(isSent) == commitCount {
			return nil
		}
		for index, commit := range commits {
			if offset := bytes.Index(frame, commit); offset >= 0 {
				isSent[index] = true
				frame[offset+len(commit)-1] ^= byte(index % 2) // The commit of another key has no effect.
			}
		}
		return route(from, to, frame)
	}
	c.World.RunFor(time.Second)
	require.Len(c.t, isSent, commitCount)
}

func TestRecoveryAssumesUnansweredCreditThatWasSpent(t *testing.T) {
	c := startTotalLossTest(t, 2)
	callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR"})
	c.killNode(c.survivor, true)
	c.postTransfer("first", 1)
	c.World.RunFor(time.Second)
	slices.Reverse(c.Gateways)
	route := c.World.Route
	c.sendUnansweredTransfer(c.Gateways[1], "unanswered", "carol", true)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer("spending", "carol", "payee", 7)).Outcome)
	c.loseDisks()
	c.World.Route = route
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.requireRecovery(true).UndecidedAttempts[0].AssumedOutcome)
	require.EqualValues(t, 8, c.readPayee().Balance)
}

// The older void would free the funds too, but another void has closed its hold. The newer deposit has committed.
func TestRecoveryAssumesNoSecondReleaseOfHold(t *testing.T) {
	c := startTotalLossTest(t, 3)
	callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR"})
	callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer("funding", "payer", "carol", 14))
	var holdID uint64
	for _, requestKey := range []string{"pending", "voided"} {
		holdID = callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.CreateHoldRequest{
			RequestKey: requestKey, DebitAccountId: "carol", CreditAccountId: "payee", Amount: 7, Currency: "EUR", TimeoutSeconds: 3600,
		}).TransferId
	}
	c.World.RunFor(3 * time.Second)
	c.killNode(c.survivor, true)
	for _, sender := range c.Gateways[1:] {
		startFixtureCall(sender, newFinalTransfer(sender.name, "payer", "payee", 1), func(proto.Message, error) {})
	}
	c.World.RunFor(time.Second)
	route := c.World.Route
	c.dropFrames("gateway", []byte("signed_checkpoint"))
	c.sendUnansweredRequest(c.Gateways[1], "rolled-back", &kaldenv1.VoidHoldRequest{RequestKey: "rolled-back", HoldId: holdID}, false)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.VoidHoldRequest{RequestKey: "void", HoldId: holdID}).Outcome)
	c.sendUnansweredTransfer(c.Gateways[2], "deposit", "carol", true)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer("spending", "carol", "payee", 14)).Outcome)
	c.loseDisks()
	c.World.Route = route
	c.Gateways[0].Process.Kill(false) // It keeps its records, but not what it has read.
	recent := c.Gateways[0].Transactions.AppendRecentOutcomes(nil)
	c.startGateway(c.Gateways[0])
	require.NoError(t, c.Gateways[0].Transactions.InheritOutcomes(recent))
	c.requireRecovery(true)
	carol := callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: "carol"})
	require.Equal(t, [2]int64{7, 7}, [2]int64{carol.Balance, carol.Held})
	c.requireValidLog()
}

func TestRecoveryAssumesUnansweredDebitThatLaterRecordNeeds(t *testing.T) {
	for _, sequel := range []string{"reversal", "closing"} {
		t.Run(sequel, func(t *testing.T) {
			c := startTotalLossTest(t, 2)
			callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR"})
			callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer("deposit", "payer", "carol", 7))
			c.killNode(c.survivor, true)
			c.postTransfer("first", 10)
			c.World.RunFor(time.Second)
			slices.Reverse(c.Gateways)
			route := c.World.Route
			c.sendUnansweredPosting(c.Gateways[1], "unanswered", "carol", "payee", true)
			entries := callGateway[*kaldenv1.ListEntriesResponse](t, c.run, &kaldenv1.ListEntriesRequest{Id: "carol"}).Entries
			require.Len(t, entries, 2)
			var request proto.Message = &kaldenv1.ReverseTransferRequest{RequestKey: sequel, TransferId: max(entries[0].TransferId, entries[1].TransferId)}
			if sequel == "closing" {
				request = &kaldenv1.UpdateAccountRequest{RequestKey: sequel, Id: "carol", Status: kaldenv1.Account_CLOSED}
			}
			require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, request).Outcome)
			c.loseDisks()
			c.World.Route = route
			require.Equal(t, kaldenv1.Outcome_COMMITTED, c.requireRecovery(true).UndecidedAttempts[0].AssumedOutcome)
		})
	}
}

// The gateway loses its links just after it has sent a primary commit, and the resolvers finish that.
func TestRecoveryOfUnansweredCommitThatLostReplicasFinished(t *testing.T) {
	for _, sequel := range []string{"reconnection", "checkpoint", "read", "nothing"} {
		t.Run(sequel, func(t *testing.T) {
			c := startTotalLossTest(t, 2)
			c.killNode(c.survivor, true)
			c.postTransfer("first", 1)
			c.World.RunFor(time.Second)
			slices.Reverse(c.Gateways)
			sender, route := c.Gateways[1], c.World.Route
			c.sendUnansweredTransfer(sender, "unanswered", "payee", true)
			switch sequel {
			case "read":
				require.EqualValues(t, 8, c.readPayee().Balance)
			case "checkpoint":
				c.World.RunFor(10 * time.Second)
			case "reconnection":
				c.World.RunFor(stageTimeout + 20*time.Second)
				c.World.Route = route
				c.World.RunFor(10 * time.Second)
				require.Empty(t, sender.Transactions.ListRecentOutcomes().Unanswered)
			}
			c.loseDisks()
			c.World.Route = route

			report := c.requireRecovery(sequel == "read")
			if sequel == "read" || sequel == "nothing" {
				require.Len(t, report.UndecidedAttempts, 1)
			}
			if sequel == "nothing" {
				require.EqualValues(t, 1, c.readPayee().Balance)
			} else {
				require.EqualValues(t, 8, c.readPayee().Balance)
			}
		})
	}
}

// Of two unanswered commits only the second has arrived, and a read has shown that.
func TestRecoveryKeepsUnansweredCommitThatReadHasShown(t *testing.T) {
	c := startTotalLossTest(t, 3)
	callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR"})
	c.killNode(c.survivor, true)
	for range c.Gateways {
		c.postTransfer(c.Gateways[0].name, 1)
		c.Gateways = append(c.Gateways[1:], c.Gateways[0])
	}
	route := c.World.Route
	c.sendUnansweredTransfer(c.Gateways[1], "rolled-back", "carol", false)
	c.sendUnansweredTransfer(c.Gateways[2], "committed", "payee", true)
	readBalances := func() []int64 {
		return []int64{callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: "carol"}).Balance, c.readPayee().Balance}
	}
	require.Equal(t, []int64{0, 10}, readBalances())
	c.loseDisks()
	c.World.Route = route
	c.requireRecovery(true)
	require.Equal(t, []int64{0, 10}, readBalances())
}

// dropFrames loses each frame with content whose sender's name contains sender.
func (c *rangeLossTest) dropFrames(sender string, content []byte) {
	route := c.World.Route
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if strings.Contains(from, sender) && bytes.Contains(frame, content) {
			return nil
		}
		return route(from, to, frame)
	}
}

// loseExpiryOfHold leaves one gateway, which has seen the hold closed, by a record that was never sealed.
func loseExpiryOfHold(t *testing.T) *rangeLossTest {
	c := startTotalLossTest(t, 2)
	if c.Gateways[0].Sealer.IsActive() {
		slices.Reverse(c.Gateways)
	}
	remaining, lost, route := c.Gateways[0], c.Gateways[1], c.World.Route
	hold := callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.CreateHoldRequest{
		RequestKey: "hold", DebitAccountId: "payee", CreditAccountId: "payer", Amount: 7, Currency: "EUR", TimeoutSeconds: 1,
	})
	digest := evidence.ComputeExpiryDigest(hold.TransferId)
	c.dropFrames(remaining.name, digest[:])
	withoutTakeover := c.World.Route
	c.dropFrames(lost.name, digest[:])
	require.True(t, c.World.RunUntil(stageTimeout, func() bool {
		return remaining.Sealer.GetLastHead().Timestamp > hold.CommitTimestamp+uint64(time.Second)
	}))
	require.EqualValues(t, 7, c.readPayee().Held)
	c.killNode(c.survivor, true)
	c.World.Route = withoutTakeover
	c.dropFrames("gateway", []byte("signed_checkpoint"))
	c.World.RunFor(15 * time.Second)
	require.Zero(t, c.readPayee().Held)
	lost.Process.Kill(true)
	c.loseDisks()
	c.World.Route, c.Gateways = route, c.Gateways[:1]
	return c
}

func TestHoldExpiresAgainAfterLossOfItsExpiry(t *testing.T) {
	c := loseExpiryOfHold(t)
	c.requireRecovery(true)
	c.World.RunFor(5 * time.Second)
	require.Zero(t, c.readPayee().Held)
}

// The gateway describes itself, but cannot run the step SUPPLY_RECENT.
func TestHoldExpiresAgainOnAGatewayThatSuppliedNothing(t *testing.T) {
	c := loseExpiryOfHold(t)
	command := c.newCommand()
	sendStep := command.SendStep
	command.ForcesExclusion, command.AreDisksErased = true, true
	command.SendStep = func(url string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
		if request.Step == kaldenv1.RecoverRangesRequest_SUPPLY_RECENT {
			return nil, adminlog.ErrNoNodeAnswers
		}
		return sendStep(url, request)
	}
	report, err := c.runCommandOnce(command)
	require.ErrorContains(t, err, "--accept-loss")
	command.AcceptedLossID = report.LossId
	_, err = c.runCommandOnce(command)
	require.NoError(t, err)
	c.World.RunFor(recoveryDuration + 5*time.Second)
	require.Zero(t, c.readPayee().Held)
}

// An attempt starts before the backup's checkpoint, and commits after it.
func TestRecoveryReportsWindowBelowCheckpointOfBackup(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	startTimestamp := c.fetchTimestamp()
	c.takeBackup()
	c.command.Backup.MinUncoveredTimestamp = startTimestamp
	c.loseDisks()
	c.restartGateways()
	require.Less(t, c.requireRecovery(true).UnverifiedTimestamp, startTimestamp)
}

func TestRecoveryRemembersLostCommitThatRestartedGatewayHadRead(t *testing.T) {
	c := startTotalLossTest(t, 2)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	c.postTransfer("lost", 7)
	slices.Reverse(c.Gateways)
	require.True(t, c.postTransfer("lost", 7).Replayed)
	c.loseDisks()
	for _, restarted := range slices.Backward(c.Gateways) {
		restarted.Process.Kill(true)
		c.startGateway(restarted)
		_, err := c.runCommand()
		require.ErrorContains(t, err, "1 committed transfers lack their signed record")
	}
}

func TestRecoveryRefusesStateRootOfUnverifiedTime(t *testing.T) {
	c := startTotalLossTest(t, 1)
	root := evidence.Record{Header: evidence.Header{RequestDigest: mvcc.Digest{1}}, Type: evidence.TypeStateRoot, StateRoot: &evidence.StateRoot{CutoffTimestamp: c.fetchTimestamp()}}
	c.sendWrites(c.stageAttempt(root, true).encodeCommit())
	c.loseDisks()
	c.restartGateways()
	_, err := c.runCommand()
	require.ErrorContains(t, err, "the state root")
}
