package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/testing/testlog"
)

func TestAcceptedRepeatedKeysAreListedOnce(t *testing.T) {
	log := newFilledLog(300)
	log.AddStored(log.SignTransfer("key-17", testlog.NewTransfer("funding", "bob", 1)))
	repeated, err := evidence.ParseLeaf(log.Leaves[300])
	require.NoError(t, err)
	report, err := verifyLog(t, log, Options{
		AcceptsRepeatedKeys: true, maxPartitionKeys: 12,
		ListUncommittedDigests: func(addDigest func([evidence.DigestSize]byte) error) error { return addDigest(repeated.RequestDigest) },
	})
	require.NoError(t, err)
	require.Len(t, report.RepeatedOutcomes, 2)
	for index, transferID := range []uint64{0, repeated.TransferID} {
		require.Equal(t, transferID, report.RepeatedOutcomes[index].TransferID)
		require.EqualValues(t, 17, *report.RepeatedOutcomes[index].FirstRecordIndex)
	}
}
