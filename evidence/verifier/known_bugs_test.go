package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/internal/testlog"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugRevokedKeyStillSignsValidRecords(t *testing.T) {
	knownbug.ExpectFailure(t, "a record that a revoked key signs verifies if it commits within 25 hours", func(t *testing.T) {
		log := newFilledLog(10)
		log.AddKeyChange(evidence.RevokeKey(log.RootKey, log.RecordSigner.GetCertificate()))
		record := log.SignTransfer("after the revocation", testlog.NewTransfer("funding", "bob", 1))
		log.Timestamp += uint64(24 * time.Hour)
		log.Leaves = append(log.Leaves, evidence.AppendLeaf(nil, log.Timestamp, record))
		_, err := verifyLog(t, log, Options{})
		require.ErrorContains(t, err, "revoked")
	})
}

// A gateway of the first release checked only the start timestamp against a revocation.
func TestKnownBugClockJumpInvalidatesARecordOfTheFirstRelease(t *testing.T) {
	knownbug.ExpectFailure(t, "a record of the first release that was signed before its key's revocation, and committed after a clock jump of 26 hours, never verifies", func(t *testing.T) {
		log := newFilledLog(10)
		record := log.SignTransfer("before the revocation", testlog.NewTransfer("funding", "bob", 1))
		log.AddKeyChange(evidence.RevokeKey(log.RootKey, log.RecordSigner.GetCertificate()))
		log.Timestamp += uint64(26 * time.Hour)
		log.Leaves = append(log.Leaves, evidence.AppendLeaf(nil, log.Timestamp, record))
		_, err := verifyLog(t, log, Options{})
		require.NoError(t, err)
	})
}
