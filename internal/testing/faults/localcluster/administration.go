package localcluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/testing/faults"
)

// startCall runs call outside the loop, and then on the loop the function that it returns, unless that is nil.
func (c *Cluster) startCall(timeout time.Duration, call func(context.Context) func()) {
	ctx, cancel := context.WithTimeout(c.ctx, c.local.GetTimeout(timeout))
	go func() {
		defer cancel()
		if done := call(ctx); done != nil {
			c.loop.Post(done)
		}
	}()
}

// listRanges returns the first thousand ranges, or none after an error.
func (c *Cluster) listRanges(ctx context.Context) []*kaldenv1.RangeInfo {
	page, _ := c.client.Admin.ListRanges(ctx, &kaldenv1.ListRangesRequest{PageSize: 1000})
	return page.GetRanges()
}

// changeRange calls change with a range of node or, a third of the time, with the evidence tail.
func (c *Cluster) changeRange(node, step string, change func(context.Context, *kaldenv1.RangeSelector) (*kaldenv1.RangeInfo, error)) bool {
	draw := c.options.Random.Int()
	c.startCall(maxFaultDuration, func(ctx context.Context) func() {
		selector := &kaldenv1.RangeSelector{Table: "evidence"}
		ranges := slices.DeleteFunc(c.listRanges(ctx), func(info *kaldenv1.RangeInfo) bool { return !slices.Contains(info.Replicas, node) })
		if len(ranges) > 0 && draw%3 != 0 {
			selector = &kaldenv1.RangeSelector{RangeId: ranges[draw/3%len(ranges)].RangeId}
		}
		info, err := change(ctx, selector)
		if err != nil {
			return nil
		}
		return func() {
			c.options.OnStep(step, fmt.Sprintf("%s range %d, led by %s", info.Table, info.RangeId, info.Leader))
		}
	})
	return true
}

// SplitRange implements faults.Administration.
func (c *Cluster) SplitRange(node string) bool {
	return c.changeRange(node, "split_range", func(ctx context.Context, selector *kaldenv1.RangeSelector) (*kaldenv1.RangeInfo, error) {
		response, err := c.client.Admin.SplitRange(ctx, &kaldenv1.SplitRangeRequest{Selector: selector})
		return response.GetRight(), err
	})
}

// SetTailCount implements faults.Administration.
func (c *Cluster) SetTailCount(tailCount int) {
	c.startCall(maxFaultDuration, func(ctx context.Context) func() {
		if _, err := c.client.Admin.SetEvidenceTailCount(ctx, &kaldenv1.SetEvidenceTailCountRequest{TailCount: uint32(tailCount)}); err != nil {
			return nil
		}
		return func() { c.options.OnStep("set_tail_count", fmt.Sprintf("%d evidence tails", tailCount)) }
	})
}

// PreferRacks implements faults.Administration.
func (c *Cluster) PreferRacks(racks []string) {
	c.startCall(maxFaultDuration, func(ctx context.Context) func() {
		if _, err := c.client.Admin.PreferRacks(ctx, &kaldenv1.PreferRacksRequest{Racks: racks, Clear: len(racks) == 0}); err != nil {
			return nil
		}
		return func() { c.options.OnStep("prefer_racks", fmt.Sprint(racks)) }
	})
}

// TrustDisks implements faults.Administration.
func (c *Cluster) TrustDisks() {
	c.startCall(maxFaultDuration, func(ctx context.Context) func() {
		_, _ = c.client.Admin.TrustDisks(ctx, &kaldenv1.TrustDisksRequest{}) // Without it, the ranges wait for the dead nodes.
		return nil
	})
}

// TransferLeader implements faults.Administration. The tail moves to any of its followers.
func (c *Cluster) TransferLeader(node string) bool {
	return c.changeRange(node, "transfer_leader", func(ctx context.Context, selector *kaldenv1.RangeSelector) (*kaldenv1.RangeInfo, error) {
		request := &kaldenv1.TransferLeaderRequest{Selector: selector}
		if selector.RangeId != 0 {
			request.Node = node
		}
		return c.client.Admin.TransferLeader(ctx, request)
	})
}

// AddNode implements faults.Administration.
func (c *Cluster) AddNode() {
	added, err := c.local.AddNode()
	if c.reportFailure(err); added != nil {
		c.recordChange(added.Name)
	}
}

// RemoveNode implements faults.Administration.
func (c *Cluster) RemoveNode(node string) {
	c.StopProcesses(faults.StopKill, node)
	c.EraseData(node)
	if c.removedNodes = append(c.removedNodes, node); c.damage.latentNode == node {
		c.damage.latentNode = ""
	}
}

// IsSeed implements faults.Administration.
func (c *Cluster) IsSeed(node string) bool {
	topology, err := c.local.GetLayout().ReadTopology()
	c.reportFailure(err)
	return slices.Contains(topology.Seeds, c.local.FindProcess(node).Address)
}

// readNodes returns the status of each node by name, or none after an error.
func (c *Cluster) readNodes(ctx context.Context) map[string]placement.NodeStatus {
	listed, _ := c.client.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	nodes, states := map[string]placement.NodeStatus{}, strings.NewReplacer("drained", "draining", "decommissioned", "decommissioning")
	for _, info := range listed.GetNodes() {
		var status placement.NodeStatus
		status.State, status.LeaderCount, status.ReplicaCount = placement.NodeState(states.Replace(info.State)), int(info.LeaderCount), int(info.ReplicaCount)
		nodes[info.Name] = status
	}
	return nodes
}

// ReadNodeStatus implements faults.Administration.
func (c *Cluster) ReadNodeStatus(node string, done func(placement.NodeStatus)) {
	c.startCall(faults.CommandTimeout, func(ctx context.Context) func() {
		if status, isListed := c.readNodes(ctx)[node]; isListed {
			return func() { done(status) }
		}
		return nil
	})
}

func (c *Cluster) changeNode(node string, state placement.NodeState, onAccepted func()) {
	change := c.client.Admin.UndrainNodes
	switch state {
	case placement.StateDraining:
		change = c.client.Admin.DrainNodes
	case placement.StateDecommissioning:
		change = c.client.Admin.DecommissionNodes
	default:
	}
	c.startCall(faults.CommandTimeout, func(ctx context.Context) func() {
		if _, err := change(ctx, &kaldenv1.ChangeNodesRequest{Names: []string{node}}); err != nil {
			return nil
		}
		return onAccepted
	})
}

// SetNodeState implements faults.Administration.
func (c *Cluster) SetNodeState(node string, state placement.NodeState) {
	c.changeNode(node, state, nil)
}

// DrainNode implements faults.Administration.
func (c *Cluster) DrainNode(node string, onAccepted func()) {
	c.changeNode(node, placement.StateDraining, onAccepted)
}

// CheckQuorumWithout implements faults.Administration. It blocks the loop, so that no drain ends meanwhile.
// RangeInfo does not show the two sides of a joint configuration, so only ranges with three voters are judged.
func (c *Cluster) CheckQuorumWithout(nodes []string) error {
	ctx, cancel := context.WithTimeout(c.ctx, faults.CommandTimeout)
	defer cancel()
	statuses := c.readNodes(ctx)
	for _, info := range c.listRanges(ctx) {
		remaining := slices.DeleteFunc(slices.Clone(info.Replicas), func(node string) bool {
			return slices.Contains(nodes, node) && statuses[node].State == placement.StateDraining
		})
		if info.Leader != "" && len(info.Replicas) == 3 && len(remaining) < 2 {
			return fmt.Errorf("range %d has voters=%v", info.RangeId, info.Replicas)
		}
	}
	return nil
}
