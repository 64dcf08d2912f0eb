package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
)

func TestRestoreEndorsesARecordOfTheFirstReleaseAfterAClockJump(t *testing.T) {
	// The endorsement completes the first bundle, begins the second, or follows several.
	for _, treeSize := range []int{255, 256, 1100} {
		c := newMockCluster(3)
		c.addTransfers(treeSize - len(c.leaves) - 2)
		keyID, header := c.recordSigner.GetKeyID(), c.newHeader(evidence.ComputeOpeningDigest("late"))
		revocation := evidence.RevokeKey(c.rootKey, c.recordSigner.GetCertificate()).AppendStored(nil, c.issueTimestamp(), "admin")
		revocation[1] = evidence.RecordVersion
		c.commitRecord(revocation)
		c.timestamp += uint64(26 * time.Hour)
		c.addRecords(1, func(int) []byte {
			return evidence.AppendOpening(nil, header, &evidence.Opening{AccountID: "late", Currency: "EUR"})
		})
		commitTimestamp := c.timestamp
		options := c.newRestoreOptions(t, c.writeBackup(t))
		options.AllowsFork = true
		requireRefusal(t.Context(), t, options, fmt.Sprintf("no endorsement covers its commit_timestamp=%d", commitTimestamp))
		for expected, endorsed := range map[string]map[evidence.KeyID]uint64{
			"no endorsement covers": {keyID: commitTimestamp - 1}, "where the backup ends": {keyID: commitTimestamp + 1}, "no revoked signing key": {keyID + 1: commitTimestamp},
		} {
			options.EndorsedTimestamps = endorsed
			requireRefusal(t.Context(), t, options, expected)
		}

		c.timestamp += uint64(time.Minute)
		options.EndorsedTimestamps, options.ReleasedCheckpoint = map[evidence.KeyID]uint64{keyID: commitTimestamp}, c.signCheckpoint()
		report, err := runRestore(t.Context(), options)
		require.NoError(t, err)
		require.EqualValues(t, 4, report.AccountCount)
		require.EqualValues(t, treeSize+1, report.TreeSize)
		require.Greater(t, report.StartTimestamp, c.timestamp)

		if treeSize > 1000 {
			options.Layout += "-parallel"
			options.Topology, _ = reserveTopology(t)
			parallelReport, err := runParallelRestore(t, options)
			require.NoError(t, err)
			require.Equal(t, report.Counts, parallelReport.Counts)
			require.Equal(t, report.TreeSize, parallelReport.TreeSize)
		}
	}
}

func TestRestoreDoesNotRepeatAnEndorsement(t *testing.T) {
	c := newMockCluster(3)
	certificate, endorsedTimestamp := c.recordSigner.GetCertificate(), c.timestamp
	c.commitRecord(evidence.RevokeKey(c.rootKey, certificate).AppendStored(nil, c.issueTimestamp(), "admin"))
	c.commitRecord(evidence.EndorseRecords(c.rootKey, certificate, endorsedTimestamp).AppendStored(nil, c.issueTimestamp(), "admin"))
	options := c.newRestoreOptions(t, c.writeBackup(t))
	options.EndorsedTimestamps = map[evidence.KeyID]uint64{certificate.GetKeyID(): endorsedTimestamp}
	report, err := runRestore(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, c.tree.Size, report.TreeSize)
}
