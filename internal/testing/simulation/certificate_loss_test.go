package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
)

// startUnsealedCertificateTest gives the victims the majority of the first of two tails and of the first of two request ranges, and stops
// the survivor. The gateway has just committed a certificate to that tail, and to that request range if isRequestRowOnVictims.
func startUnsealedCertificateTest(t *testing.T, isRequestRowOnVictims bool, otherLostKeys ...[]byte) (*rangeLossTest, *Gateway) {
	c := startSeededIdleLossTest(t, 1, ClusterOptions{NodeCount: 6, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2, TailCount: 2}}, 1)
	c.separateRanges(append([][]byte{keyspace.TableRequest.GetStartKey(), keyspace.AppendEvidenceKey(nil, 0, 1<<63)}, otherLostKeys...)...)
	c.moveSystemRangesOffVictims()
	c.killNode(c.survivor, true)
	c.World.RunFor(5 * time.Second)
	g := c.Gateways[0]
	for index := range 100 {
		signer := evidence.CertifyKey(c.RootKey, evidence.DeriveKey(fmt.Sprint("rotated-", index)), evidence.PurposeRecords, g.name)
		digest := signer.GetCertificate().ComputeDigest()
		if digest[0] < 0x80 != isRequestRowOnVictims {
			continue
		}
		g.Process.Kill(true)
		g.RecordSigner = signer
		c.startGateway(g)
		require.True(t, c.World.RunUntil(stageTimeout, g.Sealer.IsReady))
		var result txn.Result
		require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) (err error) {
			result, err = eventloop.Await(admin.Task, func(done func(txn.Result, error)) { g.Transactions.LookUpRequest(digest, admin.Deadline, done) })
			return err
		}))
		if keyspace.GetTailIndex(result.StartTimestamp, 2) == 0 && g.Sealer.GetLastHead().Timestamp < result.Timestamp {
			return c, g
		}
	}
	require.FailNow(t, "no unsealed certificate has tail_index=0")
	return nil, nil
}

// countCommitsInOutage sends 10 transfers whose request range is not on the victims.
func (c *rangeLossTest) countCommitsInOutage(g *Gateway) (commitCount int) {
	for index := range 10 {
		startFixtureCall(g, newFinalTransfer(findRequestKey(fmt.Sprint("outage-", index), false), "payer", "payee", 1), func(response proto.Message, _ error) {
			if result, _ := response.(*kaldenv1.TransferResult); result.GetOutcome() == kaldenv1.Outcome_COMMITTED {
				commitCount++
			}
		})
		c.World.RunFor(time.Second)
	}
	return commitCount
}

func (c *rangeLossTest) crashGateway(g *Gateway) {
	g.Process.Kill(true)
	c.startGateway(g)
}

// recoverWithAcceptance accepts a possible loss.
func (c *rangeLossTest) recoverWithAcceptance() error {
	report, err := c.runCommand()
	if err != nil && report.GetLossId() != "" {
		c.command.AcceptedLossID = report.LossId
		_, err = c.runCommand()
	}
	return err
}

// requireVerifiedTransfers expects the commitCount transfers of an outage, and a further one.
func (c *rangeLossTest) requireVerifiedTransfers(commitCount int) {
	require.Positive(c.t, commitCount)
	require.NoError(c.t, c.WaitUntilReady(stageTimeout))
	require.Equal(c.t, kaldenv1.Outcome_COMMITTED, c.postTransfer("recovered", 1).Outcome)
	require.EqualValues(c.t, commitCount+1, c.readPayee().Balance)
	c.requireValidLog()
}

func TestRecoveryRestoresTheCertificateOfSignedTransfers(t *testing.T) {
	for _, isKeyReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint("is_key_replaced=", isKeyReplaced), func(t *testing.T) {
			c, g := startUnsealedCertificateTest(t, true)
			c.loseDisks()
			commitCount := c.countCommitsInOutage(g)
			if isKeyReplaced { // Only the surviving records then name the lost key.
				g.RecordSigner = evidence.CertifyKey(c.RootKey, evidence.DeriveKey("replacement"), evidence.PurposeRecords, g.name)
			}
			c.crashGateway(g)
			c.World.RunFor(3 * time.Second)
			require.NoError(t, c.recoverWithAcceptance())
			c.requireVerifiedTransfers(commitCount)
		})
	}
}

func TestRestartedGatewayNeedsNoTailOfItsCertificate(t *testing.T) {
	c, g := startUnsealedCertificateTest(t, false)
	for _, n := range c.victims {
		c.killNode(n, true)
	}
	require.Positive(t, c.countCommitsInOutage(g))
	c.crashGateway(g)
	require.True(t, c.World.RunUntil(time.Minute, g.Sealer.IsReady), "the restarted gateway is unready although one tail serves")
}

// The gateway signs only on the evidence of the copy, and has forgotten everything by the time of the recovery.
func TestRecoveryKeepsTransfersThatRestOnTheCopyOfACertificate(t *testing.T) {
	for _, isRequestRowLost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_request_row_lost=", isRequestRowLost), func(t *testing.T) {
			c, g := startUnsealedCertificateTest(t, isRequestRowLost)
			c.loseDisks()
			c.crashGateway(g)
			require.True(t, c.World.RunUntil(time.Minute, g.Sealer.IsReady))
			commitCount := c.countCommitsInOutage(g)
			c.crashGateway(g)
			c.World.RunFor(3 * time.Second)
			require.NoError(t, c.recoverWithAcceptance())
			c.requireVerifiedTransfers(commitCount)
		})
	}
}

// Only its request row names the certificate, because its key has signed nothing.
func TestRecoveryRestoresTheCertificateOfAnUnusedKey(t *testing.T) {
	c, g := startUnsealedCertificateTest(t, false)
	c.loseDisks()
	g.RecordSigner = evidence.CertifyKey(c.RootKey, evidence.DeriveKey("replacement"), evidence.PurposeRecords, g.name)
	c.crashGateway(g)
	c.World.RunFor(3 * time.Second)
	require.NoError(t, c.recoverWithAcceptance())
	require.NoError(t, c.WaitUntilReady(stageTimeout))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.postTransfer("recovered", 1).Outcome)
	c.requireValidLog()
}
