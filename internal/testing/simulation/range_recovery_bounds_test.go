package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

// These tests cover how a recovery finds what its survivors lack.

// separateRanges makes the nodes of the first key the survivor and the victims. It moves the ranges of keys to them, and all others to the other three nodes.
func (c *rangeLossTest) separateRanges(keys ...[]byte) {
	var descriptors []*protocol.Descriptor
	c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		if status.IsLeader && keyspace.GetTable(status.Descriptor.StartKey) >= keyspace.TableAccount {
			descriptors = append(descriptors, status.Descriptor)
		}
	})
	c.chooseVictims(keys[0], false)
	members := append([]*Node{c.survivor}, c.victims...)
	for _, descriptor := range descriptors {
		isLost := slices.ContainsFunc(keys, descriptor.ContainsKey)
		c.moveTo(descriptor.StartKey, slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(members, n) != isLost }))
	}
	c.lostKeys = keys
}

// moveTo also pins the layout until killVictims.
func (c *rangeLossTest) moveTo(key []byte, nodes []*Node) {
	c.isLayoutPinned = true
	require.NoError(c.t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		return moveRange(admin, key, []protocol.Location{nodes[0].GetLocation(), nodes[1].GetLocation(), nodes[2].GetLocation()})
	}))
}

// prepareClockStep moves the wall clocks of the nodes, and returns the function that makes the ledger clock follow.
func (c *rangeLossTest) prepareClockStep(offset time.Duration) (stepClock func()) {
	for _, n := range c.Nodes {
		n.Process.ClockStep += offset
	}
	c.World.RunFor(4 * time.Second)
	return func() {
		require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
			_, err := eventloop.Await(admin.Task, func(done func(oracle.ClockStatus, error)) {
				g.Oracle.StepClock(c.World.GetTrueTime().Add(offset), admin.Deadline, done)
			})
			return err
		}))
	}
}

// listPayeeBalances also requires that each entry has its details.
func (c *rangeLossTest) listPayeeBalances() (balances []int64) {
	for _, entry := range callGateway[*kaldenv1.ListEntriesResponse](c.t, c.run, &kaldenv1.ListEntriesRequest{Id: "payee"}).Entries {
		balances = append(balances, entry.Balance)
	}
	g, isRead := c.Gateways[0], false
	g.Process.Post(func() {
		g.Transactions.ReadStatementWithEvidence(txn.StatementQuery{AccountID: "payee", IncludesDetails: true, Limit: 100}, g.Process.Now()+defaultCallTimeout, func(page txn.StatementPage, err error) {
			isRead = assert.NoError(c.t, err) && assert.Empty(c.t, page.Evidence)
		})
	})
	require.True(c.t, c.World.RunUntil(defaultCallTimeout, func() bool { return isRead }))
	return balances
}

var frequentPasses = archive.Settings{PeriodDuration: time.Second, PurgeDelay: time.Millisecond, CheckInterval: 50 * time.Millisecond}

func TestRecoveryIgnoresUncommittedEntriesInWatermark(t *testing.T) {
	c := startTotalLossTest(t, 1)
	key := keyspace.AppendEvidenceKey(nil, 0, 1)
	c.chooseVictims(key, true)
	c.appendToSurvivorOnly(mvcc.AppendCloseRange(nil, key, c.fetchTimestamp()+uint64(5*time.Second)))
	c.postTransfer("lagged", 7)
	c.loseDisks()
	c.requireRecovery(false)
	require.EqualValues(t, 7, c.readPayee().Balance)
}

func TestRecoveryDropsUncommittedCoverageOfColdRange(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
	startKey := keyspace.AppendArchiveKey(nil, keyspace.TableAccount.GetStartKey())
	c.separateRanges(startKey)
	c.chooseVictims(startKey, true)
	c.appendToSurvivorOnly(mvcc.AppendArchiveRows(nil, startKey, keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetEndKey()), c.fetchTimestamp()+uint64(time.Minute), nil))
	c.postTransfer("lagged", 7)
	c.World.RunFor(3 * time.Second)
	c.loseDisks()
	c.requireRecovery(false)
	require.Equal(t, []int64{7}, c.listPayeeBalances())
}

