package archiverepair_test

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func newProcessList(nodes ...placement.Process) (list placement.ProcessList) {
	for _, node := range nodes {
		list.Processes = append(list.Processes, placement.ProcessStatus{Process: node})
	}
	return list
}

func newNode(attributes ...string) placement.Process {
	node := placement.Process{Version: placement.Format4Version, Attributes: map[string]string{}}
	for _, attribute := range attributes {
		node.Attributes[attribute] = placement.AttributeIsSet
	}
	return node
}

func newDirectNode() placement.Process {
	return newNode(placement.ClipsMasksAttribute, placement.UnexposedAttribute, placement.DirectUpgradeAttribute)
}

func TestOnlyNodesThatSkippedTheReleaseShowADirectUpgrade(t *testing.T) {
	earlier, deleting, exposed := placement.Process{Version: placement.Format4Version - 1}, newNode(), newNode(placement.ClipsMasksAttribute)
	empty, direct := newNode(placement.ClipsMasksAttribute, placement.UnexposedAttribute), newNode(placement.ClipsMasksAttribute, placement.UnexposedAttribute, placement.DirectUpgradeAttribute)
	require.True(t, archiverepair.IsDirectUpgrade(newProcessList(earlier, earlier)))
	require.True(t, archiverepair.IsDirectUpgrade(newProcessList(earlier, direct, empty)))
	require.False(t, archiverepair.IsDirectUpgrade(newProcessList(direct, deleting)))
	require.False(t, archiverepair.IsDirectUpgrade(newProcessList(direct, exposed)))
	require.False(t, archiverepair.IsDirectUpgrade(newProcessList(empty, empty)))
}

// fixture is a ledger whose archive lacks the rows of a commit, a refusal and a cancellation on all replicas.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	gateway   *testcluster.Gateway
	outcomes  map[string]*kaldenv1.TransferResult
	processes placement.ProcessList
	// isEvidenceHeld suspends the repair before its first lookup.
	isEvidenceHeld bool
	// isLogUnavailable suspends the repair before it cancels lost keys.
	isLogUnavailable bool
	trustsArchive    bool
	// savedState is the file of the gateway.
	savedState txn.ArchiveState
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return startFixture(t, func(*fixture) {})
}

// startFixture calls addOutcomes before the rows are lost.
func startFixture(t *testing.T, addOutcomes func(*fixture)) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, 1), t: t, savedState: txn.ArchiveUnknown, processes: newProcessList(newNode(placement.ClipsMasksAttribute))}
	f.gateway = f.Gateways[0]
	for _, id := range []string{"bank", "alice"} {
		_, err := testcluster.RunCall(f.gateway, ledger.NewOpenAccountCall("test", &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: true}))
		require.NoError(t, err)
	}
	cancelled, err := testcluster.RunCall(f.gateway, ledger.NewCancelRequestCall("test", &kaldenv1.CancelRequestRequest{RequestKey: "cancelled"}))
	require.NoError(t, err)
	f.outcomes = map[string]*kaldenv1.TransferResult{"committed": f.postTransfer("committed"), "refused": f.postTransfer("refused"), "cancelled": cancelled}
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.outcomes["committed"].Outcome)
	require.Equal(t, kaldenv1.Outcome_REFUSED, f.outcomes["refused"].Outcome)
	addOutcomes(f)
	f.World.RunFor(time.Second)
	f.runTask(func(client placement.Client) { require.NoError(t, f.gateway.PurgeRequestsWithoutRows(client)) })
	f.World.RunFor(time.Second)
	return f
}

func (f *fixture) postTransfer(requestKey string) *kaldenv1.TransferResult {
	posting := &kaldenv1.Posting{DebitAccountId: "bank", CreditAccountId: "alice", Amount: 1, Currency: "EUR"}
	if requestKey == "refused" {
		posting.CreditAccountId = "missing"
	}
	result, err := testcluster.RunCall(f.gateway, ledger.NewTransferCall("test", &kaldenv1.TransferRequest{RequestKey: requestKey, Postings: []*kaldenv1.Posting{posting}}))
	require.NoError(f.t, err)
	return result
}

