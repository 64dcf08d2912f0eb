package archiverepair_test

import (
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
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// cutOffNode lets a node reach only the fixture's gateway.
func (f *fixture) cutOffNode(index int) {
	address, route := f.GetNode(index).Address, f.World.Route
	f.World.Route = func(from, to string, frame []byte) []time.Duration {
		if peers := []string{from, to}; slices.Contains(peers, address) && !slices.Contains(peers, f.gateway.Process.GetName()) {
			return nil
		}
		return route(from, to, frame)
	}
	f.World.RunFor(5 * time.Second)
}

func (f *fixture) executeWrite(operation []byte) {
	f.runTask(func(client placement.Client) {
		status, err := eventloop.Await(client.Task, func(done func(mvcc.Status, error)) {
			f.gateway.Transactions.ExecuteOperation(protocol.KindWrite, mvcc.GetOperationKey(operation), operation, client.Deadline, func(status mvcc.Status, _ []byte, err error) { done(status, err) })
		})
		require.NoError(f.t, err)
		require.Equal(f.t, mvcc.StatusOK, status)
	})
}

func TestIndexOfACutOffNodeIsCheckedAndThenProvesNothing(t *testing.T) {
	f := newFixture(t)
	f.buildIndexFromArchive(2)
	f.upgradeNodes()
	f.cutOffNode(2)
	f.isEvidenceHeld = true
	f.startRepair(f.gateway, false)
	f.World.RunFor(8 * time.Second)
	require.Equal(t, txn.ArchiveRepairStatus{AreIndexesVerified: true, DistrustedStoreIDs: []protocol.StoreID{f.GetNode(2).Store}}, f.readStatus())
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
	for index := range 2 {
		f.GetNode(index).GetKeyIndex().RequireRebuild() // The first index that decides the key counts, so these must not.
	}
	f.requireNoPayment()
}

func TestCutOffNodeThatIsBehindDoesNotStallTheIndexCheck(t *testing.T) {
	f := newFixture(t)
	f.upgradeNodes()
	f.cutOffNode(2)
	f.outcomes["later"] = f.postTransfer("later")
	f.executeWrite(mvcc.AppendFreezePeriod(nil, keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest("test", "later")), 1, f.outcomes["later"].CommitTimestamp+1))
	f.World.RunFor(20 * time.Second)
	f.startRepair(f.gateway, false)
	f.World.RunFor(30 * time.Second)
	require.True(t, f.readStatus().AreIndexesVerified)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
	f.requireReplays()
}

func TestRestartedNodeUsesOnlyAVerifiedIndexWithoutTheHead(t *testing.T) {
	for name, isVerified := range map[string]bool{"Verified": true, "BeforeTheRepair": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if f.upgradeNodes(); isVerified {
				f.startRepair(f.gateway, false)
				f.awaitCompletion()
			}
			f.World.RunFor(time.Second)
			f.cutOffNode(2)
			f.RestartNode(2, false)
			f.World.RunFor(5 * time.Second)
			initial := keyindex.NewLookup(keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest("test", "committed")))
			lookups := []keyindex.Lookup{initial}
			f.GetNode(2).GetKeyIndex().RunLookups(lookups)
			require.Equal(t, isVerified, lookups[0] != initial, "whether the lookup has searched the index")
		})
	}
}

func (f *fixture) startHeldReview() {
	f.isEvidenceHeld, f.processes = true, newProcessList(newDirectNode())
	f.upgradeNodes()
	f.startRepair(f.gateway, false)
	f.runRepairUntil(func(current archiverepair.Head) bool { return current.AreIndexesVerified })
	f.World.RunFor(time.Second)
}

func TestReviewRefusesALostKeyWhileNoReplicaHasAnIndex(t *testing.T) {
	f := newFixture(t)
	f.startHeldReview()
	for index := range f.Nodes {
		f.GetNode(index).GetKeyIndex().RequireRebuild()
	}
	f.requireNoPayment()
	require.Contains(t, f.postTransfer("new").Message, "trust_archive")
	f.World.RunFor(10 * time.Second) // The nodes must build no index from the archive.
	f.requireNoPayment()
	f.isEvidenceHeld = false
	f.awaitCompletion()
	f.requireReplays()
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
}

func TestReviewRefusesALostKeyWhosePrefixAnotherRowHas(t *testing.T) {
	f := newFixture(t)
	digest := evidence.ComputeRequestDigest("test", "committed")
	digest[len(digest)-1]++
	row := mvcc.Row{Key: keyspace.AppendRequestKey(nil, digest), Value: (&mvcc.Request{State: mvcc.RequestCancelled, StartTimestamp: 2, Timestamp: 2}).EncodeRow()}
	startKey := keyspace.AppendArchiveKey(nil, row.Key)
	f.executeWrite(mvcc.AppendArchiveRows(nil, startKey, append(slices.Clip(startKey), 0), 0, []mvcc.Row{row}))
	f.startHeldReview()
	f.requireNoPayment()
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
}

