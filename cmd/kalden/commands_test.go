package main

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

// waitTimeout only ends a test that would otherwise hang.
const waitTimeout = 2 * time.Minute

// waitUntil polls isDone on the test's goroutine.
func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func TestDemoVerifiesAndRemovesItsCluster(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	command := newKaldenCommand(t, "demo")
	command.Env = append(command.Env, "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "Verified: all 1002 balances")
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestBadArgumentsNameTheValue(t *testing.T) {
	t.Parallel()
	requireKaldenFailure(t, "set --cluster or KALDEN_CLUSTER", "status")
	requireKaldenFailure(t, `unknown command "opne"`, "account", "opne")
	requireKaldenFailure(t, `workload="peek"`, "bench", "--workload", "peek")
	requireKaldenFailure(t, "rate=-1", "bench", "--rate", "-1")
	requireKaldenFailure(t, "--nodes shapes a local cluster", "bench", "--cluster", "cluster.json", "--nodes", "5")
	requireKaldenFailure(t, "do not fit this machine", "dev", "--directory", "cluster", "--nodes", "1000000")
	requireKaldenFailure(t, "expected NAME,RACK,HOST:PORT", "init", "--directory", "cluster", "--node", "n1,127.0.0.1:1")
	requireKaldenFailure(t, "20270101 would mean 1970-01-01", "account", "entries", "alice", "--until", "20270101")
	requireKaldenFailure(t, "a time with its zone", "account", "entries", "alice", "--since", "2027-01-01")
	requireKaldenFailure(t, `"010" for "--page-size" flag: expected a decimal`, "account", "entries", "alice", "--page-size", "010")
	requireKaldenFailure(t, `"NaN" for "--timeout-scale" flag: expected a decimal`, "init", "--timeout-scale", "NaN")
	requireKaldenFailure(t, `open \u001b[2J.json`, "node", "--config", "\x1b[2J.json")
	requireKaldenFailure(t, `open \u009b2J.json`, "node", "--log-format=json", "--config", "\u009b2J.json")
	requireKaldenFailure(t, "missing.json", "node", "--config", "missing.json")
}

func TestInitCreatesAndExtendsACluster(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "bank")
	silentGateway, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentGateway.Close()
	create := []string{"init", "--directory", directory, "--node", "n1,a,127.0.0.1:7400", "--gateway", "g1," + silentGateway.Addr().String()}
	requireKaldenFailure(t, "memory_mib=4294967296 must be below", append(create, "--memory-mib=4294967296")...)
	require.FileExists(t, runKaldenJSON(t, create...)["cluster_file"].(string))
	requireKaldenFailure(t, "never overwrites", create...)

	// While the cluster does not answer, a command with safety checks needs --unchecked.
	withDirectory := func(args ...string) []string { return append(args, "--directory", directory, "--timeout", "100ms") }
	addedFile := filepath.Join(t.TempDir(), "added.json")
	const addedNodes = `"nodes": [{"name": "n2", "rack": "b", "address": "127.0.0.1:7402", "monitoring_address": "127.0.0.1:7403"}]`
	require.NoError(t, os.WriteFile(addedFile, []byte(`{"ranges_per_table": 2, `+addedNodes+`}`), 0o600))
	requireKaldenFailure(t, "no other field but version", withDirectory("init", "add", "--topology", addedFile)...)
	require.NoError(t, os.WriteFile(addedFile, []byte(`{`+addedNodes+`}`), 0o600))
	requireKaldenFailure(t, "no file was changed", withDirectory("init", "add", "--topology", addedFile)...)
	stdout, stderr, err := captureKalden(t, withDirectory("init", "add", "--topology", addedFile, "--unchecked")...)
	require.NoError(t, err)
	require.Contains(t, stdout, filepath.Join(directory, "nodes", "n2"))
	require.Contains(t, stderr, "not checked against the running processes")
	requireKaldenFailure(t, "address=127.0.0.1:7402 belongs to another process", withDirectory("init", "add", "--node", "n3,b,127.0.0.1:7402", "--unchecked")...)
	requireKaldenFailure(t, "ask the cluster of", withDirectory("init", "remove", "n2")...)
	requireKaldenFailure(t, "no file was changed", withDirectory("init", "replace", "n2")...)
	runKalden(t, withDirectory("init", "replace", "n2", "--unchecked")...)
	settings, err := os.ReadFile(filepath.Join(directory, "nodes", "n2", "config.json"))
	require.NoError(t, err)
	require.Contains(t, string(settings), `"monitoring_address": "127.0.0.1:7403"`)
	runKalden(t, withDirectory("certificate", "rotate-ca", "cluster", "trust")...)
	requireKaldenFailure(t, "ask the cluster of", withDirectory("certificate", "rotate-ca", "cluster", "reissue")...)
	runKalden(t, withDirectory("certificate", "rotate-ca", "cluster", "reissue", "--unchecked")...)
	requireKaldenFailure(t, "no file was changed", withDirectory("certificate", "rotate-ca", "cluster", "drop")...)
	for range 2 {
		require.Contains(t, runKalden(t, withDirectory("certificate", "rotate-ca", "cluster", "drop", "--unchecked")...), filepath.Join("n2", "cluster-ca.crt"))
	}
	require.Len(t, runKaldenJSON(t, "certificate", "renew", "--directory", directory)["directories"], 3)

	copied := filepath.Join(t.TempDir(), "copy")
	require.Len(t, runKaldenJSON(t, "init", "--directory", copied, "--topology", filepath.Join(directory, "operator", "topology.json"))["processes"], 3)
}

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
			result := runKaldenJSON(t, "bench", "--workload", workload, "--accounts", "200", "--rate", "500", "--duration", "500ms", "--warmup", "0", "--namespace", "reused")
			require.Equal(t, true, result["verified"], workload)
			require.Positive(t, result["verification"].(map[string]any)["evidence_count"])
			for _, field := range []string{"transfers_per_second", "p50_ms", "p99_ms", "max_ms", "error_count"} {
				require.IsType(t, 0.0, result[field], field)
			}
		}
	})

	t.Run("concurrent benchmarks", func(t *testing.T) {
		for _, name := range []string{"first", "second"} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				result := runKaldenJSON(t, "bench", "--workload", "hot", "--accounts", "100", "--rate", "600", "--duration", "1s", "--shared-merchant", "shop")
				require.Equal(t, true, result["verified"])
			})
		}
	})
}