func (f *fixture) runTask(body func(placement.Client)) {
	isDone, loop := false, f.gateway.Process
	loop.Post(func() {
		eventloop.Spawn(loop, func(task *eventloop.Task) {
			body(placement.Client{Loop: loop, Task: task, Sender: f.gateway.Router, Deadline: loop.Now() + 10*time.Second})
			isDone = true
		})
	})
	require.True(f.t, f.World.RunUntil(time.Minute, func() bool { return isDone }))
}

// buildIndexFromArchive gives a node a new store, with the index that b2df62df builds if no peer serves it one.
func (f *fixture) buildIndexFromArchive(nodeIndex int) {
	suspendPeers := func(isSuspended bool) {
		for _, offset := range []int{1, 2} {
			f.GetNode((nodeIndex + offset) % 3).GetKeyIndex().SuspendLookups(isSuspended)
		}
	}
	suspendPeers(true)
	f.RestartNode(nodeIndex, true)
	f.World.RunFor(time.Minute)
	require.NotZero(f.t, f.GetNode(nodeIndex).GetKeyIndex().GetStatistics().ArchiveCopyCount)
	suspendPeers(false)
}

// upgradeNodes makes the nodes follow the head, as those of this release do.
func (f *fixture) upgradeNodes() {
	for index := range f.Nodes {
		f.GetNode(index).WatchesArchiveRepair = true
		f.RestartNode(index, false)
		f.World.RunFor(3 * time.Second)
	}
}

// awaitCompletion returns once the gateway has read the complete head.
func (f *fixture) awaitCompletion() {
	require.True(f.t, f.World.RunUntil(time.Minute, func() bool { return f.savedState == txn.ArchiveComplete }))
}

// heldSender delays the operations of the repair while the fixture holds them.
type heldSender struct {
	protocol.QueueingSender
	fixture *fixture
}

func (s heldSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if s.fixture.isEvidenceHeld {
		s.fixture.gateway.Process.After(100*time.Millisecond, func() { s.Send(kind, deadline, operation) })
		return
	}
	s.QueueingSender.Send(kind, deadline, operation)
}

func (f *fixture) startRepair(gateway *testcluster.Gateway, trustsKeyIndex bool) {
	archiverepair.Start(archiverepair.Options{
		Loop: gateway.Process, Logger: slog.New(slog.DiscardHandler), Router: gateway.Router, Transactions: gateway.Transactions, TrustsKeyIndex: trustsKeyIndex,
		TrustsArchive: f.trustsArchive, LoadState: func() txn.ArchiveState { return f.savedState }, SaveState: func(state txn.ArchiveState) { f.savedState = state },
		// The ledger counts as one of storage format 1.
		ReadUncommittedFrom: func(*eventloop.Task, time.Duration) (uint64, error) {
			if f.isLogUnavailable {
				return 0, txn.ErrUnavailable
			}
			return 2, nil
		},
		RandomReads:   txn.NewClient(txn.Options{Loop: gateway.Process, Sender: heldSender{gateway.Router, f}, Oracle: gateway.Oracle}),
		ListProcesses: func(placement.Client) (placement.ProcessList, error) { return f.processes, nil },
	})
}

// readStatus returns the progress, and the distrusted stores.
func (f *fixture) readStatus() txn.ArchiveRepairStatus {
	status := f.readWholeStatus()
	return txn.ArchiveRepairStatus{IsComplete: status.IsComplete, AreIndexesVerified: status.AreIndexesVerified, DistrustedStoreIDs: status.DistrustedStoreIDs}
}

func (f *fixture) readWholeStatus() (status txn.ArchiveRepairStatus) {
	f.runTask(func(client placement.Client) {
		var err error
		status, err = eventloop.Await(client.Task, func(done func(txn.ArchiveRepairStatus, error)) {
			txn.ReadArchiveRepairStatus(client.Sender, client.Deadline, done)
		})
		require.NoError(f.t, err)
	})
	return status
}

func (f *fixture) requireReplays() {
	for requestKey, expected := range f.outcomes {
		result := f.postTransfer(requestKey)
		require.Equal(f.t, []any{expected.Outcome, expected.TransferId, expected.CommitTimestamp}, []any{result.Outcome, result.TransferId, result.CommitTimestamp}, requestKey)
	}
}

