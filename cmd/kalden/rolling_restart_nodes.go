package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/quorum"
)

// minLiveNodeCount is the number of live nodes below which none can stop, and no repair changes that.
const minLiveNodeCount = quorum.MinVoterCount

// errNodeDown reports a node that has failed during its drain.
var errNodeDown = errors.New("the node is down")

// listActiveNodes returns the active nodes by name, and the names of those that are down.
func (r *rollingRestart) listActiveNodes(ctx context.Context) (nodes map[string]*kaldenv1.NodeInfo, downNames []string, err error) {
	listed, err := r.admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	nodes = make(map[string]*kaldenv1.NodeInfo)
	for _, node := range listed.GetNodes() {
		if node.State != "active" {
			continue
		}
		if nodes[node.Name] = node; !node.IsLive {
			downNames = append(downNames, node.Name)
		}
	}
	return nodes, downNames, err
}

func (r *rollingRestart) checkNodeRedundancy(ctx context.Context) error {
	nodes, downNames, err := r.listActiveNodes(ctx)
	if r.isSelected {
		downNames = slices.DeleteFunc(downNames, func(name string) bool { return slices.Contains(r.pendingNodes, name) })
	}
	hasLivePending := slices.ContainsFunc(r.pendingNodes, func(name string) bool { return nodes[name].GetIsLive() })
	if liveCount := len(nodes) - len(downNames); err == nil && hasLivePending && liveCount < minLiveNodeCount {
		return fmt.Errorf("no node can stop while only %d are live, expected %d: start or replace the nodes %q, or add one", liveCount, minLiveNodeCount, downNames)
	}
	return err
}

// restartNodes leaves pending the nodes that are down.
func (r *rollingRestart) restartNodes(ctx context.Context) error {
	for len(r.pendingNodes) > 0 {
		node, err := r.waitForNextNode(ctx)
		if node == nil || err != nil {
			return err
		}
		switch err := r.restartNode(ctx, node); {
		case err == nil:
			r.recordRestart(&r.pendingNodes, node.Name)
		case !errors.Is(err, errNodeDown):
			return fmt.Errorf("restart %s: %w", node.Name, err)
		}
	}
	if len(r.restartedNames) == 0 {
		return nil
	}
	_, err := r.waitForNextNode(ctx) // The last node catches up.
	return err
}

// waitForNextNode repeats chooseNextNode, for as long as a repair makes progress within each waitTimeout.
func (r *rollingRestart) waitForNextNode(ctx context.Context) (node *kaldenv1.NodeInfo, err error) {
	var notice sync.Once
	for lowestCount := uint32(math.MaxUint32); ; {
		var firstCount, lastCount uint32
		err = r.waitUntil(ctx, r.waitTimeout, "full replication", func(ctx context.Context) error {
			status, err := r.admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			if !status.IsPartial {
				firstCount, lastCount = max(firstCount, status.UnderReplicatedRangeCount), status.UnderReplicatedRangeCount
			}
			node, err = r.chooseNextNode(ctx, status, &notice)
			return err
		})
		if err == nil || ctx.Err() != nil || lastCount >= min(firstCount, lowestCount) {
			return node, err
		}
		lowestCount = lastCount
	}
}

// chooseNextNode returns a pending node that can stop, or nil if all are down. While a node is down, those
// that share ranges with it come last, after their repair.
func (r *rollingRestart) chooseNextNode(ctx context.Context, status *kaldenv1.ClusterStatus, notice *sync.Once) (*kaldenv1.NodeInfo, error) {
	nodes, downNames, err := r.listActiveNodes(ctx)
	if err != nil {
		return nil, err
	}
	// A node that the operator has named restarts first if it is down, which needs no check.
	if index := slices.IndexFunc(r.pendingNodes, func(name string) bool { return slices.Contains(downNames, name) }); index >= 0 && r.isSelected {
		return nodes[r.pendingNodes[index]], nil
	}
	// Ranges that depend on a rack are accepted, because only one node stops at a time.
	isRepairing := status.LiveNodeCount < status.NodeCount
	if status.IsPartial || status.UnavailableRangeCount > 0 || !isRepairing && status.UnderReplicatedRangeCount > status.RackDependentRangeCount {
		return nil, fmt.Errorf("status has is_partial=%t unavailable_range_count=%d under_replicated_range_count=%d",
			status.IsPartial, status.UnavailableRangeCount, status.UnderReplicatedRangeCount)
	}
	var refusal error
	for _, name := range slices.Clone(r.pendingNodes) {
		if !nodes[name].GetIsLive() {
			continue
		}
		if refusal = r.checkStop(ctx, name); refusal == nil || !isRepairing {
			return nodes[name], refusal
		}
		r.pendingNodes = append(slices.DeleteFunc(r.pendingNodes, func(other string) bool { return other == name }), name)
	}
	if refusal != nil {
		notice.Do(func() {
			fmt.Fprintf(standardError, "Waiting for the repair of the ranges of %q. `kalden node decommission` starts it without waiting for replace_after.\n", downNames)
		})
	}
	return nil, refusal
}

