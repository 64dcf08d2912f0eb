package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
)

func TestRestoreDoesNotRepeatAnEndorsement(t *testing.T) {
	c := backuptest.NewCluster(3)
	certificate, endorsedTimestamp := c.RecordSigner.GetCertificate(), c.Timestamp
	c.CommitRecord(evidence.RevokeKey(c.RootKey, certificate).AppendStored(nil, c.IssueTimestamp(), "admin"))
	c.CommitRecord(evidence.EndorseRecords(c.RootKey, certificate, endorsedTimestamp).AppendStored(nil, c.IssueTimestamp(), "admin"))
	options := c.NewRestoreOptions(t, c.WriteBackup(t))
	options.EndorsedTimestamps = map[evidence.KeyID]uint64{certificate.GetKeyID(): endorsedTimestamp}
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, c.Tree.Size, report.TreeSize)
}
