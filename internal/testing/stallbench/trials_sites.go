package stallbench

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/testing/faults"
)

const (
	// siteRoundTrip is the longest distance between sites for which there are targets.
	siteRoundTrip = 10 * time.Millisecond
	// transferLimit is the longest transfer, in milliseconds, when two nodes or a site fail.
	transferLimit = 1000
)

// listSiteScenarios has the failures that need six voters, or take a whole rack with its gateways.
func listSiteScenarios() []Scenario {
	racks, sites := devcluster.Options{NodeCount: 6}, devcluster.Options{NodeCount: 6, GatewayCount: 3, RackRoundTrip: siteRoundTrip}
	targets := Metrics{metricErrors: 0, metricMaxLatency: transferLimit, returnPrefix + metricErrors: 0, returnPrefix + metricMaxLatency: transferLimit}
	scenarios := []Scenario{{Name: "site-switchover", cluster: sites, runTrial: switchSite, targets: Metrics{metricErrors: 0, metricMaxLatency: transferLimit}}}
	failures := map[string]fault{"killed": (*faults.Injector).KillProcesses, "silent": (*faults.Injector).PauseProcesses, "partitioned": (*faults.Injector).CutOffProcesses}
	for _, name := range slices.Sorted(maps.Keys(failures)) {
		racks.IsInstrumented, sites.IsInstrumented = name == "partitioned", name == "partitioned"
		scenarios = append(scenarios,
			Scenario{Name: "two-nodes-" + name, cluster: racks, runTrial: failTwoNodes(failures[name]), targets: targets},
			Scenario{Name: "rack-" + name, cluster: racks, runTrial: failRack(failures[name], true), targets: targets},
			Scenario{Name: "site-" + name, cluster: sites, runTrial: failRack(failures[name], true), targets: targets},
			Scenario{Name: "standby-site-" + name, cluster: sites, runTrial: failRack(failures[name], false), targets: targets},
		)
	}
	return scenarios
}

// drawNode returns a random node for which isEligible holds.
func (s *session) drawNode(isEligible func(*devcluster.Process) bool) *devcluster.Process {
	nodes := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node *devcluster.Process) bool { return !isEligible(node) })
	return nodes[rand.IntN(len(nodes))]
}

// failTwoNodes fails the leader of the oracle, and that of the tail or else any other node.
func failTwoNodes(failure fault) func(*session) (trial, error) {
	return func(s *session) (trial, error) {
		_, first, err := s.findLeader(selectOracle)
		if err != nil {
			return trial{}, err
		}
		_, second, err := s.findLeader(selectTail)
		if err != nil {
			return trial{}, err
		}
		if second == first {
			second = s.drawNode(func(node *devcluster.Process) bool { return node != first })
		}
		return s.failProcesses(failure, faultTime, first.Name, second.Name)
	}
}

// failRack fails the nodes and gateways in the rack of the oracle's leader, or unless isLeading is set, in another.
func failRack(failure fault, isLeading bool) func(*session) (trial, error) {
	return func(s *session) (trial, error) {
		_, leader, err := s.findLeader(selectOracle)
		if err != nil {
			return trial{}, err
		}
		rack := s.drawNode(func(node *devcluster.Process) bool { return (node.Rack == leader.Rack) == isLeading }).Rack
		var names []string
		for _, process := range s.cluster.ListProcesses() {
			if process.Rack == rack {
				names = append(names, process.Name)
			}
		}
		result, err := s.failProcesses(failure, faultTime, names...)
		if err == nil && s.cluster.GetRackRoundTrip() > 0 {
			// The failback belongs to the return, and the next trial must find all leaders in one site.
			var failback window
			failback, err = s.recordWindow(0, func() error { return s.waitForLeadersIn(leader.Rack) })
			result.returned.end = failback.end
		}
		return result, err
	}
}

// switchSite prefers another site than the one that leads.
func switchSite(s *session) (result trial, err error) {
	_, leader, err := s.findLeader(selectOracle)
	if err != nil {
		return result, err
	}
	rack := s.drawNode(func(node *devcluster.Process) bool { return node.Rack != leader.Rack }).Rack
	result.faulted, err = s.recordWindow(0, func() error {
		if _, err := s.client.Admin.PreferRacks(s.ctx, &kaldenv1.PreferRacksRequest{Racks: []string{rack, leader.Rack}}); err != nil {
			return err
		}
		return s.waitForLeadersIn(rack)
	})
	result.metrics = Metrics{"switchover_ms": result.faulted.end - result.faulted.start - int(returnTime.Milliseconds())}
	return result, err
}

// waitForLeadersIn returns returnTime after rack has got all leaders, when the clients have followed them.
func (s *session) waitForLeadersIn(rack string) error {
	err := s.waitUntil(func() error {
		listed, err := s.client.Admin.ListNodes(s.ctx, &kaldenv1.ListNodesRequest{})
		for _, node := range listed.GetNodes() {
			if node.Rack != rack && node.LeaderCount > 0 {
				return fmt.Errorf("%s has %d leaders, expected all in rack=%s", node.Name, node.LeaderCount, rack)
			}
		}
		return err
	})
	wait.Sleep(s.ctx, returnTime)
	return err
}