func TestRecoveryReplaysAttemptAcrossClockStep(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.TableAccount.GetStartKey())
	stepClock := c.prepareClockStep(10 * time.Minute)
	// The writes after isolateSurvivor have no time for an election.
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: c.lostKeys[0], Targets: []protocol.Location{c.victims[0].GetLocation()}})
		return err
	}))
	staged := c.planAttempt(newTransferRecord(mvcc.Digest{1}, 100))
	c.sendWrites(staged.otherPrewrites...)
	stepClock()
	c.World.RunFor(200 * time.Millisecond)
	c.postTransfer("first", 1)
	c.postTransfer("second", 10)
	c.World.RunFor(100 * time.Millisecond)
	c.isolateSurvivor()
	c.sendWrites(staged.secondaryPrewrites...)
	staged.commit = c.fetchTimestamp()
	c.sendWrites(staged.encodeCommit())
	c.World.RunFor(5 * time.Second)
	require.EqualValues(t, 111, c.readPayee().Balance)
	c.loseDisks()
	c.requireRecovery(false)
	require.Equal(t, []int64{1, 11, 111}, c.listPayeeBalances())
}

func TestRecoveryOfColdRangeReplaysEntryOfOldLock(t *testing.T) {
	settings := frequentPasses
	settings.PeriodDuration = 5 * time.Second
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: settings}, 1)
	c.World.RunFor(2 * settings.PeriodDuration)
	c.separateRanges(keyspace.GetArchiveStartKey())
	stepClock := c.prepareClockStep(2 * time.Hour)
	c.postTransfer("first", 1)
	c.World.RunFor(time.Second)
	c.postTransfer("second", 10)
	c.sendWrites(c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 100), true).encodeCommit())
	stepClock()
	c.World.RunFor(time.Second) // A pass ends before the locks are resolved.
	c.isolateSurvivor()
	c.World.RunFor(3 * settings.PeriodDuration)
	require.EqualValues(t, 111, c.readPayee().Balance)
	c.loseDisks()
	c.requireRecovery(false)
	require.Equal(t, []int64{1, 11, 111}, c.listPayeeBalances())
}

// The survivor has several periods that ended while the attempt held its locks, but not the one with its entries.
func TestRecoveryOfColdRangeReplaysEntryOfLockThatOutlastsPeriods(t *testing.T) {
	settings := frequentPasses
	settings.PeriodDuration = time.Second
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 9, Archive: settings}, 1)
	c.separateRanges(keyspace.GetArchiveStartKey())
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == c.survivor || slices.Contains(c.victims, n) })
	c.moveTo(keyspace.TableRequest.GetStartKey(), others[3:])
	for _, accountID := range []string{"other-payer", "other-payee"} {
		callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: true})
	}
	c.postTransfer("first", 1)
	digest, route := mvcc.Digest{1, 2, 3, 4, 5, 6, 7, 8}, c.World.Route
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if strings.Contains(from, "node") && bytes.Contains(frame, digest[:]) && frame[0] == protocol.FrameRequest {
			return nil // No resolver reads the primary.
		}
		return route(from, to, frame)
	}
	// The locks of the evidence stop the sealer, so the test commits that one itself.
	staged := c.stageAttempt(newTransferRecord(digest, 100), true)
	c.sendWrites(staged.encodeCommit(), mvcc.AppendResolveLock(nil, keyspace.AppendEvidenceKey(nil, 0, staged.start), staged.start, staged.commit))
	for index := range evidence.BundleSize * 2 { // The replay starts at a bundle.
		callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer(fmt.Sprint("other-", index), "other-payer", "other-payee", 1))
		c.World.RunFor(20 * time.Millisecond)
	}
	c.killNode(c.survivor, true)
	c.World.Route = route
	c.World.RunFor(3 * time.Second)
	c.postTransfer("later", 10)
	c.World.RunFor(5 * time.Second)
	c.lostKeys = nil
	c.loseDisks()
	c.requireRecovery(false)
	require.Equal(t, []int64{1, 101, 111}, c.listPayeeBalances())
}

