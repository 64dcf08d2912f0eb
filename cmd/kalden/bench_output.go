package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/testing/workload"
)

func formatLatency(latency workload.Latency) string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", latency.P50, latency.P99, latency.P999, latency.Max)
}

func formatLag(lag *workload.Lag) string {
	if lag == nil {
		return "not measured"
	}
	text := fmt.Sprintf("p50 %.0f ms, p99 %.0f ms, max %.0f ms", lag.P50, lag.P99, lag.Max)
	if lag.UnreadCount > 0 {
		text += fmt.Sprintf(", or more: it did not reach %d of %d sampled commits", lag.UnreadCount, lag.SampleCount)
	}
	if lag.ErrorCount > 0 {
		text += fmt.Sprintf(", %d failed calls; the first: %s", lag.ErrorCount, lag.FirstError)
	}
	return text
}

func (r *benchResult) printText(output io.Writer) {
	for _, probe := range r.Probes {
		fmt.Fprintf(output, "Probe\t%.0f/s for %g s: p99 %.1f ms, sustained: %t\n", probe.Rate, probe.DurationSeconds, probe.P99, probe.IsSustained)
	}
	for _, interval := range r.Timeline {
		fmt.Fprintf(output, "At %g s\t%.0f/s, %s, %d errors\n", interval.StartSeconds, interval.TransfersPerSecond, formatLatency(interval.Latency), interval.ErrorCount)
	}
	fmt.Fprintf(output, "Workload\t%s, %d accounts, %.0f transfers/s offered for %g s\n", r.Workload, r.AccountCount, r.Rate, r.DurationSeconds)
	fmt.Fprintf(output, "Transfers\t%.0f/s, %s\n", r.TransfersPerSecond, formatLatency(r.Latency))
	if r.Reads != nil {
		fmt.Fprintf(output, "Reads\t%.0f/s, %s\n", r.ReadsPerSecond, formatLatency(*r.Reads))
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Calls)) {
		fmt.Fprintf(output, "  %s\t%s\n", kind, formatLatency(r.Calls[kind]))
	}
	if r.EntriesPerPage > 0 {
		fmt.Fprintf(output, "Statement pages\t%.1f entries per page, amounts only: %t\n", r.EntriesPerPage, r.IsAmountsOnly)
	}
	if r.AgedAccountCount > 0 {
		fmt.Fprintf(output, "Aged accounts\t%d\n", r.AgedAccountCount)
	}
	if l := r.LocalLedger; l != nil {
		fmt.Fprintf(output, "Nodes' data\t%d MiB, %.1f times their memory of %d MiB\n", l.DataMiB, l.DataPerMemory, l.MemoryMiB)
	}
	if r.FeedLag != nil {
		fmt.Fprintf(output, "Backup lag\t%s\nIndex lag\t%s\nFeed lag\t%s\n", formatLag(r.BackupLag), formatLag(r.IndexLag), formatLag(r.FeedLag))
	}
	printObservation(output, &r.Observation)
	fmt.Fprintf(output, "Sustained\t%t\nErrors\t%d\n", r.IsSustained, r.ErrorCount)
	if r.FirstError != "" {
		fmt.Fprintf(output, "First error\t%s\n", r.FirstError)
	}
	fmt.Fprintf(output, "Longest gap\t%d ms\n", r.LongestGapMilliseconds)
	if r.LongestMerchantGapMilliseconds > 0 {
		fmt.Fprintf(output, "Longest merchant gap\t%d ms\n", r.LongestMerchantGapMilliseconds)
	}
	for _, role := range slices.Sorted(maps.Keys(r.CPUPerTransfer)) {
		fmt.Fprintf(output, "CPU, %s\t%.1f µs per transfer\n", role, r.CPUPerTransfer[role])
	}
	if r.DiskBytesPerTransfer > 0 {
		fmt.Fprintf(output, "Disk writes\t%.0f bytes per transfer\n", r.DiskBytesPerTransfer)
	}
	if r.PeakNodeMiB > 0 {
		fmt.Fprintf(output, "Peak node memory\t%d MiB\n", r.PeakNodeMiB)
	}
	fmt.Fprintf(output, "Verified\t%t\n", r.IsVerified)
	if v := r.Verification; v != nil {
		fmt.Fprintf(output, "Checked\t%d balances, %d statement entries, the evidence of %d of %d committed transfers, %d unknown outcomes\n",
			v.BalanceCount, v.EntryCount, v.EvidenceCount, v.CommittedCount, v.SettledCount)
	}
}

func printObservation(output io.Writer, observed *workload.Observation) {
	if observed.ArchivePeriodCount != nil {
		fmt.Fprintf(output, "Archive periods\t%d or more in each account range\n", *observed.ArchivePeriodCount)
	}
	if observed.DiskReadsPerPage != nil {
		fmt.Fprintf(output, "Disk reads\t%.2f per page\n", *observed.DiskReadsPerPage)
	}
	if floor := observed.Floor; floor != nil {
		fmt.Fprintf(output, "Floor\tp50 %.1f ms, p99 %.1f ms, of %d probes; %d failed\n", floor.P50, floor.P99, floor.SampleCount, floor.ErrorCount)
	}
	for _, call := range slices.Backward(slices.Sorted(maps.Keys(observed.Phases))) {
		phases := observed.Phases[call]
		fmt.Fprintf(output, "Phases of a %s\t%-23s   %s\n", call, "p50, p90, p99 in ms", "the same in the slowest 1%")
		for _, phase := range phases.Steps {
			all, slowest := phase.Quantiles, phase.Slowest
			fmt.Fprintf(output, "  %s\t%7.2f %7.2f %7.2f   %7.2f %7.2f %7.2f\n", phase.Name, all.P50, all.P90, all.P99, slowest.P50, slowest.P90, slowest.P99)
		}
		for _, wait := range phases.SlowestWaits {
			fmt.Fprintf(output, "  waited for\t%s in %s: %.0f%% of the slowest 1%%\n", wait.Machine, wait.Step, 100*wait.Share)
		}
	}
	for _, problem := range observed.Problems {
		fmt.Fprintf(output, "Not observed\t%s\n", problem)
	}
}
