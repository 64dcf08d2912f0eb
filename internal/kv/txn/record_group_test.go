package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

var testSigner = evidence.CertifyKey(evidence.DeriveKey("root"), evidence.DeriveKey("gateway"), evidence.PurposeRecords, "gateway")

// signedCall is a testCall whose evidence is a valid record.
type signedCall struct{ *testCall }

func (c signedCall) AppendEvidence(buffer []byte, startTimestamp uint64) []byte {
	return evidence.AppendOpening(buffer, &evidence.Header{TransferID: startTimestamp, RequestDigest: c.Digest}, &evidence.Opening{AccountID: "a"})
}

// startSignedCalls starts calls in one batch of the loop, and so under one signature.
func (g *gateway) startSignedCalls(calls []*testCall) {
	g.options.SignatureBatchSize = evidence.MaxBatchSize
	g.options.SignRecords = func(records [][]byte) [][]byte { return testSigner.SignBatches(records, evidence.MaxBatchSize) }
	g.process.Post(func() {
		for _, started := range calls {
			if started.t, started.Handler = g.cluster.t, (signedCall{started}); started.Deadline == 0 {
				started.Deadline = g.getDeadline()
			}
			g.Execute(&started.Transaction)
		}
	})
}

func newDeposits(count int) (calls []*testCall) {
	for index := range count {
		calls = append(calls, newTransfer(fmt.Sprint("deposit ", index), "mint", "b", 1))
	}
	return calls
}

func (g *gateway) requireSignedCommits(calls []*testCall) {
	for _, committed := range calls {
		result := g.cluster.requireOutcome(OutcomeCommitted, committed)
		row := requireCall(g, g.ReadEvidence, result.StartTimestamp)
		signed, err := evidence.ParseSigned(row.Value)
		require.NoError(g.cluster.t, err)
		require.Equal(g.cluster.t, result.Timestamp, row.CommitTimestamp)
		require.Equal(g.cluster.t, signedCall{committed}.AppendEvidence(nil, result.StartTimestamp), signed.Record)
		require.True(g.cluster.t, signed.VerifySignature(testSigner.GetCertificate().PublicKey))
	}
}

func TestRefusalLeavesItsGroupToCommit(t *testing.T) {
	c, g := newFundedCluster(t)
	groups := map[*recordGroup]bool{}
	c.holdMessages(func(sent message) bool {
		if group, isGroup := sent.sent.(*recordGroup); isGroup {
			groups[group] = true
		}
		return false
	})
	calls := append([]*testCall{newTransfer("refused", "c", "a", 1)}, newDeposits(39)...)
	g.startSignedCalls(calls)
	c.requireOutcome(OutcomeRefused, calls[0])
	g.requireSignedCommits(calls[1:])
	require.Len(t, groups, 3)
	require.Len(t, scanAll(g, g.ScanUncommitted, Scan{Timestamp: c.lastTimestamp}), 1)
	require.Zero(t, c.getLockCount())
	require.Empty(t, g.recentRecords.encodeResolutions())
}

func TestDeadlineOfOneMemberEndsOnlyItsAttempt(t *testing.T) {
	c, g := newFundedCluster(t)
	release := c.holdMessages(func(sent message) bool { return sent.key != nil && sent.isForTable(keyspace.TableEvidence) })
	calls := newDeposits(8)
	calls[0].Deadline = g.process.Now() + 20*time.Millisecond
	g.startSignedCalls(calls)
	c.requireOutcome(OutcomeNotAttempted, calls[0])
	require.Less(t, g.process.Now(), calls[0].Deadline+5*time.Millisecond)
	release()
	g.requireSignedCommits(calls[1:])
	for _, committed := range calls[1:] {
		require.Equal(t, committed.first.identity.StartTimestamp, committed.result.StartTimestamp, "the first attempt must commit")
	}
}

func TestUnacknowledgedCommitsOfAGroupAreKeptForARecovery(t *testing.T) {
	c, g := newFundedCluster(t)
	c.holdMessages(func(sent message) bool {
		_, isCommit := sent.sent.(*groupCommit)
		return isCommit
	})
	calls := newDeposits(8)
	g.startSignedCalls(calls)
	var expected []Evidence
	for _, committed := range calls {
		result := c.requireOutcome(OutcomeCommitted, committed)
		expected = append(expected, Evidence{StartTimestamp: result.StartTimestamp, CommitTimestamp: result.Timestamp, Value: committed.first.evidence.record})
	}
	g.recentRecords.stored.queues = nil // As if later traffic had evicted them.
	require.ElementsMatch(t, expected, g.ListRecentOutcomes().Committed)
	c.world.RunFor(2 * cleanupTimeout)
	require.Empty(t, g.recentRecords.groupCommits)
	require.ElementsMatch(t, expected, g.ListRecentOutcomes().Committed)
}

// A change of the tail count applies only to later timestamps, so the distance of a run cannot come from the latest count.
func TestRecordsShareSignaturesWhateverTheirTimestamps(t *testing.T) {
	for name, test := range map[string]struct {
		getStart                                   func(index uint64) uint64
		expectedSignatureCount, expectedGroupCount int
	}{
		"one tail":    {func(index uint64) uint64 { return 1 + index }, 1, 2},
		"three tails": {func(index uint64) uint64 { return 3 + 3*index }, 1, 2},
		"two windows": {func(index uint64) uint64 { return keyspace.EvidenceWindowSize - 8 + index }, 2, 3},
		"short run":   {func(index uint64) uint64 { return keyspace.EvidenceWindowSize - 2 + index }, 2, 2},
		"irregular":   {func(index uint64) uint64 { return 1 + index*index }, 1, 0},
		"descending":  {func(index uint64) uint64 { return 100 - index }, 1, 0},
	} {
		job := signingJob{signRecords: func(records [][]byte) [][]byte { return testSigner.SignBatches(records, evidence.MaxBatchSize) }}
		for index, created := range newDeposits(32) {
			a, start := &created.first, test.getStart(uint64(index))
			created.Handler, a.transaction, a.identity = signedCall{created}, &created.Transaction, mvcc.Attempt{StartTimestamp: start, Primary: created.Digest}
			a.buildSecondaries()
			a.getEvidenceRow().key = keyspace.AppendEvidenceKey(nil, 0, start)
			job.attempts = append(job.attempts, a)
		}
		job.buildEvidence()
		signatures := map[string]bool{}
		for index, stored := range job.records {
			signed, record, err := evidence.ParseStored(stored)
			require.NoError(t, err, name)
			require.Equal(t, test.getStart(uint64(index)), record.TransferID, name)
			signatures[string(signed.Signature)] = true
		}
		require.Len(t, signatures, test.expectedSignatureCount, name)
		require.Len(t, job.groups, test.expectedGroupCount, name)
	}
}
