package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/audit"
)

func init() { rootCommand.AddCommand(newAuditCommand()) }

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check zero-sum, entries against evidence, and replicas against each other",
		Args:  cobra.NoArgs,
	}
	runAudit := addAuditFlags(command)
	return newClientCommand(command, func(_ *cobra.Command, _ []string, cluster *client.Client) error { return runAudit(cluster) })
}

// addAuditFlags returns the function that runs an audit with those flags, and prints its report.
func addAuditFlags(command *cobra.Command) func(*client.Client) error {
	addKeyFlag(addNoWaitFlag(command))
	rowsPerSecond := command.Flags().Int("rate", 200_000, "rows to read per second, at most")
	// The default disturbs transfers least. Raise it, with --rate, on many nodes: journal/scale.md has the gain.
	concurrency := command.Flags().Int("concurrency", 1, "pages to read at one time, up to 256")
	return func(cluster *client.Client) error {
		rootKey, err := readRootKey(command)
		if err != nil {
			return err
		}
		checkpoint, err := fetchCheckpoint(command, cluster)
		if err != nil {
			return err
		}
		var progress stageProgress
		var doneCount int64
		report, err := audit.Run(command.Context(), audit.Options{
			Client: cluster.Evidence, RootKey: rootKey, SignedCheckpoint: []byte(checkpoint.Checkpoint), RowsPerSecond: *rowsPerSecond,
			Concurrency: *concurrency, ReportProgress: func(rowCount int) {
				doneCount += int64(rowCount)
				progress.showProgress("auditing rows", doneCount, -1)
			},
		})
		progress.finishStage()
		if err != nil {
			return err
		}
		if err := printResult(command, report, func(output io.Writer) { printAuditReport(output, report) }); err != nil {
			return err
		}
		if !report.IsConsistent {
			return fmt.Errorf("the audit failed: %s", report.Problems[0])
		}
		return nil
	}
}

func printAuditReport(output io.Writer, report *audit.Report) {
	fmt.Fprintf(output, "Snapshot\t%s\nRecords\t%d\nAccounts\t%d\nEntries\t%d\nRequest outcomes\t%d\n",
		formatTimestamp(report.Timestamp), report.RecordCount, report.AccountCount, report.EntryCount, report.RequestCount)
	for _, currency := range slices.Sorted(maps.Keys(report.Totals)) {
		fmt.Fprintf(output, "Total in %s\t%s\n", currency, report.Totals[currency])
	}
	fmt.Fprintf(output, "Replicas compared\t%d of %d, in %d ranges\n\n", report.ReplicaCount-report.UncheckedReplicaCount, report.ReplicaCount, report.RangeCount)
	for _, problem := range report.Problems {
		fmt.Fprintln(output, "PROBLEM:", problem)
	}
	if report.IsConsistent {
		fmt.Fprintln(output, "PASSED: balances sum to zero, accounts and entries match the sealed log, and the compared replicas are identical.")
	}
}
