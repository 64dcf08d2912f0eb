package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
)

// startRepeatedKeyTest leaves a key whose row is its first commit, and whose second outcome only the evidence table has, as a restore does.
func startRepeatedKeyTest(t *testing.T, secondState mvcc.RequestState) (*rangeLossTest, *kaldenv1.TransferResult) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	return c, c.repeatRestoredKey(secondState)
}

func (c *rangeLossTest) repeatRestoredKey(secondState mvcc.RequestState) *kaldenv1.TransferResult {
	first, digest := c.postTransfer("repeated", 1), evidence.ComputeRequestDigest(callers[0], "repeated")
	if secondState == mvcc.RequestCommitted {
		staged := c.planAttempt(newTransferRecord(digest, 1))
		c.sendWrites(staged.otherPrewrites[1])
		c.sendWrites(staged.secondaryPrewrites...)
		commit := c.fetchTimestamp()
		for _, key := range append(staged.secondaryKeys, keyspace.AppendEvidenceKey(nil, 0, staged.start)) {
			c.sendWrites(mvcc.AppendResolveLock(nil, key, staged.start, commit))
		}
	} else {
		start := c.fetchTimestamp()
		key := keyspace.AppendEvidenceKey(nil, 0, start)
		c.sendWrites(mvcc.AppendPrewriteEvidence(nil, key, &mvcc.Attempt{StartTimestamp: start, Primary: digest}, nil))
		c.sendWrites(mvcc.AppendRecordUncommitted(nil, key, &mvcc.UncommittedRequest{Digest: digest, Request: mvcc.Request{State: secondState, StartTimestamp: start, Timestamp: start}}))
	}
	c.markRestored()
	c.World.RunFor(10 * time.Second)
	return first
}

// markRestored sets sealer.Head.IsRestored, which each round passes on.
func (c *rangeLossTest) markRestored() {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		stored, err := eventloop.Await(admin.Task, func(done func(txn.JournalHead, error)) { g.Transactions.ReadJournalHead(0, admin.Deadline, done) })
		if err != nil {
			return err
		}
		write := txn.JournalAppend{ExpectedVersion: stored.Version, HeadValue: append([]byte(`{"is_restored":true,`), stored.Value[1:]...)}
		_, err = eventloop.Await(admin.Task, func(done func(txn.JournalHead, error)) { g.Transactions.AppendJournal(write, admin.Deadline, done) })
		return err
	}))
}

func (c *rangeLossTest) requireFirstCommit(first *kaldenv1.TransferResult) {
	repeated := c.postTransfer("repeated", 1)
	require.Equal(c.t, kaldenv1.Outcome_COMMITTED, repeated.Outcome)
	require.Equal(c.t, first.TransferId, repeated.TransferId, "the key names another transfer")
}

func TestRecoveryKeepsSurvivingCommitOfRepeatedKey(t *testing.T) {
	for name, secondState := range map[string]mvcc.RequestState{"cancelled": mvcc.RequestCancelled, "committed": mvcc.RequestCommitted} {
		t.Run(name, func(t *testing.T) {
			c, first := startRepeatedKeyTest(t, secondState)
			c.separateRanges(keyspace.TableRequest.GetStartKey())
			c.loseDisks()
			c.requireRecovery(false)
			c.requireFirstCommit(first)
		})
	}
}

func checkRepeatedKeyWithoutSurvivor(t *testing.T, secondState mvcc.RequestState) {
	c, first := startRepeatedKeyTest(t, secondState)
	c.isolateOnVictims(keyspace.TableRequest.GetStartKey())
	c.killVictims()
	c.requireEmptyReplica(keyspace.TableRequest.GetStartKey())
	c.requireFirstCommit(first)
}

func TestRecoveryWithoutSurvivorKeepsRepeatedKeyCommitted(t *testing.T) {
	checkRepeatedKeyWithoutSurvivor(t, mvcc.RequestCancelled)
}