// requireNoPayment sends the keys whose rows are lost.
func (f *fixture) requireNoPayment() {
	for _, requestKey := range slices.Sorted(maps.Keys(f.outcomes)) {
		require.Equal(f.t, kaldenv1.Outcome_NOT_ATTEMPTED, f.postTransfer(requestKey).Outcome, requestKey)
		cancelled, err := testcluster.RunCall(f.gateway, ledger.NewCancelRequestCall("test", &kaldenv1.CancelRequestRequest{RequestKey: requestKey}))
		require.False(f.t, err == nil && cancelled.IsFinal, "cancellation of request_key=%s has result=%v", requestKey, cancelled)
	}
}

var repairedStatus = txn.ArchiveRepairStatus{IsComplete: true, AreIndexesVerified: true}

func TestNewKeysPostWhileLostRowsAreRestoredFromTheEvidence(t *testing.T) {
	for name, node := range map[string]placement.Process{
		"Exposed": newNode(placement.ClipsMasksAttribute), "ExposedNodeWasErased": newDirectNode(),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.isEvidenceHeld, f.processes = true, newProcessList(node)
			f.startRepair(f.gateway, false)
			f.requireNoPayment()
			f.runRepairUntil(func(current archiverepair.Head) bool {
				return current.AreIndexesVerified && current.Stage == archiverepair.StageEvidence
			})
			f.requireNoPayment()
			require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
			require.NoError(t, f.gateway.CheckReadiness())

			f.isEvidenceHeld = false
			f.awaitCompletion()
			require.Equal(t, repairedStatus, f.readStatus())
			f.requireReplays()
		})
	}
}

func TestReviewTrustsNoKeyIndexBeforeItsCheck(t *testing.T) {
	f := startFixture(t, func(*fixture) {})
	for index := range f.Nodes {
		f.buildIndexFromArchive(index)
	}
	// The node of b2df62df that has damaged the archive was erased, and the check waits for the upgrade of another.
	f.processes = newProcessList(newDirectNode(), placement.Process{})
	f.startRepair(f.gateway, false)
	retry := f.postTransfer("committed")
	require.False(t, retry.Outcome == kaldenv1.Outcome_COMMITTED && retry.TransferId != f.outcomes["committed"].TransferId, "the key has paid again")
}

func TestOnlyATrustedIndexServesBeforeItsCheck(t *testing.T) {
	for name, test := range map[string]struct {
		node                    placement.Process
		trustsKeyIndex, isReady bool
	}{
		"Exposed": {newNode(placement.ClipsMasksAttribute), false, false}, "Trusted": {newNode(placement.ClipsMasksAttribute), true, true},
		"Review": {newDirectNode(), false, false}, "TrustedInReview": {newDirectNode(), true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.isEvidenceHeld, f.processes = true, newProcessList(test.node)
			f.Nodes[2].SetPaused(true)
			f.World.RunFor(5 * time.Second)
			f.startRepair(f.gateway, test.trustsKeyIndex)
			f.World.RunFor(3 * time.Second)
			require.Equal(t, test.isReady, f.postTransfer("new").Outcome == kaldenv1.Outcome_COMMITTED)
			require.Equal(t, test.isReady, f.gateway.CheckReadiness() == nil)
			require.False(t, f.readStatus().AreIndexesVerified)
			f.requireNoPayment()
		})
	}
}

func TestSilentNodeIsDistrustedOnlyIfNoGatewayCanPost(t *testing.T) {
	for name, trustsKeyIndex := range map[string]bool{"Waiting": false, "Posting": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Nodes[2].SetPaused(true)
			f.World.RunFor(5 * time.Second)
			f.startRepair(f.gateway, trustsKeyIndex)
			f.World.RunFor(time.Minute)
			var expected txn.ArchiveRepairStatus
			if !trustsKeyIndex {
				expected = txn.ArchiveRepairStatus{AreIndexesVerified: true, DistrustedStoreIDs: []protocol.StoreID{f.GetNode(2).GetStore().GetID()}}
			}
			require.Equal(t, expected, f.readStatus())
			require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
			f.requireReplays()
		})
	}
}

