package rollingrestart

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/quorum"
)

// minLiveNodeCount is the number of live nodes below which none can stop, and no repair changes that.
const minLiveNodeCount = quorum.MinVoterCount

type nodeRestarter struct {
	*run
	pendingNames []string
}

// listNodeNames returns the active nodes, and fails if an operator has drained one.
func (r *nodeRestarter) listNodeNames(ctx context.Context) (names []string, _ error) {
	listed, err := r.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	for _, node := range listed.GetNodes() {
		switch node.State {
		case "active":
			names = append(names, node.Name)
		case "draining", "drained":
			return nil, fmt.Errorf("node %s has state=%q: finish that first, or run `kalden node undrain %[1]s`", node.Name, node.State)
		}
	}
	return names, err
}

// listActiveNodes returns the active nodes by name, and the names of those that are down.
func (r *nodeRestarter) listActiveNodes(ctx context.Context) (nodes map[string]*kaldenv1.NodeInfo, downNames []string, err error) {
	listed, err := r.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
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

func (r *nodeRestarter) checkRedundancy(ctx context.Context) error {
	nodes, downNames, err := r.listActiveNodes(ctx)
	if r.hasSelection() {
		downNames = slices.DeleteFunc(downNames, func(name string) bool { return slices.Contains(r.pendingNames, name) })
	}
	hasLivePending := slices.ContainsFunc(r.pendingNames, func(name string) bool { return nodes[name].GetIsLive() })
	if liveCount := len(nodes) - len(downNames); err == nil && hasLivePending && liveCount < minLiveNodeCount {
		return fmt.Errorf("no node can stop while only %d are live, expected %d: start or replace the nodes %q, or add one", liveCount, minLiveNodeCount, downNames)
	}
	return err
}

// restartNodes leaves pending the nodes that are down.
func (r *nodeRestarter) restartNodes(ctx context.Context) error {
	for len(r.pendingNames) > 0 {
		nodes, err := r.waitForNextBatch(ctx)
		if len(nodes) == 0 || err != nil {
			return err
		}
		restartedNames, err := r.restartBatch(ctx, nodes)
		for _, name := range restartedNames {
			r.recordRestart(&r.pendingNames, name)
		}
		if err != nil {
			return err
		}
	}
	if len(r.restartedNames) == 0 {
		return nil
	}
	_, err := r.waitForNextBatch(ctx) // The last batch catches up.
	return err
}

// waitForNextBatch repeats chooseNextBatch, for as long as a repair makes progress within each WaitTimeout.
func (r *nodeRestarter) waitForNextBatch(ctx context.Context) (nodes []*kaldenv1.NodeInfo, err error) {
	var notice sync.Once
	for lowestCount := uint32(math.MaxUint32); ; {
		var firstCount, lastCount uint32
		err = r.waitUntil(ctx, r.WaitTimeout, "full replication", func(ctx context.Context) error {
			status, err := r.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			if !status.IsPartial {
				firstCount, lastCount = max(firstCount, status.UnderReplicatedRangeCount), status.UnderReplicatedRangeCount
			}
			nodes, err = r.chooseNextBatch(ctx, status, &notice)
			return err
		})
		if err == nil || ctx.Err() != nil || lastCount >= min(firstCount, lowestCount) {
			return nodes, err
		}
		lowestCount = lastCount
	}
}

// chooseNextBatch returns pending nodes that can stop together, or nil if all are down. While a node is down, those
// that share ranges with it come last, after their repair.
func (r *nodeRestarter) chooseNextBatch(ctx context.Context, status *kaldenv1.ClusterStatus, notice *sync.Once) ([]*kaldenv1.NodeInfo, error) {
	nodes, downNames, err := r.listActiveNodes(ctx)
	if err != nil {
		return nil, err
	}
	// A node that the operator has named restarts first if it is down, which needs no check.
	if index := slices.IndexFunc(r.pendingNames, func(name string) bool { return slices.Contains(downNames, name) }); index >= 0 && r.hasSelection() {
		return []*kaldenv1.NodeInfo{nodes[r.pendingNames[index]]}, nil
	}
	// Ranges that depend on a rack are accepted, because only one of their voters stops at a time.
	isRepairing := status.LiveNodeCount < status.NodeCount
	if status.IsPartial || status.UnavailableRangeCount > 0 || !isRepairing && status.UnderReplicatedRangeCount > status.RackDependentRangeCount {
		return nil, fmt.Errorf("status has is_partial=%t unavailable_range_count=%d under_replicated_range_count=%d",
			status.IsPartial, status.UnavailableRangeCount, status.UnderReplicatedRangeCount)
	}
	var refusal error
	for _, name := range slices.Clone(r.pendingNames) {
		if !nodes[name].GetIsLive() {
			continue
		}
		if refusal = r.checkStop(ctx, name); refusal == nil {
			refusal = r.checkDisjointRanges(ctx, status, name)
		}
		if refusal == nil {
			return r.extendBatch(ctx, nodes[name], nodes, status)
		}
		if !isRepairing {
			return nil, refusal
		}
		r.pendingNames = append(slices.DeleteFunc(r.pendingNames, func(other string) bool { return other == name }), name)
	}
	if refusal != nil {
		notice.Do(func() {
			fmt.Fprintf(r.Progress, "Waiting for the repair of the ranges of %q. `kalden node decommission` starts it without waiting for replace_after.\n", downNames)
		})
	}
	return nil, refusal
}

// checkDisjointRanges fails if the node shares a range with one that is down. checkStop asks only for a remaining
// majority, which five or six voters keep without two.
func (r *nodeRestarter) checkDisjointRanges(ctx context.Context, status *kaldenv1.ClusterStatus, name string) error {
	if status.LiveNodeCount >= status.NodeCount {
		return nil
	}
	listed, err := r.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	if err != nil {
		return err
	}
	downNames := listNames(slices.DeleteFunc(listed.Nodes, (*kaldenv1.NodeInfo).GetIsLive))
	verdict, err := r.Admin.DrainNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: append(downNames, name), DryRun: true})
	if err == nil && !verdict.HasDisjointRanges {
		return fmt.Errorf("a range would lack two voters without node %s and the nodes %q, which are down", name, downNames)
	}
	return err
}

// extendBatch returns first and further pending nodes of its rack. No range has two voters among them,
// so each range tolerates as many failures as during the restart of a single node.
func (r *nodeRestarter) extendBatch(ctx context.Context, first *kaldenv1.NodeInfo, activeNodes map[string]*kaldenv1.NodeInfo, status *kaldenv1.ClusterStatus) ([]*kaldenv1.NodeInfo, error) {
	batch, maxSize := []*kaldenv1.NodeInfo{first}, cmp.Or(r.BatchSize, (len(activeNodes)+9)/10)
	for _, name := range r.pendingNames {
		node := activeNodes[name]
		if len(batch) == maxSize || node == first || !node.GetIsLive() || node.Rack != first.Rack {
			continue
		}
		verdict, err := r.Admin.DrainNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: append(listNames(batch), name), DryRun: true})
		if err != nil {
			return nil, err
		}
		if verdict.Refusal == "" && verdict.HasDisjointRanges && r.checkDisjointRanges(ctx, status, name) == nil {
			batch = append(batch, node)
		}
	}
	return batch, nil
}
