package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/kv/placement"
)

const (
	maxNodeCount = 7
	// nodePollInterval is the time between two attempts of an operator's command, and their timeout.
	nodePollInterval = 300 * time.Millisecond
)

func (r *run) joinNode(*Node) bool {
	if len(r.Nodes) >= min(maxNodeCount, r.scenario.Cluster.NodeCount+2) {
		return false
	}
	r.startNode(r.addNode())
	return true
}

// requestState sets the state of target in placement, and calls done once isReached holds for its
// status. It retries through every fault, and the run fails if it never ends.
func (r *run) requestState(target *Node, state placement.NodeState, isReached func(placement.NodeStatus) bool, done func()) {
	target.requestedState = state
	isFinished := false
	var attempt func()
	attempt = func() {
		if isFinished {
			return
		}
		r.World.After(nodePollInterval, attempt)
		r.runOperator(nodePollInterval, func(_ *Gateway, admin placement.Client) {
			nodes, _ := admin.ListNodes()
			switch index := slices.IndexFunc(nodes, func(status placement.NodeStatus) bool { return status.Name == target.Name }); {
			case index < 0 || isFinished:
			case nodes[index].State != state:
				// A refusal is ignored, so that the change also meets the faults that could follow its check.
				change := placement.NodeChange{Names: []string{target.Name}, State: placement.StateActive}
				if check, err := admin.CheckNodeChange(change); err == nil {
					change.State = state
					_ = admin.CommitNodeChange(change, check)
				}
			case isReached(nodes[index]):
				isFinished, target.requestedState = true, ""
				r.World.After(0, done)
			}
		})
	}
	attempt()
}

// drainNode is one step of a rolling restart. One node is drained at a time.
func (r *run) drainNode(target *Node) bool {
	if target.isDecommissioning || slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.isDraining }) {
		return false
	}
	target.isDraining = true
	r.requestState(target, placement.StateDraining, func(status placement.NodeStatus) bool { return status.LeaderCount == 0 }, func() {
		r.counts["node_drained"]++
		if r.isInjecting {
			r.killNode(target)
		}
		r.requestState(target, placement.StateActive, func(placement.NodeStatus) bool { return true }, func() { target.isDraining = false })
	})
	return true
}

// decommissionNode stops target for good as soon as placement reports that it has no replicas. Like
// the gateway, it keeps three nodes and one seed.
func (r *run) decommissionNode(target *Node) bool {
	remaining := slices.DeleteFunc(slices.Clone(r.Nodes), func(n *Node) bool { return n.isDecommissioning || n == target })
	hasSeed := slices.ContainsFunc(remaining, func(n *Node) bool { return slices.Contains(r.seeds, n.Address) })
	if target.isDecommissioning || target.isDraining || len(remaining) < minVoterCount || !hasSeed {
		return false
	}
	target.isDecommissioning = true
	r.requestState(target, placement.StateDecommissioning, func(status placement.NodeStatus) bool { return status.ReplicaCount == 0 }, func() {
		r.logger.Info("removing decommissioned node", "process", target.Name)
		r.counts["node_decommissioned"]++
		target.isRemoved = true
		if target.isRunning() {
			r.stopNode(target, true, 0, nil)
		}
	})
	return true
}

// checkNodeStates requires that every drain and decommissioning has ended.
func (r *run) checkNodeStates() error {
	for _, n := range r.Nodes {
		if n.requestedState != "" {
			return fmt.Errorf("%s has not completed state=%s", n.Name, n.requestedState)
		}
	}
	return nil
}
