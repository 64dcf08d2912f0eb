package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	slowestShare = 0.01
	// maxSlowestWaitCount bounds Phases.SlowestWaits.
	maxSlowestWaitCount = 8
	totalPhase          = "total"
)

// Phases splits the time of one kind of call on the gateways, from its arrival until its response is encoded.
type Phases struct {
	CallCount int64  `json:"call_count"`
	Steps     []Step `json:"steps"`
	// SlowestWaits has the most frequent longest steps of the slowest 1% of the calls.
	SlowestWaits []Wait `json:"slowest_waits"`
}

// Step is one phase, in all calls and in the slowest 1% of them.
type Step struct {
	Name string `json:"name"`
	Quantiles
	Slowest Quantiles `json:"slowest"`
}

// Quantiles are in milliseconds, interpolated in buckets whose width is at most a quarter of their values.
type Quantiles struct {
	P50 float64 `json:"p50_ms"`
	P90 float64 `json:"p90_ms"`
	P99 float64 `json:"p99_ms"`
}

// Wait is the share of the slowest calls that spent the most time in Step. Machine is the node whose response ended it, or else the gateway.
type Wait struct {
	Machine string  `json:"machine"`
	Step    string  `json:"step"`
	Share   float64 `json:"share"`
}

// callHistograms sums the profiles of one kind of call.
type callHistograms struct {
	phaseNames []string
	// counts is indexed by the phase, the bucket of the whole latency, and the bucket of the phase.
	counts map[string][][]float64
	// waitCounts is indexed by a Wait without its Share, and the bucket of the whole latency.
	waitCounts map[Wait][]float64
}

// profileSum adds and subtracts profiles with the same buckets.
type profileSum struct {
	bounds []float64
	calls  map[string]*callHistograms
}

// summarizePhases returns the phases of the calls between the first and the last profile of each gateway.
func summarizePhases(first, last []*kaldenv1.CallProfile) (map[string]*Phases, error) {
	sum, isCounted := profileSum{bounds: last[0].BucketBoundsMs, calls: map[string]*callHistograms{}}, map[string]bool{}
	for index, profile := range last {
		switch earlier := first[index]; {
		case earlier.Gateway != profile.Gateway || earlier.StartTime != profile.StartTime:
			return nil, fmt.Errorf("gateway=%s has restarted, or shares its URL with another", earlier.Gateway)
		case !slices.Equal(profile.BucketBoundsMs, sum.bounds):
			return nil, fmt.Errorf("gateway=%s and gateway=%s have different buckets", profile.Gateway, last[0].Gateway)
		case !isCounted[profile.Gateway]: // A gateway can have several URLs.
			isCounted[profile.Gateway] = true
			sum.addProfile(profile, 1)
			sum.addProfile(earlier, -1)
		}
	}
	summaries := map[string]*Phases{}
	for call, histograms := range sum.calls {
		if phases := histograms.summarizeCall(sum.bounds); phases.CallCount > 0 {
			summaries[call] = phases
		}
	}
	return summaries, nil
}

func (s *profileSum) getCall(call string) *callHistograms {
	if s.calls[call] == nil {
		s.calls[call] = &callHistograms{counts: map[string][][]float64{}, waitCounts: map[Wait][]float64{}}
	}
	return s.calls[call]
}

func (s *profileSum) addProfile(profile *kaldenv1.CallProfile, sign float64) {
	for _, histogram := range profile.Phases {
		call := s.getCall(histogram.Call)
		if call.counts[histogram.Phase] == nil {
			call.phaseNames = append(call.phaseNames, histogram.Phase)
			for range s.bounds {
				call.counts[histogram.Phase] = append(call.counts[histogram.Phase], make([]float64, len(s.bounds)))
			}
		}
		for bucket, count := range histogram.Counts {
			call.counts[histogram.Phase][histogram.LatencyBucket][bucket] += sign * float64(count)
		}
	}
	for _, longest := range profile.LongestPhases {
		call, wait := s.getCall(longest.Call), Wait{Machine: cmp.Or(longest.Node, profile.Gateway), Step: longest.Phase}
		if call.waitCounts[wait] == nil {
			call.waitCounts[wait] = make([]float64, len(s.bounds))
		}
		call.waitCounts[wait][longest.LatencyBucket] += sign * float64(longest.Count)
	}
}

func (c *callHistograms) summarizeCall(bounds []float64) *Phases {
	allWeights := slices.Repeat([]float64{1}, len(bounds))
	latencyCounts := sumWeightedRows(c.counts[totalPhase], allWeights)
	callCount := sumValues(latencyCounts)
	// The bucket that holds the p99 contributes the same share of each of its counts.
	slowestWeights, remainingCount := make([]float64, len(bounds)), slowestShare*callCount
	for bucket, count := range slices.Backward(latencyCounts) {
		if count > 0 {
			slowestWeights[bucket], remainingCount = min(remainingCount/count, 1), max(remainingCount-count, 0)
		}
	}
	phases := &Phases{CallCount: int64(callCount)}
	for _, name := range c.phaseNames {
		phases.Steps = append(phases.Steps, Step{
			Name: name, Quantiles: findQuantiles(sumWeightedRows(c.counts[name], allWeights), bounds),
			Slowest: findQuantiles(sumWeightedRows(c.counts[name], slowestWeights), bounds),
		})
	}
	for wait, counts := range c.waitCounts {
		for bucket, count := range counts {
			wait.Share += count * slowestWeights[bucket] / (slowestShare * callCount)
		}
		if wait.Share = math.Round(1000*wait.Share) / 1000; wait.Share > 0 {
			phases.SlowestWaits = append(phases.SlowestWaits, wait)
		}
	}
	slices.SortFunc(phases.SlowestWaits, func(left, right Wait) int {
		return cmp.Or(cmp.Compare(right.Share, left.Share), cmp.Compare(left.Machine, right.Machine), cmp.Compare(left.Step, right.Step))
	})
	phases.SlowestWaits = phases.SlowestWaits[:min(len(phases.SlowestWaits), maxSlowestWaitCount)]
	return phases
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func sumWeightedRows(rows [][]float64, weights []float64) []float64 {
	sums := make([]float64, len(weights))
	for rowIndex, row := range rows {
		for bucket, count := range row {
			sums[bucket] += weights[rowIndex] * count
		}
	}
	return sums
}

// findQuantiles returns zero for the first bucket, which holds the calls that skip a phase.
func findQuantiles(counts, bounds []float64) Quantiles {
	findQuantile := func(quantile float64) float64 {
		rank := quantile*sumValues(counts) - counts[0]
		for bucket := 1; bucket < len(counts) && rank > 0; bucket++ {
			if rank <= counts[bucket] {
				return math.Round(100*(bounds[bucket-1]+(bounds[bucket]-bounds[bucket-1])*rank/counts[bucket])) / 100
			}
			rank -= counts[bucket]
		}
		return 0
	}
	return Quantiles{P50: findQuantile(0.5), P90: findQuantile(0.9), P99: findQuantile(0.99)}
}
