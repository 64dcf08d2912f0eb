package stallbench

import (
	"errors"
	"fmt"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/testing/faults"
)

const (
	// balancedTime without a move ends the trial of added nodes.
	balancedTime = 5 * time.Second
	addedCount   = 3
)

func splitTail(s *session) (result trial, err error) {
	result.faulted, err = s.recordWindow(faultTime, func() error {
		if _, err := s.client.Admin.SplitRange(s.ctx, &kaldenv1.SplitRangeRequest{Selector: selectTail(s)}); err != nil {
			return err
		}
		_, err := s.client.Admin.TransferLeader(s.ctx, &kaldenv1.TransferLeaderRequest{Selector: selectTail(s)})
		return err
	})
	return result, err
}

// waitForTailMove lasts until the appends go to another range on another leader.
func waitForTailMove(s *session) (result trial, err error) {
	first, _, err := s.findLeader(selectTail)
	if err != nil {
		return result, err
	}
	result.faulted, err = s.recordWindow(0, func() error {
		defer wait.Sleep(s.ctx, time.Second)
		return s.waitUntil(func() error {
			current, _, err := s.findLeader(selectTail)
			if err == nil && (current.RangeId == first.RangeId || current.Leader == first.Leader) {
				err = fmt.Errorf("the tail is range %d on %s, and was range %d on %s", current.RangeId, current.Leader, first.RangeId, first.Leader)
			}
			return err
		})
	})
	return result, err
}

// measureRepair measures from before action until every range has three healthy replicas again.
func (s *session) measureRepair(action func() error) (result trial, err error) {
	result.faulted, err = s.recordWindow(faultTime, func() error {
		startTime := time.Now()
		err := errors.Join(action(), s.waitForRepair())
		result.metrics = Metrics{metricRepair: int(time.Since(startTime).Milliseconds())}
		return err
	})
	return result, err
}

// destroyNode kills the tail's leader for good. After the repair, an empty node takes its address.
func destroyNode(s *session) (trial, error) {
	_, node, err := s.findLeader(selectTail)
	if err != nil {
		return trial{}, err
	}
	result, err := s.measureRepair(func() error {
		defer wait.Sleep(s.ctx, pollInterval)
		return s.injectFault((*faults.Injector).KillProcesses, node.Name)
	})
	if err != nil {
		return result, err
	}
	result.returned, err = s.recordWindow(outageTime, func() error {
		s.target.CallInjector(func(injector *faults.Injector) { injector.EraseDisk(node.Name) })
		return s.endFaults()
	})
	return result, err
}

// addNodes lasts until checkPlacement has succeeded for balancedTime.
func addNodes(checkPlacement func(*session) error) func(*session) (trial, error) {
	return func(s *session) (trial, error) { return s.recordAddedNodes(checkPlacement) }
}

func (s *session) recordAddedNodes(checkPlacement func(*session) error) (result trial, err error) {
	wait.Sleep(s.ctx, warmupTime)
	result.faulted, err = s.recordWindow(0, func() error {
		for range addedCount {
			if _, err := s.cluster.AddNode(); err != nil {
				return err
			}
		}
		lastMoveTime := time.Now()
		return s.waitUntil(func() error {
			if err := checkPlacement(s); err != nil {
				lastMoveTime = time.Now()
				return err
			}
			if quietTime := time.Since(lastMoveTime); quietTime < balancedTime {
				return fmt.Errorf("a range moved %s ago", quietTime)
			}
			return nil
		})
	})
	result.metrics = Metrics{"balancing_ms": result.faulted.end - result.faulted.start - int(balancedTime.Milliseconds())}
	return result, err
}

func (s *session) checkBalanced() error {
	return s.checkSettledNodes("has no replica", func(node *kaldenv1.NodeInfo) bool { return node.ReplicaCount == 0 })
}

func (s *session) checkHotSet() error {
	return s.checkSettledNodes("has no role", func(node *kaldenv1.NodeInfo) bool { return node.Role == "mixed" })
}

// checkSettledNodes fails while a range moves, a node is not listed, or hasProblem selects one.
func (s *session) checkSettledNodes(problem string, hasProblem func(*kaldenv1.NodeInfo) bool) error {
	status, statusErr := s.client.Admin.GetStatus(s.ctx, &kaldenv1.GetStatusRequest{})
	listed, listErr := s.client.Admin.ListNodes(s.ctx, &kaldenv1.ListNodesRequest{})
	if err := errors.Join(statusErr, listErr); err != nil {
		return err
	}
	if status.MovingRangeCount > 0 || len(listed.Nodes) < len(s.cluster.Nodes) {
		return fmt.Errorf("status is {%v}", status)
	}
	for _, node := range listed.Nodes {
		if hasProblem(node) {
			return fmt.Errorf("node {%v} %s", node, problem)
		}
	}
	return nil
}

// replaceDisk restarts the tail's leader with an empty disk, or with a copy that is a few seconds
// old, and requires that it is rebuilt as a new store.
func replaceDisk(isOldCopy bool) func(*session) (trial, error) {
	return func(s *session) (trial, error) {
		_, node, err := s.findLeader(selectTail)
		if err != nil {
			return trial{}, err
		}
		change := (*faults.Injector).EraseDisk
		if isOldCopy {
			s.target.CallInjector(func(injector *faults.Injector) {
				old := injector.CopyDisk(node.Name)
				change = func(injector *faults.Injector, name string) { injector.RestoreDisk(name, old, faults.CopyOfDataFiles) }
			})
			err = s.waitForRepair()
			wait.Sleep(s.ctx, faultTime)
		}
		var previous map[string]uint64
		listErr := s.waitUntil(func() (err error) {
			previous, err = devcluster.GetRepairedStores(s.ctx, s.client)
			return err
		})
		if err := errors.Join(err, listErr); err != nil {
			return trial{}, err
		}
		result, err := s.measureRepair(func() error {
			s.target.CallInjector(func(injector *faults.Injector) {
				injector.ChangeDisk(node.Name, 0, func(name string) { change(injector, name) })
			})
			return s.waitUntil(func() error {
				current, err := devcluster.GetRepairedStores(s.ctx, s.client)
				if err == nil && current[node.Name] == previous[node.Name] {
					err = fmt.Errorf("%s still has store_id=%d", node.Name, previous[node.Name])
				}
				return err
			})
		})
		return result, errors.Join(err, node.RemoveRetiredStores())
	}
}
