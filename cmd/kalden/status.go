package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func init() {
	rootCommand.AddCommand(newClientCommand(&cobra.Command{Use: "status", Short: "Show the health of the cluster", Args: cobra.NoArgs}, runStatus))
}

func runStatus(command *cobra.Command, _ []string, cluster *client.Client) error {
	status, err := cluster.Admin.GetStatus(command.Context(), &kaldenv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	return printResult(command, status, func(output io.Writer) {
		fmt.Fprintf(output, "Nodes\t%d of %d live\n", status.LiveNodeCount, status.NodeCount)
		fmt.Fprintf(output, "Ranges\t%d: %d unavailable, %d under-replicated, %d moving\n",
			status.RangeCount, status.UnavailableRangeCount, status.UnderReplicatedRangeCount, status.MovingRangeCount)
		if status.RackDependentRangeCount > 0 {
			fmt.Fprintf(output, "Racks\t%d ranges have their majority in one rack\n", status.RackDependentRangeCount)
		}
		for _, stopped := range status.StoppedReplicas {
			fmt.Fprintf(output, "Stopped\t%s has stopped ranges %v on a violated invariant: see its log\n", stopped.Node, stopped.RangeIds)
		}
		for _, degraded := range status.DegradedNodes {
			fmt.Fprintf(output, "Degraded\t%s hands over its leaders: %s\n", degraded.Node, degraded.Cause)
		}
		for _, link := range status.DegradedLinks {
			fmt.Fprintf(output, "Degraded link\t%s to %s: %s\n", link.Node, link.Peer, link.Cause)
		}
		if status.GatewayProblem != "" {
			fmt.Fprintf(output, "Gateway not ready\t%s\n", status.GatewayProblem)
		}
		fmt.Fprintf(output, "Oracle leader\t%s\n", cmp.Or(status.Oracle.GetLeader(), "none"))
		fmt.Fprintf(output, "Placement leader\t%s\n", cmp.Or(status.Placement.GetLeader(), "none"))
		fmt.Fprintf(output, "Evidence tail\trange %d, leader %s\n", status.EvidenceTail.GetRangeId(), cmp.Or(status.EvidenceTail.GetLeader(), "none"))
		if status.EvidenceTailCount > 1 {
			fmt.Fprintf(output, "Evidence tails\t%d\n", status.EvidenceTailCount)
		}
		printLedgerClock(output, status.Clock)
		fmt.Fprintf(output, "Locks\t%d, the oldest %d ms\n", status.LockCount, status.OldestLockAgeMs)
		fmt.Fprintf(output, "Sealed log\t%d records, %d ms behind\n", status.SealedRecordCount, status.SealingLagMs)
		fmt.Fprintf(output, "Archive\tpurged bound %d s old", status.PurgedBoundAgeMs/1000)
		if status.ArchivePassAgeMs > 0 {
			fmt.Fprintf(output, ", a pass running for %d s", status.ArchivePassAgeMs/1000)
		}
		fmt.Fprintln(output)
		if status.BackupLagMs > 0 {
			fmt.Fprintf(output, "Backup\t%d ms behind\n", status.BackupLagMs)
			scan := "no complete pass yet"
			if status.BackupScanTimestamp > 0 {
				scan = "the last complete pass checked all files up to " + formatTimestamp(status.BackupScanTimestamp)
			}
			fmt.Fprintf(output, "Backup scan\t%s\n", scan)
		}
		printDifferences(output, status)
		printRecoveryStatus(output, status)
		if status.IsPartial {
			fmt.Fprintln(output, "Placement did not answer, so the counts are incomplete.")
		}
	})
}
