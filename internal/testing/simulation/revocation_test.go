package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The range that is down has both the primary of a lock in the tail, which stops sealing, and the row of the key's revocation.
func TestLockInDoubtForHoursStopsNoSigning(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	prefix := evidence.ComputeKeyChangeDigest(evidence.ActionRevoke, c.Gateways[0].RecordSigner.GetKeyID())[0]
	startKey := keyspace.AppendRequestKey(nil, mvcc.Digest{prefix})
	for _, key := range [][]byte{startKey, keyspace.AppendRequestKey(nil, mvcc.Digest{prefix + 1})} {
		require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: key})
			return err
		}))
	}
	c.World.RunFor(time.Second)
	c.separateRanges(startKey)
	staged := c.planAttempt(newTransferRecord(mvcc.Digest{prefix, 1}, 100))
	c.sendWrites(staged.otherPrewrites...)
	c.killVictims()
	c.prepareClockStep(2 * time.Hour)()
	for _, requestKey := range []string{"before-restart", "after-restart"} {
		c.World.RunFor(20 * time.Second)
		require.NoError(t, c.Gateways[0].CheckReadiness(), requestKey)
		result := c.postTransfer(requestKey, 1)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, "result=%v", result)
		require.Less(t, c.Gateways[0].Sealer.GetLastHead().Timestamp, staged.start)
		c.restartGateways()
	}
}

func (c *rangeLossTest) revokeKey(revoker, revoked *Gateway) {
	require.NoError(c.t, c.waitForCallback("revoke a key", func(done func(error)) {
		revoker.Process.Post(func() {
			eventloop.Spawn(revoker.Process, func(task *eventloop.Task) {
				revocation := evidence.RevokeKey(c.RootKey, revoked.RecordSigner.GetCertificate())
				_, err := revoker.Sealer.RevokeKey(task, revocation, "admin", revoker.Process.Now()+stageTimeout)
				done(err)
			})
		})
	}))
}

func TestRevokedKeyStaysUnusableAfterARecoveryOfTheOracle(t *testing.T) {
	c := startTotalLossTest(t, 2)
	revoker, revoked := c.Gateways[0], c.Gateways[1]
	c.killNode(c.survivor, true)
	c.World.RunFor(3 * time.Second)
	revoked.Process.SetPaused(true)
	c.revokeKey(revoker, revoked)
	c.loseDisks()
	revoked.Process.SetPaused(false)
	// The gateway must refuse from the first timestamp of the recovered oracle on, before it can read the revocation.
	_, lastTimestamp := revoker.Oracle.GetTailChanges()
	checkCount := 0
	var checkSigning func()
	checkSigning = func() {
		if _, timestamp := revoked.Oracle.GetTailChanges(); timestamp > lastTimestamp {
			checkCount++
			require.False(t, revoked.Sealer.CanSign(timestamp))
		}
		c.World.After(time.Millisecond, checkSigning)
	}
	checkSigning()
	c.requireRecovery(false)
	require.Positive(t, checkCount)
	require.False(t, revoked.Sealer.IsReady())
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.postTransfer("after-recovery", 1).Outcome)
	c.requireValidLog()
}

// The first transfer has lost its commit timestamp. Another gateway has continued the import after the revocation.
func TestRecoveryCommitsImportBeforeTheRevocationOfItsKey(t *testing.T) {
	c := startTotalLossTest(t, 2)
	var link *stagedAttempt
	for offset := range byte(2) {
		record := newTransferRecord(mvcc.Digest{1, 2, 3, 4, 0, offset}, 1)
		posting := &record.Transfer.Postings[0]
		posting.DebitAccountID, posting.CreditAccountID = fmt.Sprint("payer-", offset), fmt.Sprint("payee-", offset)
		for _, accountID := range []string{posting.DebitAccountID, posting.CreditAccountID} {
			callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR"})
		}
		record.Transfer.Force, record.Transfer.OriginalTime = true, "2020-01-01T00:00:00.000000000Z"
		if link = c.stageAttempt(record, true); offset == 0 {
			slices.Reverse(c.Gateways)
			c.revokeKey(c.Gateways[0], c.Gateways[1])
		}
	}
	c.commitFirstSecondary(link)
	c.loseDisks()
	c.restartGateways()
	c.requireRecovery(true)
	require.EqualValues(t, 2, c.requireValidLog().TransferCount)
}
