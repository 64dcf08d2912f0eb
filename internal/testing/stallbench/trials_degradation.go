package stallbench

import (
	"maps"
	"slices"
	"strings"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/testing/faults"
)

const (
	// degradedTime is the length of each of the two periods whose latencies a trial compares.
	degradedTime = 4 * time.Second
	// flushTime lets the buffers of a node fill, which a hung sync of its rows needs to have an effect.
	flushTime = 20 * time.Second
	// A node that pauses for pauseTime in each second hands over its leaders within pauseDetectionTime.
	pauseTime, pauseDetectionTime = 100 * time.Millisecond, 7 * time.Second
	// maxDegradedPercent limits p50 and p99, relative to those before the fault.
	maxDegradedPercent = 125
)

// listDegradationScenarios has a scenario for each of faults.Degradations and each role of the node. Every
// trial has a new cluster, because a node that was degraded gets no leaders for a minute.
func listDegradationScenarios() (scenarios []Scenario) {
	roles := map[string]rangeSelector{"oracle": selectOracle, "tail": selectTail, "merchant": selectMerchant}
	for _, name := range faults.ListDegradations() {
		scenario := Scenario{
			Name: strings.ReplaceAll(name, "_", "-"), cluster: devcluster.Options{NodeCount: 6, IsInstrumented: true}, needsNewCluster: true,
			runTrial: degradeLeader(selectTail, name), targets: Metrics{metricErrors: 0, metricP50Percent: maxDegradedPercent, metricP99Percent: maxDegradedPercent},
		}
		switch name {
		case "late_cluster":
			scenario.targets = Metrics{metricErrors: 0, metricDegraded: 0}
			fallthrough
		case "late_gateway", "lossy_gateway", "isolated_gateway":
			scenarios = append(scenarios, scenario)
			continue
		}
		for _, role := range slices.Sorted(maps.Keys(roles)) {
			ofRole := scenario
			ofRole.Name, ofRole.runTrial = role+"-"+scenario.Name, degradeLeader(roles[role], name)
			scenarios = append(scenarios, ofRole)
		}
	}
	return append(scenarios, Scenario{
		Name: "tail-pausing", cluster: devcluster.Options{NodeCount: 6}, needsNewCluster: true,
		runTrial: pauseTailLeaderEachSecond, targets: Metrics{metricErrors: 0, metricP99Percent: maxDegradedPercent},
	})
}

// pauseTailLeaderEachSecond compares the latency from pauseDetectionTime after the first pause with that before it.
func pauseTailLeaderEachSecond(s *session) (result trial, err error) {
	result.normal, _ = s.recordWindow(degradedTime, func() error { return nil })
	_, leader, err := s.findLeader(selectTail)
	if err != nil {
		return result, err
	}
	pauseBriefly := func(i *faults.Injector, _ time.Duration, nodes ...string) bool {
		return i.PauseProcesses(pauseTime, nodes...)
	}
	result.adaptationTime = int(pauseDetectionTime.Milliseconds())
	result.faulted, err = s.recordWindow(0, func() (err error) {
		for index := 0; index < int((pauseDetectionTime+degradedTime)/time.Second) && err == nil; index++ {
			_, err = s.recordWindow(time.Second, func() error { return s.injectFault(pauseBriefly, leader.Name) })
		}
		return err
	})
	if err == nil {
		result.returned, err = s.recordWindow(returnTime, s.endFaults)
	}
	return result, err
}

// degradeLeader compares the latency from recoveryLimit after the start of a degradation with that before it.
func degradeLeader(selector rangeSelector, name string) func(*session) (trial, error) {
	return func(s *session) (result trial, err error) {
		result.normal, _ = s.recordWindow(degradedTime, func() error { return nil })
		_, leader, err := s.findLeader(selector)
		if err != nil {
			return result, err
		}
		duration := recoveryLimit*time.Millisecond + degradedTime
		if name == "hung_row_sync" {
			duration += flushTime
		}
		degrade := func(i *faults.Injector, duration time.Duration, nodes ...string) bool {
			return faults.Degradations[name](i, duration, nodes[0])
		}
		if result.faulted, err = s.recordWindow(duration, func() error { return s.injectFault(degrade, leader.Name) }); err != nil {
			return result, err
		}
		result.adaptationTime = recoveryLimit
		status, err := s.client.Admin.GetStatus(s.ctx, &kaldenv1.GetStatusRequest{})
		if err != nil {
			return result, err
		}
		result.metrics = Metrics{metricDegraded: len(status.DegradedNodes), "degraded_link_count": len(status.DegradedLinks), "unready_gateway_count": min(len(status.GatewayProblem), 1)}
		result.returned, err = s.recordWindow(returnTime, s.endFaults)
		return result, err
	}
}
