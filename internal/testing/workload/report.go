package workload

import (
	"math"
	"time"
)

// Latency is a distribution in milliseconds, from the scheduled send time. A miss counts as at least 5 s.
type Latency struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
}

// Report is the measurement of one run. Latencies are those of the calls scheduled after the
// warm-up, and rates count the calls answered between then and the end of the schedule.
type Report struct {
	Workload     string `json:"workload"`
	AccountCount int    `json:"account_count"`
	// AgedAccountCount customers have initial entries, and only their pages are read.
	AgedAccountCount int     `json:"aged_account_count,omitempty"`
	Rate             float64 `json:"rate"`
	DurationSeconds  float64 `json:"duration_seconds"`
	// TransfersPerSecond counts final outcomes, including the workload's retries and refusals.
	TransfersPerSecond float64 `json:"transfers_per_second"`
	Latency
	// ErrorCount is the number of misses among transfers and reads, in the warm-up too.
	ErrorCount int64  `json:"error_count"`
	FirstError string `json:"first_error,omitempty"`
	// IsSustained is set if p99 is within LatencyTarget, for transfers and for reads. The workloads bank and app also need
	// minAppEntriesPerPage, and each reader of the log needs LagTarget.
	IsSustained    bool     `json:"sustained"`
	ReadsPerSecond float64  `json:"reads_per_second"`
	Reads          *Latency `json:"reads,omitempty"`
	// EntriesPerPage is the mean size of the statement pages. IsAmountsOnly is set if they had amounts_only.
	EntriesPerPage float64 `json:"entries_per_page,omitempty"`
	IsAmountsOnly  bool    `json:"amounts_only,omitempty"`
	// These are set with Options.LogReader, and BackupLag only if a backup was attached at the start.
	BackupLag *Lag `json:"backup_lag_ms,omitempty"`
	IndexLag  *Lag `json:"index_lag_ms,omitempty"`
	FeedLag   *Lag `json:"feed_lag_ms,omitempty"`
	Observation
	// Calls has the latencies by Kind. The keys of calls on the merchant have the prefix "merchant_".
	Calls map[string]Latency `json:"calls"`
	// The longest time in which no transfer, or none of the merchant, was acknowledged.
	LongestGapMilliseconds         int64 `json:"longest_gap_ms"`
	LongestMerchantGapMilliseconds int64 `json:"longest_merchant_gap_ms,omitempty"`
	// CPUPerTransfer has microseconds by role, and their "total".
	CPUPerTransfer map[string]float64 `json:"cpu_us_per_transfer,omitempty"`
	// DiskBytesPerTransfer is what was written to the nodes' disk, and PeakNodeMiB the highest resident memory of a node.
	DiskBytesPerTransfer float64    `json:"disk_bytes_per_transfer,omitempty"`
	PeakNodeMiB          uint64     `json:"peak_node_mib,omitempty"`
	Timeline             []Interval `json:"timeline,omitempty"`
	// Probes are the runs of a search, in order.
	Probes []Probe `json:"probes,omitempty"`
}

// Interval is the transfers of one part of a run.
type Interval struct {
	// StartSeconds counts from the end of the warm-up. It is negative for the earlier intervals of a run with a ramp.
	StartSeconds       float64 `json:"start_seconds"`
	TransfersPerSecond float64 `json:"transfers_per_second"`
	Latency
	ErrorCount int64 `json:"error_count"`
}

func divideRounded(amount, divisor float64) float64 { return math.Round(amount/divisor*10) / 10 }

func (r *run) buildReport(total *statistics, startUsage, endUsage resourceUsage) *Report {
	seconds := r.load.Duration.Seconds()
	report := &Report{
		Rate: r.load.Rate, DurationSeconds: seconds,
		TransfersPerSecond: divideRounded(float64(total.transfers.answeredCount), seconds),
		ReadsPerSecond:     divideRounded(float64(total.reads.answeredCount), seconds),
		Latency:            total.transfers.summarizeLatencies(),
		ErrorCount:         total.errorCount, FirstError: total.firstError,
		IsSustained:            !r.isStopped.Load() && total.transfers.count > 0 && total.transfers.meetsTarget() && total.reads.meetsTarget(),
		LongestGapMilliseconds: r.anyCommits.findLongestGap(),
	}
	report.Calls = map[string]Latency{}
	for class, latencies := range total.classes {
		report.Calls[class.String()] = latencies.summarizeLatencies()
	}
	if r.mix.merchantShare > 0 {
		report.LongestMerchantGapMilliseconds = r.merchantCommits.findLongestGap()
	}
	if total.reads.count > 0 {
		report.Reads = new(total.reads.summarizeLatencies())
	}
	if total.pageCount > 0 {
		report.EntriesPerPage, report.IsAmountsOnly = divideRounded(float64(total.entryCount), float64(total.pageCount)), r.mix.isAmountsOnly
	}
	if r.mix.isApp && report.EntriesPerPage < minAppEntriesPerPage {
		report.IsSustained = false
	}
	if endUsage.cpu != nil && total.transfers.answeredCount > 0 {
		report.CPUPerTransfer = map[string]float64{}
		var sum time.Duration
		for role, end := range endUsage.cpu {
			sum += end - startUsage.cpu[role]
			report.CPUPerTransfer[role] = divideRounded(float64((end - startUsage.cpu[role]).Microseconds()), float64(total.transfers.answeredCount))
		}
		report.CPUPerTransfer["total"] = divideRounded(float64(sum.Microseconds()), float64(total.transfers.answeredCount))
	}
	if report.PeakNodeMiB = endUsage.peakResidentBytes >> 20; endUsage.writtenBytes > startUsage.writtenBytes && total.transfers.answeredCount > 0 {
		report.DiskBytesPerTransfer = divideRounded(float64(endUsage.writtenBytes-startUsage.writtenBytes), float64(total.transfers.answeredCount))
	}
	report.Timeline = total.summarizeTimeline(&r.load)
	return report
}

// resourceUsage holds the results of Load.ReadCPU and Load.ReadNodeUsage.
type resourceUsage struct {
	cpu                             map[string]time.Duration
	writtenBytes, peakResidentBytes uint64
}

func (s *statistics) summarizeTimeline(load *Load) (intervals []Interval) {
	for index, interval := range s.timeline {
		start := load.getTimelineStart() + time.Duration(index)*load.TimelineInterval
		intervals = append(intervals, Interval{
			StartSeconds:       (start - load.getMeasurementStart()).Seconds(),
			TransfersPerSecond: divideRounded(float64(interval.answeredCount), (min(start+load.TimelineInterval, load.getEnd()) - max(start, 0)).Seconds()),
			Latency:            interval.summarizeLatencies(), ErrorCount: interval.missCount,
		})
	}
	return intervals
}