func TestRecoveryOfColdRangeSkipsTheRecordsThatItHasArchived(t *testing.T) {
	settings := frequentPasses
	settings.PeriodDuration = time.Second
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: settings}, 1)
	c.separateRanges(keyspace.GetArchiveStartKey())
	const archivedCount = evidence.BundleSize + 10 // The replay starts at a bundle.
	for index := range archivedCount {
		c.postTransfer(fmt.Sprint("archived-", index), 1)
	}
	c.World.RunFor(3 * time.Second)
	c.postTransfer("later", 10) // The pages of its period have a watermark after the earlier transfers.
	c.World.RunFor(3 * time.Second)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	c.postTransfer("lagged", 100)
	c.World.RunFor(3 * time.Second)
	c.loseDisks()
	report, err := c.runCommand()
	require.NoError(t, err)
	require.Less(t, report.OutcomeCount, uint64(archivedCount/2))
	require.True(t, c.postTransfer("lagged", 100).Replayed)
	newest := callGateway[*kaldenv1.ListEntriesResponse](t, c.run, &kaldenv1.ListEntriesRequest{Id: "payee", Descending: true, PageSize: 3}).Entries
	require.Equal(t, []int64{archivedCount + 110, archivedCount + 10, archivedCount}, []int64{newest[0].Balance, newest[1].Balance, newest[2].Balance})
}

func TestRecoveryOfTailAndArchiveNeedsNoBackupOfPurgedBound(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
	c.separateRanges(keyspace.GetArchiveStartKey(), keyspace.TableEvidence.GetStartKey())
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	c.postTransfer("lagged", 7)
	c.World.RunFor(3 * time.Second)
	c.loseDisks()
	c.requireRecovery(false)
	require.True(t, c.postTransfer("lagged", 7).Replayed)
	require.Equal(t, []int64{7}, c.listPayeeBalances())
}

// The balances have a transfer of which no table has a row. Its record is lost, or only the checkpoint shows that none is.
func TestRecoveryGivesUpNoCommitThatAccountsHavePurged(t *testing.T) {
	for _, sequel := range []string{"crash", "orderly restart"} {
		t.Run(sequel, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
			c.separateRanges(keyspace.GetArchiveStartKey(), keyspace.TableEvidence.GetStartKey(), keyspace.AppendJournalKey(nil, 0))
			c.killNode(c.survivor, true)
			c.World.RunFor(time.Second)
			c.postTransfer("purged", 7)
			c.World.RunFor(3 * time.Second)
			c.loseDisks()
			head, recent := c.Gateways[0].Sealer.GetLastHead(), c.Gateways[0].Transactions.AppendRecentOutcomes(nil)
			if c.restartGateways(); sequel != "crash" {
				require.NoError(t, c.Gateways[0].Transactions.InheritOutcomes(recent))
			}
			report, err := c.runCommand()
			require.ErrorContains(t, err, "has archived a commit after timestamp=")
			require.Empty(t, report.GetLossId())
			if c.requireNoRelease(); sequel != "crash" {
				c.command.KeptCheckpoint = &evidence.Checkpoint{TreeSize: head.Tree.Size, RootHash: head.Tree.ComputeRoot(nil), Timestamp: head.Timestamp}
				c.requireRecovery(true)
				require.Equal(t, []int64{7}, c.listPayeeBalances())
			}
		})
	}
}

