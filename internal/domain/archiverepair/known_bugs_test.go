//go:build knownbugs

package archiverepair_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/knownbug"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func TestKnownBugCancellationOfTheFirstReleaseThatNoIndexHasIsNew(t *testing.T) {
	knownbug.ExpectFailure(t, "a cancellation of storage format 1 has no trace besides its row and the key indexes", `the cancelled key has paid`, func(t *testing.T) {
		f := startFixture(t, func(f *fixture) { f.cancelWithoutCopy("old") })
		f.isLogUnavailable = true
		f.startRepair(f.gateway, false)
		f.runRepairUntil(func(current archiverepair.Head) bool { return current.Stage == archiverepair.StageLostKeys })
		for index := range f.Nodes {
			f.GetNode(index).GetKeyIndex().RequireRebuild()
		}
		f.isLogUnavailable = false
		f.World.RunFor(20 * time.Second)
		require.True(t, f.readStatus().IsComplete)
		require.NotEqual(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("old").Outcome, "the cancelled key has paid")
	})
}

func TestKnownBugGatewayUpgradedFirstRepairsALedgerThatBeganWithARefusal(t *testing.T) {
	knownbug.ExpectFailure(t, "only the entries of a transfer show its cluster version", `the gateway posts nothing`, func(t *testing.T) {
		f := startFixtureAfter(t, func(f *fixture) { f.postTransfer("refused") }, func(*fixture) {})
		// That is the list of a placement leader of b2df62df, whichever release has created the cluster.
		f.isEvidenceHeld, f.processes = true, newProcessList(newNode(), newNode(), newNode())
		f.startRepair(f.gateway, false)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome, "the gateway posts nothing")
	})
}

func TestKnownBugLostKeyThatNoIndexDecidesPaysAgainInAReview(t *testing.T) {
	knownbug.ExpectFailure(t, "a review accepts a key that no replica has a row or an index for", `the key has paid again`, func(t *testing.T) {
		f := startFixture(t, func(*fixture) {})
		// The node of b2df62df that has damaged the archive was erased.
		f.isEvidenceHeld, f.processes = true, newProcessList(newDirectNode())
		f.startRepair(f.gateway, false)
		f.runRepairUntil(func(current archiverepair.Head) bool { return current.AreIndexesVerified })
		f.World.RunFor(time.Second)
		for index := range f.Nodes {
			f.GetNode(index).GetKeyIndex().RequireRebuild()
		}
		retry := f.postTransfer("committed")
		require.False(t, retry.Outcome == kaldenv1.Outcome_COMMITTED && retry.TransferId != f.outcomes["committed"].TransferId, "the key has paid again")
	})
}

func TestKnownBugUpgradedGatewayWaitsForTheIndexCheck(t *testing.T) {
	knownbug.ExpectFailure(t, "only a scan of the whole evidence table proves that no key index lacks a key", `the gateway posts nothing`, func(t *testing.T) {
		f := startFixture(t, func(*fixture) {})
		f.startRepair(f.gateway, false)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome, "the gateway posts nothing")
	})
}

// staleArchive stands in for a replica of the archive that has left its range: it repeats its first answer to each read.
type staleArchive struct {
	protocol.QueueingSender
	fixture *fixture
	answers map[string][]byte
}

// recordedRead keeps the answer of a replica.
type recordedRead struct {
	protocol.ReplicaOperation
	answers map[string][]byte
}

func (r recordedRead) Complete(answer []byte, err error) {
	if err == nil {
		r.answers[string(r.AppendTo(nil))] = bytes.Clone(answer)
	}
	r.ReplicaOperation.Complete(answer, err)
}

func (s staleArchive) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if kind != protocol.KindReplicaRead || !keyspace.IsArchiveKey(operation.GetKey()) {
		s.QueueingSender.Send(kind, deadline, operation)
		return
	}
	read := operation.(protocol.ReplicaOperation)
	if answer, isKnown := s.answers[string(read.AppendTo(nil))]; isKnown && read.IsCurrent(answer) {
		s.fixture.gateway.Process.Post(func() { read.Complete(answer, nil) })
	} else {
		s.QueueingSender.Send(kind, deadline, recordedRead{read, s.answers})
	}
}

func TestKnownBugReplicaThatMissedTheRepairHidesRestoredRows(t *testing.T) {
	knownbug.ExpectFailure(t, "after the repair, the answer of a cold replica that has missed it makes a key new again", `the key has paid again`, func(t *testing.T) {
		f := startFixture(t, func(*fixture) {})
		g, currentLedger := f.gateway, f.gateway.Ledger
		staleLedger := ledger.New(txn.NewClient(txn.Options{
			Loop: g.Process, Sender: staleArchive{g.Router, f, map[string][]byte{}}, Oracle: g.Oracle, SignRecords: g.RecordSigner.SignRecords,
		}), g.RecordSigner.GetKeyID())
		g.Ledger = staleLedger
		_, err := testcluster.RunCall(g, ledger.NewGetRequestCall("test", &kaldenv1.GetRequestRequest{RequestKey: "committed"}))
		require.NoError(t, err)

		g.Ledger = currentLedger
		f.startRepair(g, false)
		f.World.RunFor(10 * time.Second)
		require.Equal(t, repairedStatus, f.readStatus())
		f.requireReplays()
		g.Ledger = staleLedger
		retry := f.postTransfer("committed")
		require.False(t, retry.Outcome == kaldenv1.Outcome_COMMITTED && retry.TransferId != f.outcomes["committed"].TransferId, "the key has paid again")
	})
}

func TestKnownBugDistrustedNewStoreProvesAKeyNew(t *testing.T) {
	knownbug.ExpectFailure(t, "a new store that cannot read the head keeps using its distrusted key index", `the key has paid again`, func(t *testing.T) {
		f := startFixture(t, func(*fixture) {})
		node := f.GetNode(2)
		node.GetKeyIndex().RequireRebuild() // It builds a bad index from the archive.
		f.World.RunFor(10 * time.Second)
		route := f.World.Route
		f.World.Route = func(from, to string, frame []byte) []time.Duration {
			if peers := []string{from, to}; slices.Contains(peers, node.Address) && !slices.Contains(peers, f.gateway.Process.GetName()) {
				return nil
			}
			return route(from, to, frame)
		}
		f.World.RunFor(5 * time.Second)
		// Another gateway has checked the indexes without that node, and has restored no row yet.
		f.runTask(func(client placement.Client) {
			status := txn.ArchiveRepairStatus{
				AreIndexesVerified: true, DistrustedStoreIDs: []protocol.StoreID{node.Store}, VerifiedStoreIDs: []protocol.StoreID{f.GetNode(0).Store, f.GetNode(1).Store},
			}
			_, err := eventloop.Await(client.Task, func(done func(txn.JournalHead, error)) {
				f.gateway.Transactions.AppendJournal(txn.JournalAppend{JournalID: txn.ArchiveRepairJournalID, HeadValue: protocol.EncodeJSON(status)}, client.Deadline, done)
			})
			require.NoError(t, err)
		})
		f.gateway.Transactions.SetArchiveState(txn.ArchiveUnderRepair)
		f.World.RunFor(5 * time.Second)
		for index := range 2 {
			f.GetNode(index).GetKeyIndex().RequireRebuild() // The first index that decides the key counts, so these must not.
		}
		retry := f.postTransfer("committed")
		require.False(t, retry.Outcome == kaldenv1.Outcome_COMMITTED && retry.TransferId != f.outcomes["committed"].TransferId, "the key has paid again")
	})
}
