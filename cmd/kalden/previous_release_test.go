package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// copyPreviousRelease returns a copy, with a trailing slash, of the files that d6ad2008 has written under
// testdata/write_release_fixture.py. They must open forever, so never regenerate them.
func copyPreviousRelease(t *testing.T) (directory string) {
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/d6ad2008")))
	return directory + "/"
}

func TestEvidenceOfStorageFormat4Verifies(t *testing.T) {
	t.Parallel()
	directory := copyPreviousRelease(t)
	keyFlag, checkpointFlag := "--key="+directory+"bank.pem", "--checkpoint="+directory+"checkpoint.txt"
	require.Regexp(t, `(?s)1250 minor units of "EUR" from "bank" to "alice".*"E2E-2"`, runKalden(t, "verify", directory+"receipt.txt", keyFlag, checkpointFlag))
	require.Regexp(t, `(?s)Closing balance +2380\nEntries +8\n.*"E2E-0".*"E2E-1"`, runKalden(t, "verify", directory+"alice.proof", keyFlag))
	for _, name := range []string{"export", "backup"} {
		require.Regexp(t, `(?s)It has 38 records.*Every state root \(2\).*12 entries and a balance of 3570`,
			runKalden(t, "verify", directory+name, keyFlag, checkpointFlag, "--account=alice"))
	}
	report := runKaldenJSON(t, "backup", "verify", directory+"backup", keyFlag, checkpointFlag)
	require.Subset(t, report, map[string]any{
		"transfer_count": 12.0, "hold_count": 6.0, "hold_update_count": 3.0, "release_count": 3.0, "update_count": 3.0, "account_count": 3.0,
		"refusal_count": 3.0, "cancellation_count": 3.0, "is_manifest_attested": true,
	})
	require.Len(t, report["verified_snapshots"], 2)
	require.Equal(t, report["snapshot_timestamp"], runKaldenJSON(t, "backup", "verify", directory+"backup", keyFlag, "--from-snapshot")["from_snapshot_timestamp"])
}
