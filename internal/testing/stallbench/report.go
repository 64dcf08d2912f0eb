package stallbench

import (
	"maps"
	"slices"
)

// Metrics holds the figures of one trial by name. docs/operations/failures.md defines them.
type Metrics map[string]int

const (
	metricStall              = "stall_ms"
	metricMerchantStall      = "merchant_stall_ms"
	metricMaxLatency         = "max_latency_ms"
	metricMaxReadLatency     = "max_read_latency_ms"
	metricRecovery           = "p99_recovery_ms"
	metricDegraded           = "degraded_node_count"
	metricP50Percent         = "p50_percent_of_normal"
	metricP99Percent         = "p99_percent_of_normal"
	metricErrors             = "error_count"
	metricCommitRate         = "commits_per_second"
	metricReadRate           = "reads_per_second"
	metricRepair             = "repair_ms"
	metricResolution         = "lock_resolution_ms"
	metricUnplannedElections = "unplanned_election_count"
	metricSuspicions         = "suspected_peer_count"
	metricGoodputLoss        = "goodput_loss_percent"
	metricReadGoodputLoss    = "read_goodput_loss_percent"
	// finalPrefix marks the metrics of the end of a soak.
	finalPrefix = "final_"
	// returnPrefix marks the metrics of the period after a fault has been undone.
	returnPrefix = "return_"
)

// Report is the result of one scenario, whose ledger has been verified.
type Report struct {
	Scenario  string    `json:"scenario"`
	NodeCount int       `json:"node_count"`
	Rate      float64   `json:"rate"`
	Summaries []Summary `json:"summaries"`
	Trials    []Metrics `json:"trials"`
	// SettledCount transfers had an unknown outcome, which a lookup or a cancellation settled.
	SettledCount int64 `json:"settled_count"`
}

// Summary is one metric over all trials.
type Summary struct {
	Metric string `json:"metric"`
	Min    int    `json:"min"`
	Median int    `json:"median"`
	Max    int    `json:"max"`
	// Target is the limit for Max, if the metric has one.
	Target *int `json:"target,omitempty"`
}

func summarizeTrials(trials []Metrics, targets Metrics) (summaries []Summary) {
	for _, metric := range slices.Sorted(maps.Keys(trials[0])) {
		var values []int
		for _, trial := range trials {
			values = append(values, trial[metric])
		}
		slices.Sort(values)
		summary := Summary{Metric: metric, Min: values[0], Median: values[len(values)/2], Max: values[len(values)-1]}
		if target, exists := targets[metric]; exists {
			summary.Target = &target
		}
		summaries = append(summaries, summary)
	}
	return summaries
}