func TestIndexThatLacksAKeyIsDistrustedOnAnyReplica(t *testing.T) {
	for nodeIndex := range 3 {
		t.Run(fmt.Sprint("Node", nodeIndex), func(t *testing.T) {
			f := newFixture(t)
			// The node builds its index from the archive, and ignores the head.
			node := f.GetNode(nodeIndex)
			f.buildIndexFromArchive(nodeIndex)
			f.startRepair(f.gateway, false)
			f.World.RunFor(20 * time.Second)
			require.Equal(t, txn.ArchiveRepairStatus{DistrustedStoreIDs: []protocol.StoreID{node.GetStore().GetID()}}, f.readStatus())
			require.Equal(t, kaldenv1.Outcome_NOT_ATTEMPTED, f.postTransfer("new").Outcome)
		})
	}
}

func TestStoreThatTheIndexCheckHasMissedIsDistrusted(t *testing.T) {
	f := newFixture(t)
	f.startRepair(f.gateway, false)
	f.runRepairUntil(func(current archiverepair.Head) bool { return current.IsComplete })
	status := f.readWholeStatus()
	for index := range f.Nodes {
		require.False(t, status.DistrustsStore(f.GetNode(index).GetStore().GetID()))
	}
	require.True(t, status.DistrustsStore(1<<40))
}

func TestIndexCheckReadsEachOutcomeOnce(t *testing.T) {
	t.Parallel()
	const transferCount = 40
	countOutcomes := func(addedCount int) (outcomeCount uint64) {
		f := startFixture(t, func(f *fixture) {
			for index := range addedCount {
				f.postTransfer(fmt.Sprint("added-", index))
				f.World.RunFor(time.Duration(index*index) * 10 * time.Microsecond)
			}
		})
		f.startRepair(f.gateway, false)
		f.runRepairUntil(func(current archiverepair.Head) bool {
			outcomeCount = current.IndexCheck.OutcomeCount
			return current.AreIndexesVerified
		})
		return outcomeCount
	}
	require.Equal(t, countOutcomes(0)+transferCount, countOutcomes(transferCount))
}

func TestLostCancellationOfTheFirstReleaseStaysCancelled(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(f *fixture) { f.cancelWithoutCopy("old") })
	f.startRepair(f.gateway, false)
	f.runRepairUntil(func(current archiverepair.Head) bool { return current.IsComplete && current.LostKeyCount == 1 })
	f.World.RunFor(time.Second)
	require.Equal(t, kaldenv1.Outcome_CANCELLED, f.postTransfer("old").Outcome)
	for index := range f.Nodes {
		f.GetNode(index).GetKeyIndex().RequireRebuild()
	}
	f.World.RunFor(10 * time.Second)
	require.Equal(t, kaldenv1.Outcome_CANCELLED, f.postTransfer("old").Outcome, "after the indexes were built from the archive")
	f.requireReplays()
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
}

// cancelWithoutCopy writes only the request row of a cancellation, as storage format 1 does.
func (f *fixture) cancelWithoutCopy(requestKey string) {
	f.runTask(func(client placement.Client) {
		transactions, key := f.gateway.Transactions, keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest("test", requestKey))
		timestamp, err := eventloop.Await(client.Task, func(done func(uint64, error)) { transactions.GetTimestamp(client.Deadline, done) })
		require.NoError(f.t, err)
		_, err = eventloop.Await(client.Task, func(done func(mvcc.Status, error)) {
			transactions.ExecuteOperation(protocol.KindWrite, key, mvcc.AppendCancelRequest(nil, key, timestamp, 0), client.Deadline, func(status mvcc.Status, _ []byte, err error) {
				done(status, err)
			})
		})
		require.NoError(f.t, err)
	})
	require.Equal(f.t, kaldenv1.Outcome_CANCELLED, f.postTransfer(requestKey).Outcome)
}

