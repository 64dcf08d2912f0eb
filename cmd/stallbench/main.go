// Stallbench measures how long each kind of failure stalls a local cluster. See docs/operations/failures.md.
// It is separate from kalden because some scenarios mount and freeze file systems.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path"
	"runtime/debug"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/testing/stallbench"
)

// gcPercent spends memory to keep the load generator's collections rare.
const gcPercent = 400

func main() {
	var options stallbench.Options
	command := &cobra.Command{Use: "stallbench [SCENARIO_PATTERN...]", SilenceUsage: true, Long: "Runs all scenarios, or those that match a pattern such as 'tail-*':\n"}
	for _, scenario := range stallbench.ListScenarios() {
		command.Long += "\n  " + scenario.Name
	}
	flags := command.Flags()
	flags.StringVar(&options.Binary, "binary", "./kalden", "the kalden executable")
	flags.Float64Var(&options.Rate, "rate", 25_000, "transfers per second of the mixed workload")
	flags.IntVar(&options.LoadPercent, "load-percent", 0, "search for the highest sustained rate, and use this share of it instead of --rate")
	flags.IntVar(&options.NodeCount, "nodes", 0, "number of nodes (0: that of the scenario)")
	flags.IntVar(&options.AccountCount, "accounts", 100_000, "number of funded accounts")
	flags.IntVar(&options.TrialCount, "trials", 10, "trials of each scenario")
	flags.DurationVar(&options.PreloadTime, "preload-time", 0, "length of the load before the first trial on each cluster, besides the warm-up")
	flags.DurationVar(&options.RoundTrip, "round-trip", 0, "delay added to the round trip of every connection")
	flags.DurationVar(&options.RackRoundTrip, "rack-round-trip", 0, "further delay between racks, which become sites (0: that of the scenario)")
	flags.DurationVar(&options.SoakTime, "soak-time", 10*time.Minute, "length of the scenarios steady and overload")
	flags.Int64Var(&options.MemoryMiB, "memory-mib", 0, "memory of each node's caches and buffers (0: fit the machine)")
	flags.IntVar(&options.NodeCPUCount, "node-cpus", 0, "GOMAXPROCS of each node (0: fit the machine)")
	flags.IntVar(&options.GatewayCPUCount, "gateway-cpus", 0, "GOMAXPROCS of each gateway (0: fit the machine)")
	flags.Float64Var(&options.TimeoutScale, "timeout-scale", 1, "factor on all failure-detection intervals")
	flags.StringVar(&options.LogDirectory, "log-directory", "", "write each cluster's logs, merged with the client's latencies, to this directory")
	isJSON := flags.Bool("json", false, "print one line of JSON per scenario, with every trial")
	command.RunE = func(command *cobra.Command, patterns []string) error {
		scenarios, err := selectScenarios(patterns)
		for _, scenario := range scenarios {
			report, runErr := scenario.Run(command.Context(), options)
			if runErr == nil && *isJSON {
				runErr = json.NewEncoder(os.Stdout).Encode(report)
			} else if runErr == nil {
				runErr = printReport(report)
			}
			if err = errors.Join(err, runErr); command.Context().Err() != nil {
				break
			}
		}
		return err
	}
	debug.SetGCPercent(gcPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func selectScenarios(patterns []string) (selected []stallbench.Scenario, err error) {
	if len(patterns) == 0 {
		return stallbench.ListScenarios(), nil
	}
	for _, pattern := range patterns {
		matching := slices.DeleteFunc(stallbench.ListScenarios(), func(scenario stallbench.Scenario) bool {
			isMatch, _ := path.Match(pattern, scenario.Name) // A malformed pattern matches nothing.
			return !isMatch
		})
		if len(matching) == 0 {
			return nil, fmt.Errorf("pattern=%q matches no scenario; --help lists them", pattern)
		}
		selected = append(selected, matching...)
	}
	return selected, nil
}

func printReport(report *stallbench.Report) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: %d nodes, %.0f transfers/s, %d trials, verified, %d unknown outcomes settled\n\tMIN\tMEDIAN\tMAX\tTARGET\n",
		report.Scenario, report.NodeCount, report.Rate, len(report.Trials), report.SettledCount)
	for _, summary := range report.Summaries {
		fmt.Fprintf(table, "  %s\t%d\t%d\t%d\t", summary.Metric, summary.Min, summary.Median, summary.Max)
		if target := summary.Target; target != nil && summary.Max > *target {
			fmt.Fprint(table, *target, " MISSED")
		} else if target != nil {
			fmt.Fprint(table, *target)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
