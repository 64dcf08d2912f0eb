package stallbench

import (
	"bytes"
	"math"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kalden/kalden/internal/devcluster"
	"github.com/kalden/kalden/internal/workload"
)

const (
	overloadFactor = 3
	capacityTime   = 5 * time.Second
	capacityStep   = 1.25
)

// chooseShareOfCapacity sets the rate to Options.LoadPercent of the highest one with a p99 of 50 ms.
func chooseShareOfCapacity(s *session, benchmark *workload.Benchmark) error {
	report, err := benchmark.Search(s.ctx, workload.Load{Warmup: 2 * time.Second, Duration: 2 * capacityTime})
	if err == nil {
		s.options.Rate = math.Round(report.Rate * float64(s.options.LoadPercent) / 100)
	}
	return err
}

// chooseOverload raises the rate until calls are refused at two rates in a row, as one stall can
// cause refusals. The capacity is the highest goodput of transfers up to the first of them, whatever
// the latency: three times the rate with a p99 of 50 ms may be no overload at all.
func chooseOverload(s *session, benchmark *workload.Benchmark) error {
	hasRefused := false
	for rate := s.options.Rate / 2; ; rate *= capacityStep {
		report, err := benchmark.Run(s.ctx, workload.Load{Rate: rate, Warmup: 2 * time.Second, Duration: capacityTime})
		if err != nil {
			return err
		}
		if hasRefused && report.ErrorCount > 0 {
			s.options.Rate = math.Round(overloadFactor * s.capacity)
			return nil
		}
		s.capacity, hasRefused = max(s.capacity, report.TransfersPerSecond), report.ErrorCount > 0
	}
}

// observeSoak injects nothing. An election is needless if it follows from a suspected peer; splits
// and leader transfers cause the others.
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
	if result.metrics["node_peak_rss_mib"], err = getPeakMemory(s.cluster.Nodes); err == nil {
		result.metrics["gateway_peak_rss_mib"], err = getPeakMemory(s.cluster.Gateways)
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
		for name, text := range map[string]string{metricSuspicions: "is_up=false", "election_count": "elected leader", "split_count": "new_range_id=", "move_count": "moved range"} {
			counts[name] += bytes.Count(content, []byte(text))
		}
	}
	return counts, nil
}

// getPeakMemory returns the highest resident set size that one of processes has had, in MiB.
func getPeakMemory(processes []*devcluster.Process) (peakMiB int, err error) {
	for _, process := range processes {
		entry, err := procfs.NewProc(process.GetPID())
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