func TestRepairCompletesOnlyWithoutANodeThatDeletesRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(*fixture) {})
	f.processes = newProcessList(newNode(placement.ClipsMasksAttribute), newNode())
	f.startRepair(f.gateway, false)
	f.World.RunFor(10 * time.Second)
	require.False(t, f.readStatus().IsComplete)
	// All replicas have lacked rows, so the index of a follower may lack them too.
	require.Equal(t, kaldenv1.Outcome_NOT_ATTEMPTED, f.postTransfer("new").Outcome)

	f.processes = newProcessList(newDirectNode())
	f.awaitCompletion()
	require.Equal(t, repairedStatus, f.readStatus())
	f.requireReplays()
}

// runRepairUntil returns the stages that the head has passed through when isReached holds for it.
func (f *fixture) runRepairUntil(isReached func(archiverepair.Head) bool) (stages []archiverepair.Stage) {
	for startTime, isDone := f.gateway.Process.Now(), false; !isDone; {
		require.Less(f.t, f.gateway.Process.Now()-startTime, time.Minute, stages)
		f.runTask(func(client placement.Client) {
			if current, err := archiverepair.ReadHead(client.Task, f.gateway.Transactions); err == nil && current.Stage != "" {
				stages, isDone = append(stages, current.Stage), isReached(current)
			}
		})
	}
	return slices.Compact(stages)
}

func TestEvidenceIsCheckedAgainOnceASilentReplicaIsEqual(t *testing.T) {
	f := newFixture(t)
	f.Nodes[2].SetPaused(true)
	f.World.RunFor(5 * time.Second)
	f.startRepair(f.gateway, false)
	f.runRepairUntil(func(current archiverepair.Head) bool { return current.IsIndexChecked })
	f.Nodes[2].SetPaused(false)
	require.Equal(t, []archiverepair.Stage{archiverepair.StageConfirm, archiverepair.StageEvidence, archiverepair.StageConfirm, archiverepair.StageLostKeys, archiverepair.StagePeriod}, f.runRepairUntil(func(current archiverepair.Head) bool { return current.IsComplete }))
	f.World.RunFor(time.Second) // The gateway reads the head again.
	f.requireReplays()
}

func TestRestartedRepairPassesAllStagesAgain(t *testing.T) {
	f := newFixture(t)
	f.startRepair(f.gateway, false)
	f.runRepairUntil(func(current archiverepair.Head) bool { return current.Stage == archiverepair.StageConfirm })
	f.runTask(func(client placement.Client) {
		require.NoError(t, archiverepair.RestartRepair(client.Task, f.gateway.Transactions, client.Timing))
	})
	require.Equal(t, []archiverepair.Stage{archiverepair.StageUnite, archiverepair.StageEvidence, archiverepair.StageConfirm, archiverepair.StageLostKeys, archiverepair.StagePeriod}, f.runRepairUntil(func(current archiverepair.Head) bool { return current.IsComplete }))
}

func TestRepairWaitsForTheRecoveryOfAColdRange(t *testing.T) {
	f := newFixture(t)
	f.Nodes[0].SetPaused(true) // The repair waits for this node in its last comparison.
	f.World.RunFor(5 * time.Second)
	f.startRepair(f.gateway, false)
	f.runRepairUntil(func(current archiverepair.Head) bool { return current.IsIndexChecked && current.AreIndexesVerified })

	archiveKey, survivor := keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey()), f.GetNode(2).GetStore()
	survey := protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{Spans: []*protocol.Descriptor{{StartKey: archiveKey, EndKey: append(slices.Clip(archiveKey), 0)}}}}
	f.Nodes[2].Post(func() {
		replica := survivor.HandleRecoveryQuery(survey).Replicas[0]
		survivor.HandleRecoveryQuery(protocol.RecoveryQuery{ForceCommands: []protocol.ForceCommand{{
			Store: survivor.GetID(), RangeID: replica.Descriptor.ID, Term: replica.Term, KeptIndex: replica.LastIndex, EndKey: replica.Descriptor.EndKey, Newest: replica.Descriptor,
			BlockedStores: []protocol.StoreID{f.GetNode(0).GetStore().GetID(), f.GetNode(1).GetStore().GetID()},
		}}})
	})
	f.World.RunFor(time.Second)
	forced := survivor.HandleRecoveryQuery(survey).Replicas[0].Descriptor
	require.True(t, forced.IsIncomplete())
	f.gateway.Router.AddRoutes([]protocol.Route{{Descriptor: forced}})
	f.World.RunFor(30 * time.Second)
	f.runTask(func(client placement.Client) {
		status, err := client.DescribeRange(archiveKey)
		require.NoError(t, err)
		require.True(t, status.Descriptor.IsIncomplete())
	})
	require.Equal(t, []archiverepair.Stage{archiverepair.StageConfirm}, f.runRepairUntil(func(archiverepair.Head) bool { return true }))
}

