package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/operations/restore"
)

// newClusterWithRepeatedKeys has a key that has committed twice and was cancelled, and one that was cancelled twice.
func newClusterWithRepeatedKeys() *backuptest.Cluster {
	old := backuptest.NewCluster(3)
	old.AddTransfers(1)
	old.AddRecords(1, func(int) []byte {
		posting := evidence.Posting{DebitAccountID: backuptest.GetAccountID(1), CreditAccountID: backuptest.GetAccountID(0), Amount: 1, Currency: "EUR"}
		header := old.NewHeader(evidence.ComputeRequestDigest(provision.AdminCredential, "key-4"))
		return evidence.AppendTransfer(nil, header, &evidence.Transfer{Postings: []evidence.Posting{posting}})
	})
	for _, requestKey := range []string{"key-4", "repeated", "repeated"} {
		old.AddCancellation(requestKey)
	}
	return old
}

func TestRepeatedKeysAreVerifiedAndRestoredOnlyIfAccepted(t *testing.T) {
	old := newClusterWithRepeatedKeys()
	options := old.NewRestoreOptions(t, old.WriteBackup(t))
	_, err := restore.Verify(t.Context(), options.VerifyOptions, t.TempDir())
	require.ErrorContains(t, err, "--accept-repeated-keys")
	backuptest.RequireRefusal(t.Context(), t, options, "--accept-repeated-keys")

	options.AcceptsRepeatedKeys = true
	_, err = restore.Verify(t.Context(), options.VerifyOptions, t.TempDir())
	require.NoError(t, err)
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.EqualValues(t, 2, report.TransferCount)
}
