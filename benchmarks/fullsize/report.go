package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kalden/kalden/internal/testing/workload"
)

// printReport prints each generator's latencies, and the machines' time by their roles. The files have the phases.
func printReport(output io.Writer, directory, label string) error {
	paths, err := filepath.Glob(filepath.Join(directory, label+".*.json"))
	if err != nil || len(paths) == 0 {
		return fmt.Errorf("output-directory=%s has no result with label=%q", directory, label)
	}
	groups, totals, transferCount := map[string][]hostResult{}, counters{}, 0.0
	fmt.Fprintln(output, "| Generator | Transfers/s | p50, p99 (ms) | Reads: p50, p99 | Failed calls | Error |\n|---|---|---|---|---|---|")
	for _, path := range paths {
		var result hostResult
		if err := readJSON(path, &result); err != nil {
			return err
		}
		roles := strings.Join(result.Host.Roles, " and ")
		groups[roles] = append(groups[roles], result)
		for name, value := range result.Usage {
			totals[name] += value
		}
		if !result.Host.hasRole(roleGenerator) {
			continue
		}
		report := workload.Report{Reads: &workload.Latency{}}
		if err := json.Unmarshal(result.Bench, &report); err != nil {
			return fmt.Errorf("host=%s has no report: %s", result.Host.Name, result.BenchError)
		}
		transferCount += report.TransfersPerSecond * report.DurationSeconds
		fmt.Fprintf(output, "| %s | %.0f | %.1f, %.1f | %.1f, %.1f | %d | %s |\n", result.Host.Name, report.TransfersPerSecond,
			report.P50, report.P99, report.Reads.P50, report.Reads.P99, report.ErrorCount, strings.TrimSpace(result.BenchError+" "+report.FirstError))
	}
	fmt.Fprintln(output, "\n| Machines | Computing, on disk, idle, withheld (%) | Busy cores: median, 90%, most | Busiest |\n|---|---|---|---|")
	for _, roles := range slices.Sorted(maps.Keys(groups)) {
		printMachines(output, roles, groups[roles])
	}
	_, err = fmt.Fprintf(output, "\nPer transfer: %.0f µs in nodes, %.0f µs in gateways, %.1f KB written and %.1f disk reads on the nodes' machines. Elections: %.0f.\n",
		totals["node_cpu_s"]*1e6/transferCount, totals["gateway_cpu_s"]*1e6/transferCount,
		totals["disk_written_bytes"]/1e3/transferCount, totals["disk_read_count"]/transferCount, totals["kalden_node_elections_total"])
	return err
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, value)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func printMachines(output io.Writer, roles string, results []hostResult) {
	getBusyCores := func(result hostResult) float64 { return result.Usage["busy_s"] / result.Seconds }
	slices.SortFunc(results, func(left, right hostResult) int { return cmp.Compare(getBusyCores(left), getBusyCores(right)) })
	var seconds [4]float64
	totalSeconds := 0.0
	for _, result := range results {
		for index, name := range [...]string{"busy_s", "iowait_s", "idle_s", "steal_s"} {
			seconds[index] += result.Usage[name]
			totalSeconds += result.Usage[name]
		}
	}
	scale, busiest := 100/totalSeconds, results[len(results)-1]
	fmt.Fprintf(output, "| %d with %s | %.0f, %.0f, %.0f, %.0f | %.1f, %.1f, %.1f | %s |\n", len(results), roles, seconds[0]*scale, seconds[1]*scale, seconds[2]*scale, seconds[3]*scale,
		getBusyCores(results[len(results)/2]), getBusyCores(results[len(results)*9/10]), getBusyCores(busiest), busiest.Host.Name)
}
