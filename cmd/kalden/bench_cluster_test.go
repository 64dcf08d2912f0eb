//go:build cluster

package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBankOnATemporaryCluster(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	result := runKaldenJSON(t, "bench", "--workload=bank", "--accounts=4000", "--aged-accounts=3000", "--aging-duration=3s", "--rate=300", "--duration=3s")
	require.Equal(t, true, result["verified"])
	require.EqualValues(t, 3000, result["aged_account_count"])
	require.GreaterOrEqual(t, result["entries_per_page"], 20.0)
	require.EqualValues(t, 3*minBankMemoryMiB, result["local_ledger"].(map[string]any)["memory_mib"])
	for _, field := range []string{"backup_lag_ms", "index_lag_ms", "feed_lag_ms"} {
		lag := result[field].(map[string]any)
		require.Positive(t, lag["p50_ms"], field)
		require.Zero(t, lag["unread_count"], field)
	}
}
