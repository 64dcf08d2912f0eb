package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/chaos"
	"github.com/kalden/kalden/internal/testing/checker"
)

func init() { rootCommand.AddCommand(newChaosCommand()) }

// chaosSettings holds the flags of `kalden chaos`.
type chaosSettings struct {
	options     chaos.Options
	timeout     time.Duration
	historyFile string
}

func newChaosCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults under load, and check the recorded history",
		Long: "Start a local cluster, inject a seeded schedule of faults under load, and check every recorded call\n" +
			"against the promises. With --cluster, only record and check, while you inject the faults; that\n" +
			"cluster must be new, and keeps the test's accounts and transfers forever.",
		Args: cobra.NoArgs,
	}
	var settings chaosSettings
	options, flags := &settings.options, command.Flags()
	// The environment variable is ignored, because it usually names a cluster that is in use.
	clusterPath := flags.String("cluster", "", "cluster file of a new cluster, with the roles post, read, audit, manage, force and import")
	flags.StringVar(&options.Identity, "identity", provision.AdminCredential, "identity of the credential in the cluster file")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the traffic and the faults (0: random)")
	flags.Float64Var(&options.Rate, "rate", 2000, "new transfers per second")
	flags.Float64Var(&options.ReadRate, "read-rate", 500, "reads per second")
	flags.IntVar(&options.AccountCount, "accounts", 10_000, "number of funded accounts")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the period with faults")
	flags.DurationVar(&options.RecoveryTime, "recovery", 10*time.Second, "time after the faults from which every call must be answered")
	flags.DurationVar(&settings.timeout, "timeout", 5*time.Second, "deadline of each call, retries included")
	flags.StringVar(&settings.historyFile, "history", "", "write the recorded history to `FILE`")
	local := devcluster.Options{
		NodeCount: 5, GatewayCount: devcluster.DefaultGatewayCount, Placement: config.Placement{ReplaceAfter: config.Duration(5 * time.Second)},
		Archive: config.Archive{PeriodDuration: config.Duration(3 * time.Second), PurgeDelay: config.Duration(time.Second)},
	}
	localFlags := newLocalClusterFlags(&local)
	localFlags.DurationVar(&options.FaultInterval, "fault-interval", 5*time.Second, "mean time between the faults of each schedule")
	localFlags.StringSliceVar(&options.Faults, "faults", nil, "inject only the faults with these `NAMES`")
	localFlags.BoolVar(&local.IsInstrumented, "instrument", false, "also inject link, sync and clock faults, through a relay and wrapped system calls (Linux)")
	flags.AddFlagSet(localFlags)

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(local.IsInstrumented); err != nil {
			return err
		}
		if options.Seed == 0 {
			options.Seed = uint64(rand.Uint32()) + 1
		}
		if *clusterPath != "" {
			if err := rejectLocalFlags(localFlags, *clusterPath); err != nil {
				return err
			}
			return runChaos(command.Context(), command, *clusterPath, nil, settings)
		}
		if local.NodeCount < 3 {
			return fmt.Errorf("--nodes=%d must be at least 3, so that ranges survive the loss of a disk", local.NodeCount)
		}
		ctx, abort := context.WithCancelCause(command.Context())
		defer abort(nil)
		local.OnExit = func(_ *devcluster.Process, cause error) { abort(cause) }
		return runWithTemporaryCluster(command.Context(), local, func(cluster *devcluster.Cluster) error {
			fmt.Fprintf(standardError, "seed %d, local cluster: %s\n", options.Seed, describeLocalCluster(cluster))
			return errors.Join(runChaos(ctx, command, cluster.GetClusterFile(), cluster, settings), context.Cause(ctx))
		})
	}
	return addJSONFlag(command)
}

func runChaos(ctx context.Context, command *cobra.Command, clusterPath string, local *devcluster.Cluster, settings chaosSettings) error {
	cluster, err := openClient(clusterPath, settings.timeout)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if settings.options.RootKey, err = config.ReadEvidenceKey(clusterPath); err != nil {
		return err
	}
	settings.options.OnEvent = func(event chaos.Event) {
		fmt.Fprintf(standardError, "%8.3f s  %s: %s\n", event.Seconds, event.Kind, event.Description)
	}
	report, err := chaos.Run(ctx, cluster, local, settings.options)
	if report == nil {
		return err
	}
	if settings.historyFile != "" && report.History != nil {
		err = errors.Join(err, writeHistory(settings.historyFile, report.History))
	}
	return errors.Join(printResult(command, report, func(output io.Writer) { printChaosReport(output, report) }), err)
}

func writeHistory(path string, history *checker.History) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("--history: %w", err)
	}
	return errors.Join(history.Write(file), file.Close())
}

func printChaosReport(output io.Writer, report *chaos.Report) {
	fmt.Fprintln(output, "SECOND\tTRANSFERS\tP50 MS\tP99 MS\tMAX MS\tERRORS\tEVENTS")
	events := report.Events
	for _, interval := range report.Timeline {
		fmt.Fprintf(output, "%g\t%.0f\t%.1f\t%.1f\t%.1f\t%d\t", interval.StartSeconds, interval.TransfersPerSecond, interval.P50, interval.P99, interval.Max, interval.ErrorCount)
		for ; len(events) > 0 && events[0].Seconds < interval.StartSeconds+1; events = events[1:] {
			fmt.Fprintf(output, "[%s: %s] ", events[0].Kind, events[0].Description)
		}
		fmt.Fprintln(output)
	}
	fmt.Fprintln(output)
	for _, counts := range []map[string]int{report.FaultCounts, report.Counts} {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(output, "%s\t%d\n", name, counts[name])
		}
	}
	fmt.Fprintf(output, "Seed\t%d\nViolations\t%d\nPassed\t%t\n", report.Seed, report.ViolationCount, report.IsPassed)
}
