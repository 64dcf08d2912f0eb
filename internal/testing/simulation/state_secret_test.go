package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
)

func TestRecoveryRefusesStateSecretWithoutItsPredecessor(t *testing.T) {
	c := startTotalLossTest(t, 1)
	secret := evidence.Record{Header: evidence.Header{RequestDigest: evidence.ComputeSecretDigest(2)}, Type: evidence.TypeStateSecret}
	c.sendWrites(c.stageAttempt(secret, true).encodeCommit())
	c.loseDisks()
	c.restartGateways()
	_, err := c.runCommand()
	require.ErrorContains(t, err, "the state secret")
}