func TestTrustedReviewPostsWithoutAnIndexAndChecksTheNewOnesOnceItFindsDamage(t *testing.T) {
	f := newFixture(t)
	f.startHeldReview()
	f.gateway.Process.Kill(true)
	f.gateway, f.trustsArchive = f.Gateways[1], true
	f.startRepair(f.gateway, false)
	f.World.RunFor(3 * time.Second)
	require.True(t, f.readWholeStatus().IsTrusted)
	f.requireNoPayment()
	for index := range f.Nodes {
		f.GetNode(index).GetKeyIndex().RequireRebuild()
	}
	startTime := f.gateway.Process.Now()
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
	require.Less(t, f.gateway.Process.Now()-startTime, time.Second, "the nodes build new indexes after 2 s")
	f.World.RunFor(20 * time.Second)
	require.NotZero(t, f.GetNode(0).GetKeyIndex().GetStatistics().ArchiveCopyCount)

	f.isEvidenceHeld = false
	f.World.RunFor(20 * time.Second)
	require.False(t, f.readStatus().AreIndexesVerified)
	require.Equal(t, kaldenv1.Outcome_NOT_ATTEMPTED, f.postTransfer("committed").Outcome)
}

func TestOnlyAPurgedRowThatAReplicaLacksIsASignOfDamage(t *testing.T) {
	for requestKey, isDamage := range map[string]bool{"hot": false, "committed": true} {
		t.Run(requestKey, func(t *testing.T) {
			f := newFixture(t)
			f.outcomes["hot"] = f.postTransfer("hot")
			// The second node has not applied the row yet, and the third is silent.
			outcome, key := f.outcomes[requestKey], keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest("test", requestKey))
			row := mvcc.Row{Key: key, Value: (&mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: outcome.TransferId, Timestamp: outcome.CommitTimestamp}).EncodeRow()}
			f.cutOffNode(1)
			f.executeWrite(mvcc.AppendArchiveRows(nil, keyspace.AppendArchiveKey(nil, key), keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetEndKey()), 0, []mvcc.Row{row}))
			route, silentAddress := f.World.Route, f.GetNode(2).Address
			f.World.Route = func(from, to string, frame []byte) []time.Duration {
				if from == silentAddress && to == f.gateway.Process.GetName() {
					return nil
				}
				return route(from, to, frame)
			}
			f.World.RunFor(10 * time.Second)
			f.isEvidenceHeld, f.processes = true, newProcessList(newDirectNode())
			f.startRepair(f.gateway, false)
			f.runRepairUntil(func(current archiverepair.Head) bool { return current.Stage == archiverepair.StageEvidence })
			require.Equal(t, isDamage, f.readWholeStatus().MayIndexesLackKeys)
		})
	}
}

func TestHoldExpiresWhileNoIndexDecidesItsKey(t *testing.T) {
	f := newFixture(t)
	f.startHeldReview()
	created, err := testcluster.RunCall(f.gateway, ledger.NewCreateHoldCall("test", &kaldenv1.CreateHoldRequest{
		RequestKey: "hold", DebitAccountId: "bank", CreditAccountId: "alice", Amount: 1, Currency: "EUR", TimeoutSeconds: 2,
	}))
	require.NoError(t, err)
	f.Gateways[1].Process.Kill(true) // It follows no repair.
	for index := range f.Nodes {
		f.GetNode(index).GetKeyIndex().RequireRebuild()
	}
	f.World.RunFor(20 * time.Second)
	hold, err := testcluster.RunCall(f.gateway, ledger.NewGetHoldCall(&kaldenv1.GetHoldRequest{HoldId: created.TransferId}))
	require.NoError(t, err)
	require.Equal(t, kaldenv1.Hold_EXPIRED, hold.State)
}

func TestSilentNodeWithTheOnlyIndexIsNotDistrusted(t *testing.T) {
	f := newFixture(t)
	f.upgradeNodes()
	for index := range 2 {
		f.GetNode(index).GetKeyIndex().RequireRebuild()
	}
	f.Nodes[2].SetPaused(true)
	f.World.RunFor(5 * time.Second)
	f.startRepair(f.gateway, false)
	f.World.RunFor(time.Minute)
	require.Empty(t, f.readStatus().DistrustedStoreIDs)
	f.Nodes[2].SetPaused(false)
	f.World.RunFor(5 * time.Second)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome)
}

func TestIndexTakesOnlyThePeriodsAfterTheStartOfTheRepairFromTheArchive(t *testing.T) {
	f := newFixture(t)
	f.upgradeNodes()
	beforePeriod, afterPeriod := f.outcomes["committed"].CommitTimestamp, f.postTransfer("new").CommitTimestamp
	for _, status := range []txn.ArchiveRepairStatus{{Timestamp: afterPeriod}, {Timestamp: beforePeriod, IsProvisional: true}} {
		f.replaceHead(archiverepair.Head{ArchiveRepairStatus: status})
		f.requireNoIndexBuild()
	}
	f.replaceHead(archiverepair.Head{ArchiveRepairStatus: txn.ArchiveRepairStatus{Timestamp: beforePeriod}})
	f.World.RunFor(20 * time.Second)
	require.Zero(t, f.GetNode(0).GetKeyIndex().GetStatistics().IncompleteReplicaCount)
}

