package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The binary of the first release wrote these files. They must verify forever, so never regenerate them.
func TestEvidenceOfTheFirstReleaseVerifies(t *testing.T) {
	t.Parallel()
	directory, err := filepath.Abs("testdata/first-release")
	require.NoError(t, err)
	directory += "/"
	keyFlag, checkpointFlag := "--key="+directory+"bank.pem", "--checkpoint="+directory+"checkpoint.txt"
	require.Contains(t, runKalden(t, "verify", directory+"receipt.txt", keyFlag), `1250 minor units of "EUR" from "funding" to "alice"`)
	require.Contains(t, runKalden(t, "verify", directory+"batch-receipt.txt", keyFlag), `1 minor units of "EUR" from "funding" to "alice"`)
	require.Contains(t, runKalden(t, "verify", directory+"receipt.txt", keyFlag, checkpointFlag), "the same history, at 5 records")
	requireKaldenFailure(t, "old_tree_size=5&new_tree_size=12", "verify", directory+"batch-receipt.txt", keyFlag, checkpointFlag)
	require.Contains(t, runKalden(t, "verify", directory+"backup", keyFlag, checkpointFlag, "--account=alice"), "8 entries and a balance of 1257")
	require.Contains(t, runKalden(t, "backup", "verify", directory+"backup", keyFlag, checkpointFlag), "8 transfers, 2 accounts, 1 refusals")
}
