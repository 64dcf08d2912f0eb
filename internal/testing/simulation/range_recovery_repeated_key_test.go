package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// startRepeatedKeyTest leaves a key whose row is its first commit, and whose second outcome only the evidence table has, as a restore does.
func startRepeatedKeyTest(t *testing.T, secondState mvcc.RequestState) (*rangeLossTest, *kaldenv1.TransferResult) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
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
	c.World.RunFor(10 * time.Second)
	return c, first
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
