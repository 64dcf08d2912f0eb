package faults

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/kv/placement"
)

const (
	// CommandTimeout is the timeout of a command on a node, and the time between two of its attempts.
	CommandTimeout = 300 * time.Millisecond

	minNodeCount      = 3
	maxAddedNodeCount = 2
	maxTailCount      = 4
)

func (i *Injector) splitRange(target string) bool     { return i.cluster.SplitRange(target) }
func (i *Injector) transferLeader(target string) bool { return i.cluster.TransferLeader(target) }
func (i *Injector) moveReplicas(target string) bool   { return i.internals.MoveReplicas(target) }
func (i *Injector) startStatusMonitor(string) bool    { return i.internals.StartStatusMonitor() }

func (i *Injector) changeTailCount(string) bool {
	i.cluster.SetTailCount(1 + i.options.Random.IntN(maxTailCount))
	return true
}

func (i *Injector) addNode(string) bool {
	if i.addedNodeCount == maxAddedNodeCount {
		return false
	}
	i.addedNodeCount++
	i.cluster.AddNode()
	return true
}

// requestState sets the state of node in placement, and calls done once the change is complete. It retries through every fault.
func (i *Injector) requestState(node string, state placement.NodeState, done func()) {
	i.pendingStates[node] = state
	isFinished := false
	var attempt func()
	attempt = func() {
		if isFinished {
			return
		}
		i.options.Loop.After(CommandTimeout, attempt)
		i.cluster.ReadNodeStatus(node, func(status placement.NodeStatus) {
			switch {
			case isFinished:
			case status.State != state:
				i.cluster.SetNodeState(node, state)
			case state == placement.StateDraining && status.LeaderCount > 0, state == placement.StateDecommissioning && status.ReplicaCount > 0:
			default:
				isFinished = true
				delete(i.pendingStates, node)
				i.options.Loop.After(0, done)
			}
		})
	}
	attempt()
}

// CheckNodeStates requires that every drain and decommissioning has ended.
func (i *Injector) CheckNodeStates() error {
	if len(i.pendingStates) > 0 {
		return fmt.Errorf("nodes have not completed states=%v", i.pendingStates)
	}
	return nil
}

func (i *Injector) hasDrainingNode() bool {
	return slices.Contains(slices.Collect(maps.Values(i.nodeStates)), placement.StateDraining)
}

// IsDecommissioning reports whether DecommissionNode has accepted node.
func (i *Injector) IsDecommissioning(node string) bool {
	return i.nodeStates[node] == placement.StateDecommissioning
}

func (i *Injector) undrainNode(node string) {
	i.requestState(node, placement.StateActive, func() { delete(i.nodeStates, node) })
}

// drainNode is one step of a rolling restart. One node is drained at a time.
func (i *Injector) drainNode(target string) bool {
	if i.IsDecommissioning(target) || i.hasDrainingNode() {
		return false
	}
	i.nodeStates[target] = placement.StateDraining
	i.requestState(target, placement.StateDraining, func() {
		if i.recordStep("complete_drain", "%s", target); i.isInjecting {
			i.killNode(target)
		}
		i.undrainNode(target)
	})
	return true
}

// drainConcurrently starts the drains of several nodes at one instant, as separate commands. Every range
// must keep a quorum without the nodes whose drains are accepted.
func (i *Injector) drainConcurrently(string) bool {
	if i.hasDrainingNode() {
		return false
	}
	var acceptedNodes []string
	endTime := i.options.Loop.Now() + CommandTimeout
	for _, node := range filterNames(i.cluster.ListNodes(), func(node string) bool { return !i.IsDecommissioning(node) && i.drawChance(0.7) }) {
		i.nodeStates[node] = placement.StateDraining
		i.cluster.DrainNode(node, func() {
			if i.options.Loop.Now() < endTime {
				i.recordStep("accept_drain", "%s", node)
				acceptedNodes = append(acceptedNodes, node)
				if err := i.cluster.CheckQuorumWithout(acceptedNodes); err != nil {
					i.reportFailure(fmt.Errorf("the drains of %v were all accepted, but %w", acceptedNodes, err))
				}
			}
		})
		i.options.Loop.After(CommandTimeout, func() { i.undrainNode(node) })
	}
	return true
}

// DecommissionNode removes target as soon as placement reports that it has no replicas. Like the
// gateway, it keeps three nodes and one seed.
func (i *Injector) DecommissionNode(target string) bool {
	remaining := filterNames(i.cluster.ListNodes(), func(node string) bool { return node != target && !i.IsDecommissioning(node) })
	if i.nodeStates[target] != "" || len(remaining) < minNodeCount || !slices.ContainsFunc(remaining, i.cluster.IsSeed) {
		return false
	}
	i.nodeStates[target] = placement.StateDecommissioning
	i.requestState(target, placement.StateDecommissioning, func() {
		i.recordStep("remove_node", "%s", target)
		delete(i.pauseIDs, target)
		i.cluster.RemoveNode(target)
	})
	return true
}
