//go:build cluster

package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/restore"
)

func TestAttestationOfAForkOrOfARevokedKeyIsRefused(t *testing.T) {
	c, fork := backuptest.NewAttestingCluster(t), backuptest.NewAttestingCluster(t)
	c.AddCancellation("cancelled")
	fork.AddTransfers(1)
	c.Timestamp = fork.Timestamp
	c.StartWriter(t)
	fork.StartWriter(t)
	manifest, err := fork.Store.ReadFile("manifest")
	require.NoError(t, err)
	forged := backuptest.CopyBackup(t, c.Store)
	require.NoError(t, forged.WriteFile("manifest", manifest))
	backuptest.RequireUnattested(t, c, forged, "fork")

	// After a killed round, the export is ahead of the manifest.
	c.IssueTimestamp()
	require.NoError(t, forged.WriteFile("checkpoint", c.SignCheckpoint()))
	_, err = restore.Verify(t.Context(), c.NewVerifyOptions(forged), t.TempDir())
	require.ErrorContains(t, err, "belongs to another log")

	c.Attester.Signer = evidence.CertifyKey(c.RootKey, evidence.DeriveKey("stolen"), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	c.CommitRecord(evidence.RevokeKey(c.RootKey, c.Attester.Signer.GetCertificate()).AppendStored(nil, c.IssueTimestamp(), "admin"))
	c.StartWriter(t)
	options := c.NewRestoreOptions(t, c.Store)
	backuptest.RequireRefusal(t.Context(), t, options, "revoked key")
	options.Topology, _ = reserveTopology(t)
	_, err = runParallelRestore(t, options)
	require.ErrorContains(t, err, "revoked key")
}
