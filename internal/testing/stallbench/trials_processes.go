package stallbench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	// faultTime and returnTime are the least that a trial observes a fault, and its end.
	faultTime  = 3 * time.Second
	returnTime = 2 * time.Second
	// outageTime exceeds the client's deadline.
	outageTime = 7 * time.Second
)

// fault is a method of the injector that fails processes for a duration.
type fault func(*faults.Injector, time.Duration, ...string) bool

func mountDisks(s *session, _ *workload.Benchmark) error { return s.target.MountDisks() }

// injectFault applies failure until endFaults.
func (s *session) injectFault(failure fault, targets ...string) (err error) {
	s.target.CallInjector(func(injector *faults.Injector) {
		if injector.BeginFaults(maxRunTime); !failure(injector, maxRunTime, targets...) {
			err = fmt.Errorf("the fault did not apply to processes=%v", targets)
		}
	})
	return err
}

func (s *session) endFaults() error {
	s.target.CallInjector((*faults.Injector).EndFaults)
	return s.waitForRepair()
}

// failProcesses applies failure to targets at the same time, and undoes it after duration.
func (s *session) failProcesses(failure fault, duration time.Duration, targets ...string) (result trial, err error) {
	if result.faulted, err = s.recordWindow(duration, func() error { return s.injectFault(failure, targets...) }); err != nil {
		return result, err
	}
	result.returned, err = s.recordWindow(returnTime, s.endFaults)
	return result, err
}

type rangeSelector func(*session) *kaldenv1.RangeSelector

func selectOracle(*session) *kaldenv1.RangeSelector { return &kaldenv1.RangeSelector{Table: "oracle"} }

func selectPlacement(*session) *kaldenv1.RangeSelector {
	return &kaldenv1.RangeSelector{Table: "placement"}
}

func selectTail(*session) *kaldenv1.RangeSelector { return &kaldenv1.RangeSelector{Table: "evidence"} }

func selectMerchant(s *session) *kaldenv1.RangeSelector {
	return &kaldenv1.RangeSelector{AccountId: s.merchantID}
}

// findLeader waits until the selected range has a leader.
func (s *session) findLeader(selector rangeSelector) (info *kaldenv1.RangeInfo, leader *devcluster.Process, err error) {
	err = s.waitUntil(func() (err error) {
		if info, err = s.client.Admin.GetRange(s.ctx, &kaldenv1.GetRangeRequest{Selector: selector(s)}); err != nil {
			return err
		}
		if leader = s.cluster.FindProcess(info.Leader); leader == nil {
			return fmt.Errorf("range {%v} has no leader", info)
		}
		return nil
	})
	return info, leader, err
}

func failLeader(selector rangeSelector, failure fault) func(*session) (trial, error) {
	return func(s *session) (trial, error) {
		_, leader, err := s.findLeader(selector)
		if err != nil {
			return trial{}, err
		}
		return s.failProcesses(failure, faultTime, leader.Name)
	}
}

// failColocatedLeader fails the node that leads the oracle, the tail and the accounts, and the gateway beside it, which holds most locks.
func failColocatedLeader(failure fault) func(*session) (trial, error) {
	return func(s *session) (trial, error) {
		_, leader, leaderErr := s.findLeader(selectOracle)
		listed, listErr := s.client.Admin.ListGateways(s.ctx, &kaldenv1.ListGatewaysRequest{})
		if err := errors.Join(leaderErr, listErr); err != nil {
			return trial{}, err
		}
		for _, gateway := range listed.Gateways {
			if gateway.Node == leader.Name {
				return s.failProcesses(failure, faultTime, leader.Name, gateway.Name)
			}
		}
		return trial{}, fmt.Errorf("node=%s leads the oracle, expected one with a gateway", leader.Name)
	}
}

func failGateway(failure fault) func(*session) (trial, error) {
	return func(s *session) (trial, error) {
		return s.failProcesses(failure, faultTime, s.cluster.Gateways[rand.IntN(len(s.cluster.Gateways))].Name)
	}
}

// cutOffRack silences the rack of the tail's leader, for longer than a single node may be down.
func cutOffRack(s *session) (trial, error) {
	_, leader, err := s.findLeader(selectTail)
	if err != nil {
		return trial{}, err
	}
	return s.failProcesses((*faults.Injector).PauseRacks, outageTime, leader.Name)
}

// stopMajority kills a majority of one range of table, chosen so that the fewest other ranges lose
// theirs. Unless that range is the oracle, the oracle, the tail and the merchant keep theirs.
func stopMajority(table string) func(*session) (trial, error) {
	return func(s *session) (trial, error) {
		page, listErr := s.client.Admin.ListRanges(s.ctx, &kaldenv1.ListRangesRequest{PageSize: 1000})
		tail, _, tailErr := s.findLeader(selectTail)
		merchant, _, merchantErr := s.findLeader(selectMerchant)
		oracle, _, oracleErr := s.findLeader(selectOracle)
		if err := errors.Join(listErr, tailErr, merchantErr, oracleErr); err != nil {
			return trial{}, err
		}
		var chosen []string
		lostCount := len(page.Ranges) + 1
		for _, info := range page.Ranges {
			for _, names := range listSubsets(info.Replicas, len(info.Replicas)/2+1) {
				count := countLostRanges(page.Ranges, names)
				isAllowed := table == "oracle" || countLostRanges([]*kaldenv1.RangeInfo{tail, merchant, oracle}, names) == 0
				if info.Table == table && isAllowed && count < lostCount {
					chosen, lostCount = names, count
				}
			}
		}
		if chosen == nil {
			return trial{}, fmt.Errorf("every majority of table=%s is also one of the oracle, the tail or the merchant: %v", table, page.Ranges)
		}
		result, err := s.failProcesses((*faults.Injector).KillProcesses, outageTime, chosen...)
		result.metrics = Metrics{"unavailable_range_count": lostCount}
		return result, err
	}
}

func listSubsets(names []string, size int) (subsets [][]string) {
	if size == 0 {
		return [][]string{nil}
	}
	for index, name := range names {
		for _, rest := range listSubsets(names[index+1:], size-1) {
			subsets = append(subsets, append(rest, name))
		}
	}
	return subsets
}

func countLostRanges(ranges []*kaldenv1.RangeInfo, stoppedNames []string) (count int) {
	for _, info := range ranges {
		remaining := slices.DeleteFunc(slices.Clone(info.Replicas), func(name string) bool { return slices.Contains(stoppedNames, name) })
		if len(remaining) <= len(info.Replicas)/2 {
			count++
		}
	}
	return count
}