func TestOnlyAReviewTrustsTheArchive(t *testing.T) {
	f := newFixture(t)
	f.isEvidenceHeld, f.trustsArchive = true, true
	f.upgradeNodes()
	f.startRepair(f.gateway, false)
	f.runRepairUntil(func(current archiverepair.Head) bool { return current.AreIndexesVerified })
	for index := range f.Nodes {
		f.GetNode(index).GetKeyIndex().RequireRebuild()
	}
	f.World.RunFor(10 * time.Second)
	f.requireNoPayment()
}

func TestRowThatAwaitsItsPurgeDoesNotHideTheLossOfItsCopy(t *testing.T) {
	f := newFixture(t)
	f.outcomes["frozen"] = f.postTransfer("frozen")
	f.World.RunFor(time.Second)
	var hot *protocol.Descriptor
	f.runTask(func(client placement.Client) {
		status, err := client.DescribeRange(keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest("test", "frozen")))
		require.NoError(t, err)
		hot = status.Descriptor
	})
	// The range's archiver then waits for purge_delay.
	periodID := f.outcomes["frozen"].CommitTimestamp + 1
	f.executeWrite(mvcc.AppendArchiveRows(nil, keyspace.AppendArchiveKey(nil, hot.StartKey), keyspace.AppendArchiveKey(nil, hot.EndKey), periodID, nil))
	f.executeWrite(mvcc.AppendFreezePeriod(nil, hot.StartKey, 1, periodID))
	f.executeWrite(mvcc.AppendAdvanceCursor(nil, hot.StartKey, hot.EndKey, periodID))
	f.startRepair(f.gateway, false)
	f.awaitCompletion()
	f.World.RunFor(20 * time.Second)
	f.requireReplays()
	require.Zero(t, f.readHead().LostKeyCount, "the row was taken for one of the first release")
}

// replaceHead stands for the writes of another gateway, or for a recovery of the journal.
func (f *fixture) replaceHead(next archiverepair.Head) {
	f.runTask(func(client placement.Client) {
		stored, err := eventloop.Await(client.Task, func(done func(txn.JournalHead, error)) {
			f.gateway.Transactions.ReadJournalHead(txn.ArchiveRepairJournalID, client.Deadline, done)
		})
		require.NoError(f.t, err)
		_, err = eventloop.Await(client.Task, func(done func(txn.JournalHead, error)) {
			change := txn.JournalAppend{JournalID: txn.ArchiveRepairJournalID, ExpectedVersion: stored.Version, HeadValue: protocol.EncodeJSON(next)}
			f.gateway.Transactions.AppendJournal(change, client.Deadline, done)
		})
		require.NoError(f.t, err)
	})
	f.World.RunFor(time.Second)
}

func (f *fixture) requireNoIndexBuild() {
	for index := range f.Nodes {
		f.GetNode(index).GetKeyIndex().RequireRebuild()
	}
	f.World.RunFor(20 * time.Second)
	for index := range f.Nodes {
		require.Zero(f.t, f.GetNode(index).GetKeyIndex().GetStatistics().ArchiveCopyCount)
	}
}

// All replicas, hot and cold, stand for those that have missed the repair's period.
func TestColdReplicaBelowTheRequiredCoverageServesNoLookupAndNoIndex(t *testing.T) {
	f := newFixture(t)
	f.upgradeNodes()
	status := txn.ArchiveRepairStatus{IsComplete: true, RequiredCoverage: f.postTransfer("new").CommitTimestamp}
	f.replaceHead(archiverepair.Head{ArchiveRepairStatus: status, Stage: archiverepair.StagePeriod})
	f.startRepair(f.gateway, false)
	f.awaitCompletion()
	f.requireNoPayment()
	f.requireNoIndexBuild()
}

func TestNodeBuildsNoIndexOnceACompleteRepairIsSetBack(t *testing.T) {
	f := newFixture(t)
	f.upgradeNodes()
	f.replaceHead(archiverepair.Head{ArchiveRepairStatus: txn.ArchiveRepairStatus{IsComplete: true}})
	f.replaceHead(archiverepair.Head{})
	f.requireNoIndexBuild()
}

func TestEqualColdReplicasProveNoIndexThatCanBeChecked(t *testing.T) {
	f := newFixture(t)
	f.replaceHead(archiverepair.Head{ArchiveRepairStatus: txn.ArchiveRepairStatus{IsIndexChecked: true}, Stage: archiverepair.StageConfirm})
	f.startRepair(f.gateway, false)
	f.World.RunFor(time.Second)
	require.Equal(t, txn.ArchiveUnchecked, f.savedState)
}

func (f *fixture) readHead() (current archiverepair.Head) {
	f.runRepairUntil(func(read archiverepair.Head) bool {
		current = read
		return true
	})
	return current
}
