package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/kv/placement"
)

func (c *rangeLossTest) publishState() (root proofs.Root) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		publication, err := g.Proofs.Publish(admin.Task, proofs.Request{}, admin.Deadline-time.Second, admin.Deadline)
		root = publication.Root
		return err
	}))
	require.NotZero(c.t, root.TransferID)
	return root
}

// The journal's survivor may have missed a later root, whose rows other ranges have.
func TestStateRootIsRebuiltAfterAnAcceptedLoss(t *testing.T) {
	c := startTotalLossTest(t, 1)
	before := c.publishState()
	c.World.RunFor(3 * time.Second)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	c.postTransfer("lost", 7)
	c.loseDisks()
	c.restartGateways()
	c.requireRecovery(true)
	require.Greater(t, c.publishState().RebuildTimestamp, before.TransferID)
	require.Equal(t, 2, c.requireValidLog().StateRootCount)
}

func TestRecoveryRefusesStateSecretWithoutItsPredecessor(t *testing.T) {
	c := startTotalLossTest(t, 1)
	secret := evidence.Record{Header: evidence.Header{RequestDigest: evidence.ComputeSecretDigest(2)}, Type: evidence.TypeStateSecret}
	c.sendWrites(c.stageAttempt(secret, true).encodeCommit())
	c.loseDisks()
	c.restartGateways()
	_, err := c.runCommand()
	require.ErrorContains(t, err, "the state secret")
}
