package workload

import (
	"context"
	"math"
	"time"
)

const (
	initialSearchRate = 8000
	minSearchRate     = 20
	probeDuration     = 4 * time.Second
	probeWarmup       = time.Second
	// searchPrecision is the ratio of a failed to a sustained rate at which bisection ends.
	searchPrecision = 1.08
	// confirmationStep lowers the rate after a run of full length that was not sustained.
	confirmationStep = 0.88
)

// Probe is one run of a search.
type Probe struct {
	Rate            float64 `json:"rate"`
	DurationSeconds float64 `json:"duration_seconds"`
	P99             float64 `json:"p99_ms"`
	IsSustained     bool    `json:"sustained"`
}

// Search finds the highest sustained rate, and returns the report of a run of load at that rate.
// If not even a very low rate is sustained, it returns that run, whose IsSustained is false.
func (b *Benchmark) Search(ctx context.Context, load Load) (*Report, error) {
	return searchRate(load, func(load Load) (*Report, error) { return b.runLoad(ctx, load, load.Rate > minSearchRate) })
}

// searchRate doubles and then bisects the rate with short runs, and confirms it with a full one.
func searchRate(load Load, runLoad func(Load) (*Report, error)) (*Report, error) {
	var probes []Probe
	runProbe := func(load Load, rate float64) (*Report, error) {
		load.Rate = math.Round(max(rate, minSearchRate))
		report, err := runLoad(load)
		if err != nil {
			return nil, err
		}
		probes = append(probes, Probe{Rate: load.Rate, DurationSeconds: load.Duration.Seconds(), P99: report.P99, IsSustained: report.IsSustained})
		report.Probes = probes
		return report, nil
	}

	short := Load{Warmup: probeWarmup, Duration: min(probeDuration, load.Duration)}
	sustainedRate, failedRate := 0.0, math.Inf(1)
	for rate := float64(initialSearchRate); failedRate > max(sustainedRate*searchPrecision, minSearchRate); {
		report, err := runProbe(short, rate)
		// One stall fails a short run, and would hide every rate above it. A failure that ends
		// the doubling therefore has to occur twice.
		if err == nil && !report.IsSustained && math.IsInf(failedRate, 1) {
			report, err = runProbe(short, rate)
		}
		if err != nil {
			return nil, err
		}
		if report.IsSustained {
			sustainedRate = rate
		} else {
			failedRate = rate
		}
		rate = min(2*rate, (sustainedRate+failedRate)/2)
	}
	for rate := sustainedRate; ; rate *= confirmationStep {
		report, err := runProbe(load, rate)
		if err != nil || report.IsSustained || rate <= minSearchRate {
			return report, err
		}
	}
}
