package main

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	requireKaldenFailure(t, "aged accounts=300000 must be from 10 to accounts=200000", "bench", "--workload", "bank", "--aged-accounts", "300000")
	requireKaldenFailure(t, `need workload=bank or app, not "mixed"`, "bench", "--aged-accounts", "100")
	requireKaldenFailure(t, "--prepare-only needs --cluster", "bench", "--prepare-only")
	requireKaldenFailure(t, "needs a rate", "bench", "--start-at", "2030-01-01T00:00:00Z")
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
	require.Contains(t, runKalden(t, withDirectory("certificate", "rotate-ca", "api", "trust")...), "load balancers")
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