func TestAnotherGatewayContinuesTheRepair(t *testing.T) {
	f := newFixture(t)
	f.isEvidenceHeld = true
	f.startRepair(f.Gateways[1], false)
	f.World.RunFor(time.Second)
	f.Gateways[1].Process.Kill(true)
	f.isEvidenceHeld = false
	f.startRepair(f.gateway, false)
	f.World.RunFor(archiverepair.TakeoverDelay + 5*time.Second)
	require.NotZero(t, f.readWholeStatus().RequiredCoverage)
	f.awaitCompletion()
	f.requireReplays()
}

func TestFailedReadOfTheHeadIsNoAbsentRepair(t *testing.T) {
	for name, isRestarted := range map[string]bool{"RunningGateway": false, "NewGateway": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			// The index check fails on this node for good.
			f.buildIndexFromArchive(0)
			f.isEvidenceHeld = true
			f.startRepair(f.gateway, false)
			f.World.RunFor(time.Second)
			f.processes = newProcessList(newDirectNode())
			f.setNodesPaused(true)
			if isRestarted {
				f.gateway, f.savedState = f.Gateways[1], txn.ArchiveUnknown
				f.startRepair(f.gateway, false)
			}
			f.World.RunFor(5 * time.Second)
			require.Error(t, f.gateway.Transactions.CheckArchiveState())
			f.setNodesPaused(false)
			f.World.RunFor(10 * time.Second)
			require.False(t, f.readStatus().IsComplete)
			f.requireNoPayment()
		})
	}
}

func (f *fixture) setNodesPaused(isPaused bool) {
	for _, node := range f.Nodes {
		node.SetPaused(isPaused)
	}
}

func TestSavedStateAppliesOnlyWhileTheHeadIsUnavailable(t *testing.T) {
	f := newFixture(t)
	f.isEvidenceHeld = true
	f.startRepair(f.gateway, false)
	f.World.RunFor(5 * time.Second)
	require.Equal(t, txn.ArchiveUnderRepair, f.savedState)

	restarted := f.Gateways[1]
	f.setNodesPaused(true)
	f.savedState = txn.ArchiveComplete
	f.startRepair(restarted, false)
	require.Error(t, restarted.Transactions.CheckArchiveState())
	f.World.RunFor(5 * time.Second)
	require.NoError(t, restarted.Transactions.CheckArchiveState())
	f.setNodesPaused(false)
	f.World.RunFor(10 * time.Second)
	f.gateway = restarted
	f.requireNoPayment()
}

func TestClusterThatBeganAtVersion5IsNotScanned(t *testing.T) {
	f := newFixture(t)
	f.isEvidenceHeld, f.processes.InitialVersion = true, placement.Format4Version
	f.startRepair(f.gateway, false)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
	require.Equal(t, txn.ArchiveRepairStatus{IsComplete: true}, f.readStatus())
}

func TestLackingRowsAreThoseThatDifferBelowTheEndKey(t *testing.T) {
	newRow := func(key byte, startTimestamp uint64) mvcc.Row {
		request := mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: startTimestamp, Timestamp: startTimestamp + 1}
		return mvcc.Row{Key: []byte{key}, Value: request.EncodeRow()}
	}
	lacking, maxLackingCount := archiverepair.FindLackingRows([][]mvcc.Row{
		{newRow(1, 1), newRow(3, 1), newRow(4, 1)}, {newRow(1, 1), newRow(2, 1), newRow(3, 256)}, {newRow(1, 1), newRow(3, 1)},
	}, []byte{4})
	require.Equal(t, []mvcc.Row{newRow(2, 1), newRow(3, 256)}, lacking)
	require.Equal(t, 2, maxLackingCount)
}
