package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func init() {
	rootCommand.AddCommand(newClientCommand(&cobra.Command{Use: "status", Short: "Show the health of the cluster", Args: cobra.NoArgs}, runStatus))
}

// maxStatusCallCount limits the calls that look for a gateway with a complete status.
const maxStatusCallCount = 5

// minStatusRetryTimeout suffices for a complete status at timeout_scale=1. A partial one takes longer, because the gateway
// waits for placement. That wait grows with timeout_scale, so half of it is the timeout at a larger scale.
const minStatusRetryTimeout = 700 * time.Millisecond

// fetchConnectedStatus asks again if the status is partial, because a load balancer may choose another.
// The calls are concurrent, so that its rotation reaches different gateways, and an outage delays the answer only once.
func fetchConnectedStatus(ctx context.Context, admin kaldenv1.AdminClient) (*kaldenv1.ClusterStatus, error) {
	startTime := time.Now()
	first, err := admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
	if err != nil || !first.IsPartial {
		return first, err
	}
	ctx, cancel := context.WithTimeout(ctx, max(minStatusRetryTimeout, time.Since(startTime)/2))
	defer cancel()
	statuses := make(chan *kaldenv1.ClusterStatus, maxStatusCallCount-1)
	for range cap(statuses) {
		go func() {
			status, _ := admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{}) // After an error, first is the best answer.
			statuses <- status
		}()
	}
	best := first
	for range cap(statuses) {
		if status := <-statuses; status != nil && !status.IsPartial {
			return status, nil
		} else if status.GetLiveNodeCount() > best.LiveNodeCount {
			best = status
		}
	}
	return best, nil
}

func runStatus(command *cobra.Command, _ []string, cluster *client.Client) error {
	status, err := fetchConnectedStatus(command.Context(), cluster.Admin)
	if err != nil {
		return fmt.Errorf("no gateway gave a status, so it is unknown whether money is moving; check the gateways and the credential: %w", err)
	}
	return printResult(command, status, func(output io.Writer) {
		printDiagnosis(output, status.Diagnosis)
		fmt.Fprintf(output, "Nodes\t%d of %d live\n", status.LiveNodeCount, status.NodeCount)
		fmt.Fprintf(output, "Ranges\t%d: %d unavailable, %d under-replicated, %d moving\n",
			status.RangeCount, status.UnavailableRangeCount, status.UnderReplicatedRangeCount, status.MovingRangeCount)
		printPreferredRacks(output, status)
		fmt.Fprintf(output, "Oracle leader\t%s\n", cmp.Or(status.Oracle.GetLeader(), "none"))
		fmt.Fprintf(output, "Placement leader\t%s\n", cmp.Or(status.Placement.GetLeader(), "none"))
		fmt.Fprintf(output, "Evidence tail\trange %d, leader %s\n", status.EvidenceTail.GetRangeId(), cmp.Or(status.EvidenceTail.GetLeader(), "none"))
		if status.EvidenceTailCount > 1 {
			fmt.Fprintf(output, "Evidence tails\t%d\n", status.EvidenceTailCount)
		}
		printLedgerClock(output, status.Clock)
		fmt.Fprintf(output, "Locks\t%d, the oldest %d ms\n", status.LockCount, status.OldestLockAgeMs)
		fmt.Fprintf(output, "Sealed log\t%d records, %d ms behind\n", status.SealedRecordCount, status.SealingLagMs)
		if status.IndexLagMs > 0 {
			fmt.Fprintf(output, "Search index\t%d ms behind\n", status.IndexLagMs)
		}
		fmt.Fprintf(output, "Archive\tpurged bound %d s old", status.PurgedBoundAgeMs/1000)
		if status.ArchivePassAgeMs > 0 {
			fmt.Fprintf(output, ", a pass running for %d s", status.ArchivePassAgeMs/1000)
		}
		fmt.Fprintln(output)
		if status.IsBackupAttached != nil && !*status.IsBackupAttached {
			fmt.Fprintln(output, "Backup\tWARNING: none is attached, so a loss of the cluster can lose transfers that have receipts; start `kalden backup run`")
		}
		if status.BackupLagMs > 0 {
			fmt.Fprintf(output, "Backup\t%d ms behind\n", status.BackupLagMs)
			scan := "no complete pass yet"
			if status.BackupScanTimestamp > 0 {
				scan = "the last complete pass checked all files up to " + formatTimestamp(status.BackupScanTimestamp)
			}
			fmt.Fprintf(output, "Backup scan\t%s\n", scan)
			if status.BackupSnapshotTimestamp > 0 {
				fmt.Fprintf(output, "Backup snapshot\tthe state at %s\n", formatTimestamp(status.BackupSnapshotTimestamp))
			}
		}
		printHistoryStatus(output, status.History)
		printCosigningStatus(output, status.Cosigning)
		printDifferences(output, status)
	})
}

// printDiagnosis writes lines without tabs, which do not widen the table below them.
func printDiagnosis(output io.Writer, diagnosis *kaldenv1.Diagnosis) {
	if diagnosis == nil { // The gateway has an older version.
		return
	}
	fmt.Fprintf(output, "%s\n\n", diagnosis.Summary)
	for _, problem := range diagnosis.Problems {
		fmt.Fprintf(output, "%s: %s\n  %s\n\n", problem.Severity, problem.Description, problem.Action)
	}
}
