package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func runTask[T any](t *testing.T, cluster *testcluster.Cluster, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (value T, err error) {
	process, isDone := cluster.Gateways[0].Process, false
	process.Post(func() {
		eventloop.Spawn(process, func(task *eventloop.Task) {
			value, err = body(task, process.Now()+testcluster.CallTimeout)
			isDone = true
		})
	})
	require.True(t, cluster.World.RunUntil(2*testcluster.CallTimeout, func() bool { return isDone }), "the task has missed its deadline")
	return value, err
}

func newMeasuredRange(table keyspace.Table, watermark uint64) *protocol.Descriptor {
	return &protocol.Descriptor{
		StartKey: table.GetStartKey(), EndKey: table.GetEndKey(),
		Recovery: protocol.RangeRecovery{Stage: protocol.StageMeasured, Timestamp: watermark, IsWatermark: true},
	}
}

func TestCopyOfACertificateIsSuppliedOnlyIfNothingContradictsIt(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	gateway := cluster.Gateways[0]
	committedDigest := gateway.RecordSigner.GetCertificate().ComputeDigest()
	committed, err := runTask(t, cluster, func(task *eventloop.Task, deadline time.Duration) (txn.Result, error) {
		return eventloop.Await(task, func(done func(txn.Result, error)) {
			gateway.Transactions.LookUpRequest(committedDigest, deadline, done)
		})
	})
	require.NoError(t, err)
	require.Equal(t, txn.OutcomeCommitted, committed.Outcome)
	start, commit := committed.StartTimestamp, committed.Timestamp

	// Each case changes these facts: both rows of the certificate are lost, and each timestamp is at the last value that admits the copy.
	const tailIndex, requestIndex = 0, 1
	type facts = recovery.CertificateFacts
	newFacts := func() *facts {
		return &facts{
			Copy: mvcc.Evidence{StartTimestamp: start, CommitTimestamp: commit}, Digest: mvcc.Digest{1}, SealedTimestamp: commit - 1, Bound: commit,
			IncompleteRanges: []*protocol.Descriptor{tailIndex: newMeasuredRange(keyspace.TableEvidence, start-1), requestIndex: newMeasuredRange(keyspace.TableRequest, start-1)},
		}
	}
	addAttempt := func(attempt decision.Attempt) func(*facts) {
		return func(f *facts) { f.Attempts = map[uint64]*decision.Attempt{attempt.StartTimestamp: &attempt} }
	}
	newRow := func(startTimestamp uint64) mvcc.Request {
		return mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: startTimestamp, Timestamp: startTimestamp + 1}
	}
	digest, laterStart := newFacts().Digest, commit+1
	for _, test := range []struct {
		name           string
		changeFacts    func(*facts)
		expectedIsLost bool
	}{
		{"both rows are lost", func(*facts) {}, true},
		{"the tail is complete", func(f *facts) { f.IncompleteRanges = f.IncompleteRanges[requestIndex:] }, false},
		{"the watermark of the tail covers the start", func(f *facts) { f.IncompleteRanges[tailIndex].Recovery.Timestamp = start }, false},
		{"the tail is replayed", func(f *facts) { f.IncompleteRanges[tailIndex].Recovery.Stage = protocol.StageReplayed }, false},
		{"a head has passed the commit", func(f *facts) { f.SealedTimestamp = commit }, false},
		{"the commit is after the bound", func(f *facts) { f.Bound = commit - 1 }, false},
		{"a later attempt has a row", addAttempt(decision.Attempt{StartTimestamp: laterStart, Digest: digest, Row: newRow(laterStart)}), false},
		{"a gateway has seen a later outcome", addAttempt(decision.Attempt{StartTimestamp: laterStart, Digest: digest, SeenOutcome: newRow(laterStart)}), false},
		{"a later attempt has no outcome", addAttempt(decision.Attempt{StartTimestamp: laterStart, Digest: digest}), true},
		{"a later attempt has read the row of the copy", addAttempt(decision.Attempt{StartTimestamp: laterStart, Digest: digest, Row: newRow(start)}), true},
		{"another request has a later row", addAttempt(decision.Attempt{StartTimestamp: laterStart, Digest: mvcc.Digest{2}, Row: newRow(laterStart)}), true},
		{"the attempt of the copy has a row", addAttempt(decision.Attempt{StartTimestamp: start, Digest: digest, Row: newRow(start)}), true},
		{"a complete request range has no row", func(f *facts) { f.IncompleteRanges = f.IncompleteRanges[:requestIndex] }, false},
		{"the watermark of the request range covers the start", func(f *facts) { f.IncompleteRanges[requestIndex].Recovery.Timestamp = start }, false},
		{"a complete request range has the commit", func(f *facts) { f.Digest, f.IncompleteRanges = committedDigest, f.IncompleteRanges[:requestIndex] }, true},
		{"the request row has another start", func(f *facts) {
			f.Digest, f.Copy.StartTimestamp, f.Copy.CommitTimestamp, f.Bound = committedDigest, laterStart, laterStart+1, laterStart+1
		}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			changed := newFacts()
			test.changeFacts(changed)
			isLost, err := runTask(t, cluster, func(task *eventloop.Task, deadline time.Duration) (bool, error) {
				return changed.IsLostCertificate(gateway.Core, task, deadline)
			})
			require.NoError(t, err)
			require.Equal(t, test.expectedIsLost, isLost)
		})
	}

	cluster.World.Route = func(string, string, []byte) []time.Duration { return nil }
	_, err = runTask(t, cluster, func(task *eventloop.Task, deadline time.Duration) (bool, error) {
		return newFacts().IsLostCertificate(gateway.Core, task, deadline)
	})
	require.Error(t, err, "an unreadable request row is not an absent one")
}
