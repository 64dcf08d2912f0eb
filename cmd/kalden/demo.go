package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	demoMemoryMiB    = 128
	demoAccountCount = 1000
	demoRate         = 500
	demoDuration     = 4 * time.Second
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "demo",
		Short: "Start a local cluster, post transfers, kill a node, verify the result and stop",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, output := command.Context(), command.OutOrStdout()
			fmt.Fprintln(output, "1. Starting three nodes in three racks and one gateway, each in its own process.")
			options := devcluster.Options{GatewayCount: 1, Resources: devcluster.Resources{MemoryMiB: demoMemoryMiB}}
			if err := runWithTemporaryCluster(ctx, options, func(local *devcluster.Cluster) error { return runDemo(ctx, output, local) }); err != nil {
				return err
			}
			fmt.Fprintln(output, "5. Stopped the cluster and deleted its files. For one that stays: kalden dev --directory DIRECTORY")
			return nil
		},
	})
}

func runDemo(ctx context.Context, output io.Writer, local *devcluster.Cluster) error {
	cluster, err := client.Open(local.GetClusterFile())
	if err != nil {
		return err
	}
	defer cluster.Close()
	fmt.Fprintf(output, "2. Opening and funding %d accounts and a merchant.\n", demoAccountCount)
	benchmark, err := prepareBenchmark(ctx, cluster, local.GetClusterFile(), workload.Options{
		Workload: "mixed", IsAmountsOnly: true, AccountCount: demoAccountCount, EvidenceSampleSize: demoRate * int(demoDuration/time.Second),
	})
	if err != nil {
		return err
	}
	status, err := cluster.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	oracleLeader := local.FindProcess(status.GetOracle().GetLeader())
	if oracleLeader == nil {
		return fmt.Errorf("status {%v} names no oracle leader", status)
	}

	fmt.Fprintf(output, "3. Posting %d transfers/s for %s, and halfway killing %s, which leads the timestamp oracle.\n", demoRate, demoDuration, oracleLeader.Name)
	defer time.AfterFunc(demoDuration/2, oracleLeader.Kill).Stop()
	report, err := benchmark.Run(ctx, workload.Load{Rate: demoRate, Duration: demoDuration})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "   Median latency %.1f ms; longest time without an acknowledgement %d ms; %d failed calls.\n",
		report.P50, report.LongestGapMilliseconds, report.ErrorCount)

	fmt.Fprintf(output, "4. Verifying with %s still down.\n", oracleLeader.Name)
	verification, err := benchmark.Verify(ctx)
	if err != nil {
		return err
	}
	if err := verification.GetError(); err != nil {
		return err
	}
	if verification.CommittedCount == 0 {
		return errors.New("no transfer committed: " + report.FirstError)
	}
	fmt.Fprintf(output, "   Verified: all %d balances match the %d committed transfers and sum to zero; %d signed evidence records are valid.\n",
		verification.BalanceCount, verification.CommittedCount, verification.EvidenceCount)
	return nil
}
