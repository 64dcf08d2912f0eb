//go:build cluster

package main

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/workload"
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
	require.Contains(t, result, "disk_reads_per_page")
	require.Contains(t, result, "archive_period_count")
}

func TestBenchAttributesTheRoundTrips(t *testing.T) {
	const roundTripMilliseconds, rate, seconds = 20.0, 200, 4
	t.Setenv("TMPDIR", t.TempDir())
	var report workload.Report
	output := runKalden(t, "bench", "--workload=app", "--accounts=500", "--round-trip=20ms", "--rate=200", "--duration=4s", "--warmup=2s", "--json")
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	// The lower bounds hold on any machine, because the relay adds its delay. A bucket is up to a fifth below its values.
	require.GreaterOrEqual(t, report.Floor.P50, 5*roundTripMilliseconds)
	require.InEpsilon(t, rate*seconds, report.Phases["transfer"].CallCount, 0.25)
	for call, minRoundTrips := range map[string]map[string]float64{
		"transfer": {"locks": 2, "request_lock": 2, "account_locks": 2, "evidence_lock": 2, "commit": 2, "total": 4},
		"page":     {"read_timestamp": 1, "total": 1},
	} {
		for _, step := range report.Phases[call].Steps {
			require.GreaterOrEqual(t, step.P50, 0.75*minRoundTrips[step.Name]*roundTripMilliseconds, "call=%s step=%s", call, step.Name)
			delete(minRoundTrips, step.Name)
		}
		require.Empty(t, minRoundTrips, call)
		require.Regexp(t, `^(node|gateway)-\d$`, report.Phases[call].SlowestWaits[0].Machine)
	}
}