// The complete range has purged the cell of a voided hold, whose account is in the lost one.
func TestRecoveryGivesUpNoVoidWhoseCellIsPurged(t *testing.T) {
	c := startSeededIdleLossTest(t, 1, ClusterOptions{NodeCount: 6, Archive: frequentPasses, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2}}, 1)
	accountKey, holdID := keyspace.AppendAccountKey(nil, "payee"), uint64(0)
	for index := 0; holdID == 0 || keyspace.AppendCellKey(nil, keyspace.CellID{RecordID: holdID})[1]>>7 == accountKey[1]>>7; index++ {
		holdID = callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.CreateHoldRequest{
			RequestKey: fmt.Sprint(index), DebitAccountId: "payee", CreditAccountId: "payer", Amount: 7, Currency: "EUR", TimeoutSeconds: 3600,
		}).TransferId
	}
	c.World.RunFor(3 * time.Second)
	c.separateRanges(keyspace.GetArchiveStartKey(), keyspace.TableEvidence.GetStartKey(), keyspace.AppendJournalKey(nil, 0), accountKey)
	c.lostKeys = nil // Placement may move a request range to the victims.
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.VoidHoldRequest{RequestKey: "void", HoldId: holdID}).Outcome)
	c.World.RunFor(3 * time.Second)
	c.loseDisks()
	c.restartGateways()
	report, err := c.runCommand()
	require.ErrorContains(t, err, "may have closed a hold")
	require.Empty(t, report.GetLossId())
}

func TestRecoveryOfFullEvidenceRangeTakesBackupInSecondRun(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.TableEvidence.GetStartKey())
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	paid := c.postTransfer("lagged", 7)
	splitKey := keyspace.AlignEvidenceKey(keyspace.AppendEvidenceKey(nil, 0, c.fetchTimestamp()+keyspace.EvidenceWindowSize))
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: splitKey})
		return err
	}))
	c.moveTo(splitKey, slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == c.survivor || slices.Contains(c.victims, n) }))
	c.takeBackup()
	c.loseDisks()
	c.restartGateways()
	backup := c.command.Backup
	c.command.Backup = nil
	for range 2 {
		_, err := c.runCommand()
		require.ErrorContains(t, err, "repeat the command with --backup")
	}
	c.command.Backup = backup
	c.requireRecovery(false)
	callGateway[*kaldenv1.TransferEvidence](t, c.run, &kaldenv1.GetEvidenceRequest{TransferId: paid.TransferId})
}

func TestRecoveryFromSurvivorOfFormat1TakesItsRefusalsFromBackup(t *testing.T) {
	t.Parallel()
	r := newFixtureRun(t, 2)
	loadFixtureStores(t, r, filepath.Join("testdata/format-1", fixtureStoresFile))
	c := &rangeLossTest{run: r, t: t, isIdle: true, command: recovery.Command{IsWithoutBackup: true}, survivor: r.Nodes[0], victims: r.Nodes[1:]}
	// Earlier releases upgraded beside a dead node. This one needs it, so it gets its unconverted files back afterwards.
	unconvertedFiles, err := c.survivor.disk.cloneTorn(c.World.GetRandom(), 1)
	require.NoError(t, err)
	c.World.RunFor(10 * time.Second)
	require.NoError(t, c.survivor.killProcess(true))
	c.survivor.disk.files = unconvertedFiles
	r.AddGateway()
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	c.World.RunFor(5 * time.Second)
	c.takeBackup()
	// The backup has a cancellation that the survivor has missed before the upgrade.
	backup, visitNewer, digest := c.command.Backup, c.command.VisitBackup, evidence.ComputeRequestDigest(callers[0], "cancelled")
	cancellation := &kaldenv1.UncommittedRequest{RequestDigest: digest[:], Cancelled: true, Timestamp: c.Gateways[0].Sealer.GetLastHead().UncommittedFrom - 1}
	c.command.VisitBackup = func(minTimestamp uint64, visit func([][]byte, []*kaldenv1.UncommittedRequest) error) error {
		require.Less(t, minTimestamp, cancellation.Timestamp)
		return errors.Join(visit(nil, []*kaldenv1.UncommittedRequest{cancellation}), visitNewer(minTimestamp, visit))
	}
	c.loseDisks()

	recoveryPoint := backup.RecoveryPoint
	backup.RecoveryPoint = 1
	report, err := c.runCommand()
	require.ErrorContains(t, err, "--accept-loss")
	require.Contains(t, fmt.Sprint(report.LossReasons), "storage format 1")
	backup.RecoveryPoint = recoveryPoint
	c.requireRecovery(false)
	require.Equal(t, kaldenv1.Outcome_CANCELLED, c.postTransfer("cancelled", 1).Outcome)
	require.True(t, callGateway[*kaldenv1.TransferResult](t, r, buildFixtureTransfer(11)).Replayed, "the survivor keeps its own refusals")
}

