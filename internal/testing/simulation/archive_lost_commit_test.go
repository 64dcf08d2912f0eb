package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
)

// startLostRowTest stages a transfer of 100, calls sendDecision, and purges the request rows without archiving them. The purge precedes
// the resolution of the remaining locks, as if their ranges had been unavailable for a whole pass. No repair runs yet.
func startLostRowTest(t *testing.T, sendDecision func(*rangeLossTest, *stagedAttempt)) *rangeLossTest {
	c := startArchiveWatchTest(t)
	c.purgeAfterDecision(sendDecision)
	return c
}

// startArchiveWatchTest starts nodes that follow the status of the archive repair.
func startArchiveWatchTest(t *testing.T) *rangeLossTest {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 3}, 1)
	for _, n := range c.Nodes {
		n.WatchesArchiveRepair = true
		require.NoError(t, c.RestartNode(n, false))
		c.World.RunFor(3 * time.Second)
	}
	return c
}

func (c *rangeLossTest) purgeAfterDecision(sendDecision func(*rangeLossTest, *stagedAttempt)) {
	sendDecision(c, c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 100), true))
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error { return g.PurgeRequestsWithoutRows(admin) }))
	c.World.RunFor(10 * time.Second)
}

// requireSealedTransfer requires both entries of a transfer of amount, and that the log has passed its attempt.
func (c *rangeLossTest) requireSealedTransfer(amount int64) {
	timestamp := c.fetchTimestamp()
	c.World.RunFor(recoveryDuration)
	payer := callGateway[*kaldenv1.Account](c.t, c.run, &kaldenv1.GetAccountRequest{Id: "payer"})
	require.Equal(c.t, []int64{-amount, amount}, []int64{payer.Balance, c.readPayee().Balance}, "the balances differ from the outcome of the transfer")
	require.Greater(c.t, c.Gateways[0].Sealer.GetLastHead().Timestamp, timestamp)
}

func TestResolverCompletesACommitThatTheArchiveHasLost(t *testing.T) {
	for name, getResolvedKey := range map[string]func(*stagedAttempt) []byte{
		"OnlyAnAccountHasIt": func(staged *stagedAttempt) []byte { return staged.secondaryKeys[0] },
		"OnlyTheTailHasIt":   func(staged *stagedAttempt) []byte { return keyspace.AppendEvidenceKey(nil, 0, staged.start) },
	} {
		t.Run(name, func(t *testing.T) {
			var expectedCount uint64
			c := startLostRowTest(t, func(c *rangeLossTest, staged *stagedAttempt) {
				expectedCount = c.Gateways[0].Sealer.GetLastHead().Tree.Size + 1
				c.sendWrites(staged.encodeCommit())
				c.sendWrites(mvcc.AppendResolveLock(nil, getResolvedKey(staged), staged.start, staged.commit))
			})
			c.repairArchive()
			c.requireSealedTransfer(100)
			require.Equal(t, expectedCount, c.Gateways[0].Sealer.GetLastHead().Tree.Size)
		})
	}
}

func TestResolverRollsBackBeforeTheArchiveRepairIfAKeyIndexLacksTheKey(t *testing.T) {
	c := startLostRowTest(t, func(c *rangeLossTest, staged *stagedAttempt) {
		c.sendWrites(mvcc.AppendCheckRequest(nil, staged.requestKey, staged.start))
	})
	c.requireSealedTransfer(0)
}
