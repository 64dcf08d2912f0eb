package simulation

import (
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/testing/faults"
)

func (t faultTarget) AddNode() { t.startNode(t.addNode()) }

func (t faultTarget) RemoveNode(node string) {
	n := t.findNode(node)
	if n.isRemoved = true; n.isRunning() {
		t.killNode(n, true)
	}
}

func (t faultTarget) IsSeed(node string) bool {
	return slices.Contains(t.seeds, t.findNode(node).Address)
}

func (t faultTarget) ReadNodeStatus(node string, done func(placement.NodeStatus)) {
	t.runOperator(faults.CommandTimeout, func(_ *Gateway, admin placement.Client) {
		nodes, _ := admin.ListNodes()
		if index := slices.IndexFunc(nodes, func(status placement.NodeStatus) bool { return status.Name == node }); index >= 0 {
			done(nodes[index])
		}
	})
}

// changeNode counts the timeout from now, also if a paused gateway reads the command later. A drain could
// otherwise take effect after the injector has found the node active, and never be undone.
func (t faultTarget) changeNode(change func(placement.Client)) {
	deadline := t.World.Now() + faults.CommandTimeout
	t.runOperator(faults.CommandTimeout, func(_ *Gateway, admin placement.Client) {
		if timeout := deadline - t.World.Now(); timeout > 0 {
			change(admin.WithTimeout(timeout))
		}
	})
}

// TrustDisks is skipped if a copy has been restored before a paused gateway reads the command.
func (t faultTarget) TrustDisks() {
	lostCount := len(t.lostStores)
	t.runOperator(faults.CommandTimeout, func(g *Gateway, admin placement.Client) {
		if len(t.lostStores) == lostCount {
			recovery.TrustDisks(g.Core, admin.Task)
		}
	})
}

func (t faultTarget) SetNodeState(node string, state placement.NodeState) {
	t.changeNode(func(admin placement.Client) {
		change := placement.NodeChange{Names: []string{node}, State: placement.StateActive}
		if check, err := admin.CheckNodeChange(change); err == nil {
			change.State = state
			_ = admin.CommitNodeChange(change, check)
		}
	})
}

func (t faultTarget) PreferRacks(racks []string) {
	t.changeNode(func(admin placement.Client) { _ = admin.PreferRacks(racks) }) // Placement may have no leader.
}

func (t faultTarget) DrainNode(node string, onAccepted func()) {
	t.changeNode(func(admin placement.Client) {
		if check, err := admin.ChangeNodes(placement.NodeChange{Names: []string{node}, State: placement.StateDraining}); err == nil && check.Refusal == "" {
			onAccepted()
		}
	})
}

func (t faultTarget) CheckQuorumWithout(nodes []string) error {
	// MoveReplicas bypasses placement, which can then judge only the ranges that have not moved.
	isMovedExternally := slices.Contains(t.scenario.Faults, "replica_move")
	for _, descriptor := range t.listNewestDescriptors() {
		hasQuorum := descriptor.HasQuorum(func(member protocol.Replica) bool { return !slices.Contains(nodes, t.findMemberNode(member).Name) })
		if !hasQuorum && (!isMovedExternally || descriptor.Generation == 1) {
			return fmt.Errorf("range %d has members=%v", descriptor.ID, descriptor.Replicas)
		}
	}
	return nil
}
