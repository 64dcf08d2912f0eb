package stallbench

import (
	"bytes"
	"context"
	"math"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	overloadFactor = 3
	capacityTime   = 5 * time.Second
	capacityStep   = 1.25
	// finalGoodputTime is the end of a soak, in milliseconds, that is compared with the capacity after it.
	finalGoodputTime = 60_000
)

// logEvents has, by metric, the text of the log lines that a soak counts.
var logEvents = map[string]string{
	metricSuspicions: "is_up=false", metricUnplannedElections: "is_planned=false", metricDegraded: "node is degraded",
	"election_count": "elected leader", "split_count": "new_range_id=", "move_count": "moved range",
}

// chooseShareOfCapacity sets the rate to Options.LoadPercent of the highest one with a p99 of 50 ms.
func chooseShareOfCapacity(s *session, benchmark *workload.Benchmark) error {
	report, err := benchmark.Search(s.ctx, workload.Load{Warmup: 2 * time.Second, Duration: 2 * capacityTime})
	if err == nil {
		s.options.Rate = math.Round(report.Rate * float64(s.options.LoadPercent) / 100)
	}
	return err
}

// measureCapacity raises the rate from firstRate until calls are refused at two rates in a row, as
// one stall can cause refusals. The capacity is the highest goodput of transfers up to the first of
// them, whatever the latency: three times the rate with a p99 of 50 ms may be no overload at all.
func measureCapacity(ctx context.Context, benchmark *workload.Benchmark, firstRate float64) (capacity float64, err error) {
	hasRefused := false
	for rate := firstRate; ; rate *= capacityStep {
		report, err := benchmark.Run(ctx, workload.Load{Rate: rate, Warmup: 2 * time.Second, Duration: capacityTime})
		if err != nil || (hasRefused && report.ErrorCount > 0) {
			return capacity, err
		}
		capacity, hasRefused = max(capacity, report.TransfersPerSecond), report.ErrorCount > 0
	}
}

func chooseOverload(s *session, benchmark *workload.Benchmark) (err error) {
	s.capacity, err = measureCapacity(s.ctx, benchmark, s.options.Rate/2)
	s.options.Rate = math.Round(overloadFactor * s.capacity)
	return err
}

// compareGoodput compares all of soak with the capacity before it, and its end with the capacity
// after it. Capacity falls as the ledger grows, and only the second comparison excludes that.
func compareGoodput(s *session, benchmark *workload.Benchmark, soak trial) error {
	last := s.recorder.measureWindow(window{max(soak.faulted.start, soak.faulted.end-finalGoodputTime), soak.faulted.end})
	finalCapacity, err := measureCapacity(s.ctx, benchmark, max(float64(last[metricCommitRate])/capacityStep, 1))
	addGoodputLoss(soak.metrics, "", s.recorder.measureWindow(soak.faulted), s.capacity)
	addGoodputLoss(soak.metrics, finalPrefix, last, finalCapacity)
	return err
}

func addGoodputLoss(metrics Metrics, prefix string, measured Metrics, capacity float64) {
	getLossPercent := func(rate int, capacity float64) int { return 100 - int(100*float64(rate)/max(capacity, 1)) }
	metrics[prefix+"capacity"] = int(capacity)
	// The workload's retries and refusals count towards the capacity, but not as commits.
	metrics[prefix+metricGoodputLoss] = getLossPercent(measured[metricCommitRate], capacity)
	metrics[prefix+metricReadGoodputLoss] = getLossPercent(measured[metricReadRate], workload.MixedReadsPerTransfer*capacity)
}

// observeSoak injects nothing.
func observeSoak(s *session) (result trial, err error) {
	before, err := s.countLogEvents()
	if err != nil {
		return result, err
	}
	result.faulted, _ = s.recordWindow(s.options.SoakTime, func() error { return nil })
	if result.metrics, err = s.countLogEvents(); err != nil {
		return result, err
	}
	for name, count := range before {
		result.metrics[name] -= count
	}
	for role, pids := range map[string][]int{"node": listPIDs(s.cluster.Nodes), "gateway": listPIDs(s.cluster.Gateways), "client": {os.Getpid()}} {
		if result.metrics[role+"_peak_rss_mib"], err = getPeakMemory(pids); err != nil {
			break
		}
	}
	return result, err
}

func (s *session) countLogEvents() (Metrics, error) {
	counts := Metrics{}
	for _, node := range s.cluster.Nodes {
		content, err := os.ReadFile(node.LogFile)
		if err != nil {
			return nil, err
		}
		counts[metricSuspicions] += bytes.Count(content, []byte("peer is suspected"))
		for name, text := range logEvents {
			counts[name] += bytes.Count(content, []byte(text))
		}
	}
	return counts, nil
}

func listPIDs(processes []*devcluster.Process) (pids []int) {
	for _, process := range processes {
		pids = append(pids, process.GetPID())
	}
	return pids
}

// getPeakMemory returns the highest resident set size that one of pids has had, in MiB.
func getPeakMemory(pids []int) (peakMiB int, err error) {
	for _, pid := range pids {
		entry, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		status, err := entry.NewStatus()
		if err != nil {
			return 0, err
		}
		peakMiB = max(peakMiB, int(status.VmHWM>>20))
	}
	return peakMiB, nil
}