// checkStop fails unless every range keeps its majority without the node.
func (r *rollingRestart) checkStop(ctx context.Context, name string) error {
	verdict, err := r.admin.DrainNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: []string{name}, DryRun: true})
	if err == nil && verdict.Refusal != "" {
		return errors.New(verdict.Refusal)
	}
	return err
}

func (r *rollingRestart) restartNode(ctx context.Context, node *kaldenv1.NodeInfo) (err error) {
	name := node.Name
	if node.IsLive {
		request := &kaldenv1.ChangeNodesRequest{Names: []string{name}}
		// A node that stayed drained would count as stopped, so it returns to service after a failure too.
		defer func() {
			undrainErr := r.waitUntil(context.WithoutCancel(ctx), restartCheckTimeout, "the undrain", func(ctx context.Context) error { return r.undrainNode(ctx, name) })
			if undrainErr != nil && errors.Is(err, errNodeDown) {
				err = nil // The caller would continue beside a drained node.
			}
			err = errors.Join(err, undrainErr)
		}()
		if node, err = r.drainNode(ctx, request); err != nil {
			return err
		}
	}
	if err := r.runProgram(ctx, "node", name); err != nil {
		return err
	}
	_, err = r.waitForNode(ctx, name, "a report of the new process", func(current *kaldenv1.NodeInfo) bool {
		return current.IsLive && current.StartTime != node.StartTime
	})
	return err
}

// undrainNode leaves a decommissioning in force that an operator has started during the restart.
func (r *rollingRestart) undrainNode(ctx context.Context, name string) error {
	listed, err := r.admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	if err == nil && !slices.ContainsFunc(listed.Nodes, func(node *kaldenv1.NodeInfo) bool { return node.Name == name && isLeaving(node) }) {
		_, err = r.admin.UndrainNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: []string{name}})
	}
	return err
}

func isLeaving(node *kaldenv1.NodeInfo) bool {
	return node.State == "decommissioning" || node.State == "decommissioned"
}

func (r *rollingRestart) drainNode(ctx context.Context, request *kaldenv1.ChangeNodesRequest) (*kaldenv1.NodeInfo, error) {
	err := r.waitUntil(ctx, r.waitTimeout, "the start of the drain", func(ctx context.Context) error {
		_, err := r.admin.DrainNodes(ctx, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	drained, err := r.waitForNode(ctx, request.Names[0], "the drain", func(node *kaldenv1.NodeInfo) bool { return node.State == "drained" || !node.IsLive })
	if err != nil {
		return nil, err
	}
	if !drained.IsLive {
		return nil, errNodeDown
	}
	// Another node may have failed during the drain.
	return drained, r.waitUntil(ctx, r.waitTimeout, "full replication", func(ctx context.Context) error { return r.checkStop(ctx, drained.Name) })
}

// waitForNode returns the node with name once it meets condition.
func (r *rollingRestart) waitForNode(ctx context.Context, name, description string, condition func(*kaldenv1.NodeInfo) bool) (node *kaldenv1.NodeInfo, err error) {
	err = r.waitUntil(ctx, r.waitTimeout, description, func(ctx context.Context) error {
		listed, err := r.admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
		if err != nil {
			return err
		}
		for _, node = range listed.Nodes {
			if node.Name == name && condition(node) {
				return nil
			} else if node.Name == name {
				return fmt.Errorf("node has is_live=%t state=%q leader_count=%d start_time=%d", node.IsLive, node.State, node.LeaderCount, node.StartTime)
			}
		}
		return errors.New("node is not registered")
	})
	return node, err
}
