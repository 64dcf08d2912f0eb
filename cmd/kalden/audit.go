package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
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
	allowsUncheckedIndex := command.Flags().Bool("allow-unchecked-index", false, "pass also if the search index cannot be read, as while it is being built")
	runAudit := addAuditFlags(command, addIncrementalFlags(command), allowsUncheckedIndex)
	return newClientCommand(command, func(_ *cobra.Command, _ []string, cluster *client.Client) error { return runAudit(cluster) })
}

type auditFunction = func(context.Context, audit.Options) (*audit.Report, error)

// addIncrementalFlags returns the function that makes the audit which those flags select.
func addIncrementalFlags(command *cobra.Command) auditFunction {
	flags := command.Flags()
	isIncremental := flags.Bool("incremental", false, "check all accounts, the changes since the last incremental audit, and a rotating share of all history")
	statePath := flags.String("state", "", "`FILE` that one incremental audit leaves for the next (default: audit-state beside the cluster file)")
	cycleLength := flags.Int("cycle-length", 90, "number of incremental audits within which all history is checked again, up to 256")
	return func(ctx context.Context, options audit.Options) (*audit.Report, error) {
		if !*isIncremental {
			if flags.Changed("state") || flags.Changed("cycle-length") {
				return nil, errors.New("--state and --cycle-length need --incremental")
			}
			return audit.Run(ctx, options)
		}
		clusterPath, err := getClusterPath(command)
		if err != nil {
			return nil, err
		}
		path := cmp.Or(*statePath, filepath.Join(filepath.Dir(clusterPath), "audit-state"))
		return audit.RunIncremental(ctx, audit.IncrementalOptions{Options: options, StatePath: path, CycleLength: *cycleLength})
	}
}

// addAuditFlags returns the function that runs an audit with those flags, and prints its report.
func addAuditFlags(command *cobra.Command, runAudit auditFunction, allowsUncheckedIndex *bool) func(*client.Client) error {
	addKeyFlag(addNoWaitFlag(command))
	rowsPerSecond := command.Flags().Int("rate", 200_000, "rows to read per second, at most")
	// The default disturbs transfers least. Raise it, with --rate, on many nodes: journal/measurements/scale.md has the gain.
	concurrency := command.Flags().Int("concurrency", 1, "pages to read at one time, up to 256")
	var acceptsRepeatedKeys bool
	addRepeatedKeysFlag(command, &acceptsRepeatedKeys)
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
		report, err := runAudit(command.Context(), audit.Options{
			Client: cluster.Evidence, Search: cluster.Search,
			RootKey: rootKey, SignedCheckpoint: []byte(checkpoint.Checkpoint), RowsPerSecond: *rowsPerSecond,
			AllowsUncheckedIndex: *allowsUncheckedIndex,
			AcceptsRepeatedKeys:  acceptsRepeatedKeys, Concurrency: *concurrency, ReportProgress: func(rowCount int) {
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
	if report.IndexError != "" {
		fmt.Fprintf(output, "Search index\tNOT CHECKED: %s\n", report.IndexError)
	} else if report.IndexRowCount > 0 {
		fmt.Fprintf(output, "Search index rows\t%d\n", report.IndexRowCount)
	}
	for _, currency := range slices.Sorted(maps.Keys(report.Totals)) {
		fmt.Fprintf(output, "Total in %s\t%s\n", currency, report.Totals[currency])
	}
	if progress := report.Incremental; progress != nil && progress.PreviousTimestamp != 0 {
		fmt.Fprintf(output, "Changes since\t%s\nOlder rows and records\t%d\n", formatTimestamp(progress.PreviousTimestamp), progress.OldRowCount)
		if report.IsConsistent {
			fmt.Fprintf(output, "Current cycle\t%.1f%% of all history, %d audits remain\n", progress.CyclePercent, progress.RemainingAuditCount)
		}
		fmt.Fprintf(output, "All history last checked\tat or after %s\n", formatTimestamp(progress.CoveredTimestamp))
	}
	fmt.Fprintf(output, "Replicas compared\t%d of %d, in %d ranges\n\n", report.ReplicaCount-report.UncheckedReplicaCount, report.ReplicaCount, report.RangeCount)
	for _, repeated := range report.RepeatedKeys {
		fmt.Fprintln(output, "REPEATED KEY:", repeated)
	}
	for _, problem := range report.Problems {
		fmt.Fprintln(output, "PROBLEM:", problem)
	}
	if report.IsConsistent && report.Incremental != nil && report.Incremental.PreviousTimestamp != 0 {
		fmt.Fprintln(output, "PASSED: balances sum to zero; all accounts, the changes and this share of the history match the sealed log.")
	} else if report.IsConsistent {
		fmt.Fprintln(output, "PASSED: balances sum to zero, accounts and entries match the sealed log, and the compared replicas are identical.")
	}
}
