//go:build cluster

package restore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
)

func TestRestoreEndorsesARecordOfTheFirstReleaseAfterAClockJump(t *testing.T) {
	// The endorsement completes the first bundle, begins the second, or follows several.
	for _, treeSize := range []int{255, 256, 1100} {
		c := backuptest.NewCluster(3)
		c.AddTransfers(treeSize - len(c.Leaves) - 2)
		keyID, header := c.RecordSigner.GetKeyID(), c.NewHeader(evidence.ComputeOpeningDigest("late"))
		revocation := evidence.RevokeKey(c.RootKey, c.RecordSigner.GetCertificate()).AppendStored(nil, c.IssueTimestamp(), "admin")
		revocation[1] = evidence.RecordVersion
		c.CommitRecord(revocation)
		c.Timestamp += uint64(26 * time.Hour)
		c.AddRecords(1, func(int) []byte {
			return evidence.AppendOpening(nil, header, &evidence.Opening{AccountID: "late", Currency: "EUR"})
		})
		commitTimestamp := c.Timestamp
		options := c.NewRestoreOptions(t, c.WriteBackup(t))
		options.AllowsFork = true
		backuptest.RequireRefusal(t.Context(), t, options, fmt.Sprintf("no endorsement covers its commit_timestamp=%d", commitTimestamp))
		for expected, endorsed := range map[string]map[evidence.KeyID]uint64{
			"no endorsement covers": {keyID: commitTimestamp - 1}, "where the backup ends": {keyID: commitTimestamp + 1}, "no revoked signing key": {keyID + 1: commitTimestamp},
		} {
			options.EndorsedTimestamps = endorsed
			backuptest.RequireRefusal(t.Context(), t, options, expected)
		}

		c.Timestamp += uint64(time.Minute)
		options.EndorsedTimestamps, options.ReleasedCheckpoint = map[evidence.KeyID]uint64{keyID: commitTimestamp}, c.SignCheckpoint()
		report, err := backuptest.RunRestore(t.Context(), options)
		require.NoError(t, err)
		require.EqualValues(t, 4, report.AccountCount)
		require.EqualValues(t, treeSize+1, report.TreeSize)
		require.Greater(t, report.StartTimestamp, c.Timestamp)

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
