package main

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/testing/workload"
)

// startLoad runs mixed traffic with the credential of clusterFile. finishLoad ends it, requires
// that every call got a final answer, and verifies the ledger.
func startLoad(t *testing.T, clusterFile, namespace string) (finishLoad func()) {
	t.Helper()
	cluster, err := client.Open(clusterFile)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	options := workload.Options{Workload: "mixed", IsAmountsOnly: true, Namespace: namespace, AccountCount: 500, EvidenceSampleSize: 1_000_000}
	benchmark, err := prepareBenchmark(t.Context(), cluster, clusterFile, options)
	require.NoError(t, err)

	var isFinished atomic.Bool
	var group errgroup.Group
	var report *workload.Report
	hasResult := make(chan struct{})
	signalResult := sync.OnceFunc(func() { close(hasResult) })
	group.Go(func() (err error) {
		defer signalResult()
		report, err = benchmark.Run(t.Context(), workload.Load{
			Rate: 500, Duration: 10 * time.Minute, ShouldStop: isFinished.Load, OnResult: func(workload.Result) { signalResult() },
		})
		return err
	})
	<-hasResult
	return func() {
		t.Helper()
		isFinished.Store(true)
		require.NoError(t, group.Wait())
		t.Logf("namespace=%s p99_ms=%v max_ms=%v", namespace, report.P99, report.Max)
		require.Zero(t, report.ErrorCount, report.FirstError)
		requireVerified(t, benchmark)
	}
}

// createRestartProgram returns a script that has the test restart a process. Each run of the script
// writes its request to a common named pipe, and waits for the response on one of its own.
func createRestartProgram(t *testing.T, findProcess func(name string) *devcluster.Process) string {
	directory := t.TempDir()
	require.NoError(t, syscall.Mkfifo(filepath.Join(directory, "requests"), 0o600))
	requests, err := os.OpenFile(filepath.Join(directory, "requests"), os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, requests.Close()) })
	restartProcess := func(kind, name, responseFile string) {
		process := findProcess(name)
		assert.Equal(t, process.Command[1], kind)
		process.Stop()
		time.Sleep(200 * time.Millisecond) // Clients and load balancers must meet the closed port, as in a real restart.
		assert.NoError(t, process.Start())
		assert.NoError(t, os.WriteFile(filepath.Join(directory, responseFile), []byte("\n"), 0o600))
	}
	go func() {
		for lines := bufio.NewScanner(requests); lines.Scan(); {
			fields := strings.Fields(lines.Text())
			go restartProcess(fields[0], fields[1], fields[2])
		}
	}()
	path := filepath.Join(directory, "restart")
	script := "#!/bin/sh\ncd \"${0%/*}\" && mkfifo $2.$$ && echo \"$1 $2 $2.$$\" >requests && read -r _ <$2.$$\n"
	require.NoError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}
