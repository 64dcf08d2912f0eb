//go:build cluster

package main

import (
	"bufio"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestOperatorCommandsPayNothingByAccident(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, cluster.GetClusterFile())
	runKalden(t, "account", "open", "bank", "--currency", "EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency", "EUR")

	t.Run("a random request key is printed before the result", func(t *testing.T) {
		payment := []string{"transfer", "bank", "alice", "1", "EUR"}
		command := newKaldenCommand(t, payment...)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		command.Stderr = command.Stdout
		require.NoError(t, command.Start())
		firstLine, err := bufio.NewReader(output).ReadString('\n')
		require.NoError(t, err)
		require.NoError(t, command.Process.Kill())
		_ = command.Wait() // The signal may arrive after its exit.
		keyFlag := regexp.MustCompile(`--request-key=\w+`).FindString(firstLine)
		require.NotEmpty(t, keyFlag, firstLine)
		runKalden(t, append(payment, keyFlag)...)
		require.Equal(t, "1", runKaldenJSON(t, "account", "show", "alice")["balance"])
	})

	t.Run("a service's key is settled under its identity", func(t *testing.T) {
		created := runKaldenJSON(t, "credential", "create", "payments", "--identity=payments", "--roles=post,read", "--directory", filepath.Dir(cluster.GetClusterFile()))
		serviceFlag := "--cluster=" + created["cluster_file"].(string)
		waitUntil(t, "the credential is accepted", func() bool { return newKaldenCommand(t, "status", serviceFlag).Run() == nil })
		runKalden(t, "transfer", "bank", "alice", "1000", "EUR", "--request-key=invoice-17", serviceFlag)

		for _, verb := range []string{"show", "cancel"} {
			requireKaldenFailure(t, `The others are ["payments"]`, "request", verb, "invoice-17")
		}
		requireKaldenFailure(t, `cannot cancel a key of identity="payments"`, "request", "cancel", "invoice-17", "--identity=payments")
		require.Equal(t, "COMMITTED", runKaldenJSON(t, "request", "show", "invoice-17", "--identity=payments")["outcome"])
		require.Equal(t, "NOT_FOUND", runKaldenJSON(t, "request", "show", "invoice-17", "--identity=admin")["outcome"])
		require.Equal(t, "CANCELLED", runKaldenJSON(t, "request", "cancel", "own-key", "--identity=admin")["outcome"])
		require.Equal(t, "NOT_FOUND", runKaldenJSON(t, "request", "show", "invoice-18", serviceFlag)["outcome"])
		require.Equal(t, "NOT_FOUND", runKaldenJSON(t, "request", "show", "invoice-18", "--identity=payments", serviceFlag)["outcome"])
		require.Equal(t, "CANCELLED", runKaldenJSON(t, "request", "cancel", "invoice-18", serviceFlag)["outcome"])
	})

	t.Run("bench ignores the ledger of the environment", func(t *testing.T) {
		rows := runKaldenJSON(t, "trial-balance")["rows"]
		runKalden(t, "bench", "--workload=peak", "--accounts=100", "--rate=100", "--duration=200ms", "--warmup=0")
		require.Equal(t, rows, runKaldenJSON(t, "trial-balance")["rows"])
	})
}