func TestRecoveryPlanFailsWhileNoSurvivorAnswers(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.loseDisks()
	c.killNode(c.survivor, true)
	_, err := c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_PLAN, LostNodes: []string{c.victims[0].Name, c.victims[1].Name}})
	require.ErrorContains(t, err, "do not answer")
}

// The commit is archived while its secondaries are still locked.
func TestRecoveryConfirmsCommitByArchivedRow(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
	c.separateRanges(keyspace.TableRequest.GetStartKey(), keyspace.TableAccount.GetStartKey())
	staged := c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 7), true)
	// An older lock keeps the watermark below the commit.
	c.sendWrites(mvcc.AppendPrewriteRequest(nil, keyspace.AppendRequestKey(nil, mvcc.Digest{3}), &mvcc.Attempt{StartTimestamp: staged.start - 1, Owner: c.Gateways[0].Router.GetOwner()}, nil))
	c.sendWrites(staged.encodeCommit())
	c.World.RunFor(1500 * time.Millisecond)
	c.loseDisks()
	c.requireRecovery(false)
	require.Equal(t, []int64{7}, c.listPayeeBalances())
}

func TestRecoveryDistrustsEstimateOfEarlierRelease(t *testing.T) {
	t.Run("measured", func(t *testing.T) { checkRecoveryOfEarlierRelease(t, protocol.StageMeasured) })
	t.Run("replayed", func(t *testing.T) { checkRecoveryOfEarlierRelease(t, protocol.StageReplayed) })
}

func checkRecoveryOfEarlierRelease(t *testing.T, stage protocol.RecoveryStage) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	key := keyspace.TableEvidence.GetStartKey()
	c.separateRanges(key)
	if stage == protocol.StageMeasured { // A replayed range takes no further record.
		c.killNode(c.survivor, true)
	}
	paid := c.postTransfer("lagged", 7)
	c.World.RunFor(100 * time.Millisecond)
	c.loseDisks()
	// That release ended its first step with an estimate, here a wrong one.
	estimate := protocol.RangeRecovery{Stage: stage, Timestamp: paid.CommitTimestamp | 1}
	// The estimate must precede the command's own, so the operator watches the store: a request would wait in the router's backoff.
	c.runOperator(stageTimeout, func(g *Gateway, admin placement.Client) {
		var forced protocol.Route
		for ; forced.Descriptor == nil && admin.Loop.Now() < admin.Deadline; admin.Task.Sleep(100 * time.Microsecond) {
			c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
				if status.IsLeader && status.Descriptor.IsIncomplete() && status.Descriptor.ContainsKey(key) {
					forced = status.Route
				}
			})
		}
		g.Router.AddRoutes([]protocol.Route{forced})
		status, _ := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSetRecovery, Key: key, Epoch: forced.Descriptor.Epoch, Recovery: estimate})
		estimate.Timestamp -= status.Descriptor.Recovery.Timestamp
	})
	require.False(t, c.requireRecovery(false).WasReplayed, "its replay counts as an acceptance")
	require.Zero(t, estimate.Timestamp, "the range has had the estimate")
	require.EqualValues(t, 1, c.requireValidLog().TransferCount)
}
