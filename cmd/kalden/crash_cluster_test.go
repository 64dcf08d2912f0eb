//go:build cluster

package main

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	crashRate     = 1000
	crashDuration = 1500 * time.Millisecond
	// crashCommitCount transfers are acknowledged in a run before the processes are killed.
	crashCommitCount = 400
)

// runUntilCrash runs load, and calls crash in the middle of it. Verify would check the evidence of every transfer.
func runUntilCrash(t *testing.T, benchmark *workload.Benchmark, crash func() error) {
	t.Helper()
	var commitCount atomic.Int64
	var crashes errgroup.Group
	_, err := benchmark.Run(t.Context(), workload.Load{Rate: crashRate, Duration: crashDuration, OnResult: func(result workload.Result) {
		if result.Transfer.GetOutcome() == kaldenv1.Outcome_COMMITTED && commitCount.Add(1) == crashCommitCount {
			crashes.Go(crash)
		}
	}})
	require.NoError(t, crashes.Wait())
	require.NoError(t, err)
	require.GreaterOrEqual(t, commitCount.Load(), int64(crashCommitCount))
}

// The test is not parallel, because it requires crashCommitCount transfers within crashDuration.
func TestAcknowledgedTransfersSurviveSIGKILL(t *testing.T) {
	local := devclustertest.Start(t, devcluster.Options{})
	options := workload.Options{Workload: "mixed", IsAmountsOnly: true, AccountCount: 500, EvidenceSampleSize: 1_000_000}
	benchmark, err := prepareBenchmark(t.Context(), devclustertest.OpenClient(t, local), local.GetClusterFile(), options)
	require.NoError(t, err)

	// Each node leads some ranges. The verification runs while the process is still down.
	for _, process := range append(local.Nodes, local.Gateways[0]) {
		t.Log("killing", process.Name)
		runUntilCrash(t, benchmark, func() error {
			process.Kill()
			return nil
		})
		requireVerified(t, benchmark)
		require.NoError(t, process.Start())
		require.NoError(t, local.WaitUntilHealthy(t.Context()))
	}

	t.Log("killing all processes")
	runUntilCrash(t, benchmark, func() error {
		devcluster.KillProcesses(local.ListProcesses())
		return devcluster.StartProcesses(local.ListProcesses())
	})
	requireVerified(t, benchmark)
}

func TestVerificationDetectsAnUnacknowledgedTransferAndAForeignKey(t *testing.T) {
	t.Parallel()
	local := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	cluster := devclustertest.OpenClient(t, local)
	options := workload.Options{Workload: "peak", AccountCount: 10, EvidenceSampleSize: 100}
	load := workload.Load{Rate: 100, Duration: 100 * time.Millisecond}

	benchmark, err := prepareBenchmark(t.Context(), cluster, local.GetClusterFile(), options)
	require.NoError(t, err)
	_, err = benchmark.Run(t.Context(), load)
	require.NoError(t, err)
	requireVerified(t, benchmark)
	runKalden(t, "account", "open", "outside", "--currency", "EUR", "--cluster", local.GetClusterFile())
	runKalden(t, "transfer", benchmark.GetMerchantID(), "outside", "3", "EUR", "--cluster", local.GetClusterFile())
	verification, err := benchmark.Verify(t.Context())
	require.NoError(t, err)
	require.ErrorContains(t, verification.GetError(), benchmark.GetMerchantID())
	require.ErrorContains(t, verification.GetError(), "sum to -3 instead of zero")

	options.EvidenceKey = evidence.GetPublicKey(evidence.DeriveKey("another bank"))
	benchmark, err = workload.Prepare(t.Context(), cluster, options)
	require.NoError(t, err)
	_, err = benchmark.Run(t.Context(), load)
	require.NoError(t, err)
	_, err = benchmark.Verify(t.Context())
	require.ErrorContains(t, err, "verify evidence: key_id=")
}
