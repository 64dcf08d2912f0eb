//go:build cluster

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestClientCommands(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{GatewayCount: 1})
	selectCluster(t, cluster.GetClusterFile())

	t.Run("ledger", func(t *testing.T) {
		runKalden(t, "account", "open", "bank", "--currency", "EUR", "--allow-negative")
		runKalden(t, "account", "open", "alice", "--currency", "EUR")
		runKalden(t, "account", "open", "bob", "--currency", "EUR")
		requireKaldenFailure(t, "bob", "account", "open", "bob", "--currency", "USD")
		requireKaldenFailure(t, `kalden: NotFound: account id="carol"`, "account", "show", "carol")
		require.Contains(t, runKalden(t, "--json", "account", "show", "bob"), `"id": "bob"`)
		require.Contains(t, runKalden(t, "account", "--json", "--cluster", cluster.GetClusterFile(), "show", "bob"), `"id": "bob"`)

		deposit := []string{"transfer", "bank", "alice", "1000", "EUR", "--request-key", "deposit"}
		first, second := runKaldenJSON(t, deposit...), runKaldenJSON(t, deposit...)
		require.Equal(t, "COMMITTED", first["outcome"])
		require.Equal(t, first["transfer_id"], second["transfer_id"])
		require.Equal(t, []any{false, true}, []any{first["replayed"], second["replayed"]})
		require.Contains(t, runKalden(t, "transfer", "--posting", "alice,bob,300,EUR", "--posting", "alice,bank,5,EUR"), "COMMITTED")
		requireKaldenFailure(t, "INSUFFICIENT_FUNDS", "transfer", "alice", "bob", "696", "EUR")
		requireKaldenFailure(t, `amount="12.50"`, "transfer", "alice", "bob", "12.50", "EUR")

		require.Equal(t, "695", runKaldenJSON(t, "account", "show", "alice")["balance"])
		require.Equal(t, "1000", runKaldenJSON(t, "account", "show", "alice", "--timestamp", first["commit_timestamp"].(string))["balance"])
		require.Regexp(t, `bank +-995\nbob +300\n`, runKalden(t, "account", "balances", "bank", "bob"))
		require.Regexp(t, `(?s)\n2 .* -305 +695 +bob bank +""\nNext page`, runKalden(t, "account", "entries", "alice", "--descending", "--page-size", "1"))

		require.Equal(t, first["transfer_id"], runKaldenJSON(t, "request", "show", "deposit")["transfer_id"])
		require.Equal(t, "COMMITTED", runKaldenJSON(t, "request", "cancel", "deposit")["outcome"])
		require.Equal(t, "CANCELLED", runKaldenJSON(t, "request", "cancel", "late")["outcome"])
		requireKaldenFailure(t, "CANCELLED", "transfer", "alice", "bob", "1", "EUR", "--request-key", "late")

		requireKaldenFailure(t, "has already committed, as transfer_id="+first["transfer_id"].(string), "transfer", "bank", "alice", "1", "EUR", "--request-key", "deposit")
		require.Len(t, runKaldenJSON(t, "account", "entries", "alice", "--since", "1990-01-01T00:00:00Z", "--until", "9999-12-31T00:00:00Z")["entries"], 2)
		require.Empty(t, runKaldenJSON(t, "account", "entries", "alice", "--until", "1970-01-01T00:00:00Z")["entries"])

		stdout, _, _ := captureKalden(t, "transfer", "bank", "bob", "1", "EUR", "--request-key", "\x1b[2J\nOutcome")
		require.Contains(t, stdout, `Request key  \x1b[2J\nOutcome`)
		transferID := runKaldenJSON(t, "transfer", "bank", "bob", "1", "EUR", "--reference", "\u009b2J\u202e")["transfer_id"].(string)
		receiptPath := filepath.Join(t.TempDir(), "receipt")
		require.NoError(t, os.WriteFile(receiptPath, []byte(runKalden(t, "evidence", "receipt", transferID)), 0o600))
		keyPath := filepath.Join(filepath.Dir(cluster.GetClusterFile()), "operator", "evidence-root.pub")
		for _, format := range []string{"--json", "--json=false"} {
			require.Contains(t, runKalden(t, "verify", receiptPath, "--key", keyPath, format), `"\u009b2J\u202e"`)
		}

		require.Equal(t, 3.0, runKaldenJSON(t, "status")["node_count"])
		require.Regexp(t, `Oracle leader +node-`, runKalden(t, "status"))
	})

	t.Run("credentials", func(t *testing.T) {
		directory := filepath.Dir(cluster.GetClusterFile())
		for name, kindFlag := range map[string]string{"by-token": "--certificate=false", "by-certificate": "--certificate"} {
			clusterFile := runKaldenJSON(t, "credential", "create", name, "--directory", directory, "--roles", "read", kindFlag)["cluster_file"].(string)
			isAccepted := func() bool { return newKaldenCommand(t, "status", "--cluster", clusterFile).Run() == nil }
			waitUntil(t, "the credential is accepted", isAccepted)
			require.Contains(t, runKalden(t, "credential", "list", "--directory", directory), name)
			requireKaldenFailure(t, "PermissionDenied", "account", "open", "denied", "--currency", "EUR", "--cluster", clusterFile)
			runKalden(t, "credential", "revoke", name, "--directory", directory)
			waitUntil(t, "the credential is refused", func() bool { return !isAccepted() })
			requireKaldenFailure(t, "Unauthenticated", "status", "--cluster", clusterFile)
		}
	})

	t.Run("rotation keeps request keys", func(t *testing.T) {
		runKalden(t, "account", "open", "payer", "--currency", "EUR", "--allow-negative")
		runKalden(t, "account", "open", "payee", "--currency", "EUR")
		payment := []string{"transfer", "payer", "payee", "5", "EUR", "--request-key", "before-rotation"}
		first := runKaldenJSON(t, payment...)
		rotated := runKaldenJSON(t, "credential", "rotate", "admin", "admin-2", "--certificate", "--directory", filepath.Dir(cluster.GetClusterFile()))
		clusterFlag := "--cluster=" + rotated["cluster_file"].(string)
		waitUntil(t, "the credential is accepted", func() bool { return newKaldenCommand(t, "status", clusterFlag).Run() == nil })
		expected := map[string]any{"outcome": "COMMITTED", "identity": "admin", "transfer_id": first["transfer_id"]}
		require.Subset(t, runKaldenJSON(t, append(payment, clusterFlag)...), expected)
		require.Subset(t, runKaldenJSON(t, "request", "cancel", "before-rotation", clusterFlag), expected)
	})

	t.Run("bench", func(t *testing.T) {
		for _, workload := range []string{"mixed", "peak", "uniform", "hot"} {
			result := runKaldenJSON(t, "bench", "--cluster", getSelectedCluster(t), "--workload", workload, "--entry-details=false", "--accounts", "200", "--rate", "500", "--duration", "500ms", "--warmup", "0", "--namespace", "reused")
			require.Equal(t, true, result["verified"], workload)
			require.Positive(t, result["verification"].(map[string]any)["evidence_count"])
			for _, field := range []string{"transfers_per_second", "p50_ms", "p99_ms", "max_ms", "error_count"} {
				require.IsType(t, 0.0, result[field], field)
			}
		}
	})

	t.Run("bench checks statement pages", func(t *testing.T) {
		// The second run of app reuses the accounts and the entries of the first.
		for _, flag := range []string{"--workload=mixed", "--workload=app", "--workload=app", "--entry-details=false"} {
			result := runKaldenJSON(t, "bench", "--cluster", getSelectedCluster(t), flag, "--accounts", "200", "--rate", "200", "--duration", "500ms", "--warmup", "0", "--namespace", "reused")
			isAmountsOnly := flag == "--entry-details=false"
			require.Equal(t, true, result["verified"], flag)
			require.Equal(t, isAmountsOnly, result["amounts_only"] == true, flag)
			require.Equal(t, isAmountsOnly, result["verification"].(map[string]any)["entry_count"] == 0.0, flag)
			require.Equal(t, flag == "--workload=app", result["entries_per_page"].(float64) >= 20, flag)
		}
	})

	t.Run("bench reuses a prepared bank", func(t *testing.T) {
		command := []string{"bench", "--cluster", getSelectedCluster(t), "--workload=bank", "--accounts=300", "--aged-accounts=100", "--namespace=bank", "--shared-merchant=bank-shop"}
		require.Empty(t, runKalden(t, append(command, "--prepare-only")...))
		result := runKaldenJSON(t, append(command, "--rate=200", "--duration=500ms", "--balance-sample=50")...)
		require.Equal(t, true, result["verified"])
		require.Contains(t, result, "index_lag_ms")
		require.NotContains(t, result, "backup_lag_ms")
		requireKaldenFailure(t, "before the end of the preparation", append(command, "--rate=200", "--start-at=2020-01-01T00:00:00Z")...)
	})

	t.Run("concurrent benchmarks", func(t *testing.T) {
		for _, name := range []string{"first", "second"} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				result := runKaldenJSON(t, "bench", "--cluster", getSelectedCluster(t), "--workload", "hot", "--accounts", "100", "--rate", "600", "--duration", "1s", "--shared-merchant", "shop")
				require.Equal(t, true, result["verified"])
			})
		}
	})
}
