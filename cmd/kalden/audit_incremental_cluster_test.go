//go:build cluster

package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

// The audit computes the segment of each row itself, so this also compares that with the stored keys.
func TestIncrementalAuditsCoverEveryKindOfChange(t *testing.T) {
	t.Parallel()
	selectCluster(t, devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile())
	runAudit := func(expectedPercent float64) map[string]any {
		report := runKaldenJSON(t, "audit", "--incremental", "--cycle-length=2", "--concurrency=129")
		require.Subset(t, report["incremental"], map[string]any{"cycle_percent": expectedPercent})
		return report
	}
	createHold := func() string {
		return runKaldenJSON(t, "hold", "create", "alice", "funding", "10", "EUR", "--expires-in=1h")["transfer_id"].(string)
	}
	runKalden(t, "account", "open", "funding", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR", "--overdraft-limit=3", "--owner-id=customer-1")
	transferID := runKaldenJSON(t, "transfer", "funding", "alice", "100", "EUR")["transfer_id"].(string)
	capturedID, voidedID := createHold(), createHold()
	requireKaldenFailure(t, "INSUFFICIENT_FUNDS", "transfer", "alice", "funding", "1000", "EUR")
	runAudit(100)

	runKalden(t, "account", "open", "bob", "--currency=EUR", "--overdraft-limit=5", "--owner-id=customer-2")
	runKalden(t, "transfer", "funding", "alice", "200", "EUR", "--external-id=invoice-1")
	runKalden(t, "transfer", "reverse", transferID, "--amounts=30")
	runKalden(t, "hold", "capture", capturedID, "--amount=4", "--final-capture=false")
	runKalden(t, "hold", "void", voidedID)
	requireKaldenFailure(t, "INSUFFICIENT_FUNDS", "transfer", "alice", "funding", "1000", "EUR")
	runKalden(t, "account", "update", "alice", "--status=debits_frozen")
	runKalden(t, "account", "update", "bob", "--blocked-amount=7", "--overdraft-limit=0")
	require.Subset(t, runAudit(50), map[string]any{"record_count": 7.0, "request_count": 8.0, "entry_count": 6.0, "cell_count": 3.0, "account_count": 3.0})
	runKalden(t, "transfer", "reverse", transferID, "--amounts=20", "--force")
	runKalden(t, "transfer", "reverse", transferID, "--force")
	runKalden(t, "hold", "update", capturedID, "--amount=8")
	runAudit(100)
	require.Subset(t, runAudit(50), map[string]any{"record_count": 0.0})
	requireKaldenFailure(t, "need --incremental", "audit", "--cycle-length=2")
}
