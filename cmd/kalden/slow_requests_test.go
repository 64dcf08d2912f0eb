//go:build cluster

package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowRequestsShowsWaitsAndPauses(t *testing.T) {
	t.Parallel()
	cluster := startAdminCluster(t, 3)
	requireKaldenFailure(t, "--min-duration=-1s must be", "slow-requests", "--min-duration=-1s")
	for _, gateway := range cluster.Gateways {
		require.NoError(t, gateway.Pause())
		time.Sleep(150 * time.Millisecond)
		require.NoError(t, gateway.Resume())
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Pause())
		defer time.AfterFunc(2*time.Second, func() { _ = node.Resume() }).Stop()
	}
	runKalden(t, "account", "open", "traced", "--currency", "EUR", "--timeout", "30s")
	output := runKalden(t, "slow-requests", "--min-duration", "50ms")
	for _, gateway := range cluster.Gateways {
		require.Regexp(t, gateway.Name+` +pause .*user_ms=\d+`, output)
	}
	require.Regexp(t, `request .* node-\d, range \d+: \w+ of \w+ .* because the node is down`, output)
	require.Regexp(t, `call .* write; admission [\d.]+ ms; .* ms \(node-\d\)`, output)
	require.NotContains(t, output, "traced")
	require.Empty(t, runKaldenJSON(t, "slow-requests", "--min-duration", "1h")["events"])
}