func TestRecoveryWithoutSurvivorKeepsFirstCommitOfRestoredKey(t *testing.T) {
	checkRepeatedKeyWithoutSurvivor(t, mvcc.RequestCommitted)
}

// startReplacedRowTest leaves a paid key whose archived row a second outcome has replaced, as b2df62df does.
func startReplacedRowTest(t *testing.T, secondState mvcc.RequestState) *rangeLossTest {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
	c.postTransfer("repeated", 1)
	c.World.RunFor(10 * time.Second)
	digest := evidence.ComputeRequestDigest(callers[0], "repeated")
	if secondState == mvcc.RequestCommitted {
		c.sendWrites(c.stageAttempt(newTransferRecord(digest, 1), true).encodeCommit())
	} else {
		attempt := &mvcc.Attempt{StartTimestamp: c.fetchTimestamp(), Primary: digest}
		c.sendWrites(mvcc.AppendPrewriteEvidence(nil, keyspace.AppendEvidenceKey(nil, 0, attempt.StartTimestamp), attempt, nil))
		c.sendWrites(mvcc.AppendCancelRequest(nil, keyspace.AppendRequestKey(nil, digest), attempt.StartTimestamp, math.MaxInt64))
	}
	c.World.RunFor(10 * time.Second)
	return c
}

func (c *rangeLossTest) requireSameOutcomeWithoutSurvivor(key []byte, expectedOutcome kaldenv1.Outcome) {
	before := c.postTransfer("repeated", 1)
	require.Equal(c.t, expectedOutcome, before.Outcome)
	c.isolateOnVictims(key)
	c.killVictims()
	c.requireEmptyReplica(key)
	after := c.postTransfer("repeated", 1)
	require.Equal(c.t, before.Outcome, after.Outcome)
	require.Equal(c.t, before.TransferId, after.TransferId, "the key names another transfer")
}

func TestRecoveryKeepsLastOutcomeOfKeyThatItsClusterHasRepeated(t *testing.T) {
	for table, key := range map[string][]byte{"request": keyspace.TableRequest.GetStartKey(), "archive": keyspace.GetArchiveStartKey()} {
		for state, outcome := range map[mvcc.RequestState]kaldenv1.Outcome{mvcc.RequestCancelled: kaldenv1.Outcome_CANCELLED, mvcc.RequestCommitted: kaldenv1.Outcome_COMMITTED} {
			t.Run(table+"/"+outcome.String(), func(t *testing.T) {
				startReplacedRowTest(t, state).requireSameOutcomeWithoutSurvivor(key, outcome)
			})
		}
	}
}

// checkLaterCommitOfRestoredKey has the second commit in the archive, as the history of a snapshot can.
func checkLaterCommitOfRestoredKey(t *testing.T, lostKey []byte) {
	c := startReplacedRowTest(t, mvcc.RequestCommitted)
	c.markRestored()
	c.requireSameOutcomeWithoutSurvivor(lostKey, kaldenv1.Outcome_COMMITTED)
}

func TestEmptyRequestRangeKeepsArchivedOutcomeOfRestoredKey(t *testing.T) {
	checkLaterCommitOfRestoredKey(t, keyspace.TableRequest.GetStartKey())
}

// The replay begins with the last bundle of the log, so it includes outcomes that the survivor has archived.
func TestLaggingColdSurvivorKeepsCommitOfRepeatedKey(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
	first := c.repeatRestoredKey(mvcc.RequestCommitted)
	for _, requestKey := range []string{"covering-1", "covering-2"} {
		c.postTransfer(requestKey, 1)
		c.World.RunFor(5 * time.Second)
	}
	c.separateRanges(keyspace.GetArchiveStartKey())
	c.killNode(c.survivor, true)
	c.postTransfer("lagged", 1)
	c.World.RunFor(5 * time.Second)
	c.loseDisks()
	c.requireRecovery(false)
	c.requireFirstCommit(first)
}
