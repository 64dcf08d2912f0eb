//go:build cluster && linux

package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestRackPreferMovesTheLeaders(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 3, GatewayCount: 2, RackRoundTrip: 2 * time.Millisecond})
	selectCluster(t, cluster.GetClusterFile())
	require.Equal(t, []any{"a", "b", "c"}, runKaldenJSON(t, "status")["preferred_racks"])

	requireKaldenFailure(t, "expected either at least one RACK or --clear", "rack", "prefer")
	requireKaldenFailure(t, `racks[1]="d" has no node, expected one of [a b c]`, "rack", "prefer", "a", "d")
	requireKaldenFailure(t, `racks[1]="a" is listed twice`, "rack", "prefer", "a", "a")
	require.Contains(t, runKalden(t, "rack", "prefer", "b", "c"), "b, c; leading: b")
	status := runKaldenJSON(t, "status")
	require.Equal(t, "b", status["leading_rack"])
	for _, role := range []string{"oracle", "placement", "evidence_tail"} {
		require.Equal(t, "node-2", status[role].(map[string]any)["leader"], role)
	}

	runKalden(t, "rack", "prefer", "--clear")
	require.NotContains(t, runKalden(t, "status"), "Preferred racks")
}

// A transfer needs two commits, each of which waits for another site.
func TestRackRoundTripDelaysCommits(t *testing.T) {
	t.Parallel()
	selectCluster(t, "")
	report := runKaldenJSON(t, "bench", "--rack-round-trip", "20ms", "--gateways", "1", "--memory-mib", "64", "--pin-loops=false",
		"--workload", "uniform", "--accounts", "10", "--rate", "20", "--warmup", "0s", "--duration", "300ms")
	require.GreaterOrEqual(t, report["p50_ms"], 2*20.0)
}
