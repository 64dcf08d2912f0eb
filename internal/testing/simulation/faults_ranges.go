package simulation

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/faults"
)

// runOperator runs body as an operator's command on a gateway. Such commands may fail or be
// abandoned halfway, which is part of the fault.
func (r *run) runOperator(timeout time.Duration, body func(g *Gateway, admin placement.Client)) {
	g := *r.drawGateway()
	g.Process.Post(func() {
		eventloop.Spawn(g.Process, func(task *eventloop.Task) {
			body(&g, placement.Client{Loop: g.Process, Task: task, Sender: g.Router, Deadline: g.Process.Now() + timeout})
		})
	})
}

// changeRange calls change with a range that target holds.
func (r *run) changeRange(target *Node, change func(g *Gateway, admin placement.Client, descriptor *protocol.Descriptor)) bool {
	var descriptors []*protocol.Descriptor
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if n == target {
			descriptors = append(descriptors, status.Descriptor)
		}
	})
	if len(descriptors) == 0 {
		return false
	}
	descriptor := faults.DrawElement(r.random, descriptors...)
	r.runOperator(r.injector.DrawFaultDuration(), func(g *Gateway, admin placement.Client) { change(g, admin, descriptor) })
	return true
}

// SplitRange splits at the median row, which can be inside an account's history, at the median of
// the load, or just ahead of the appends of a tail.
func (t faultTarget) SplitRange(node string) bool {
	action := faults.DrawElement(t.random, protocol.ActionFindSizeSplitKey, protocol.ActionFindLoadSplitKey)
	leadTime := uint64(t.World.DrawDuration(0, 100*time.Millisecond))
	return t.changeRange(t.findNode(node), func(g *Gateway, admin placement.Client, descriptor *protocol.Descriptor) {
		found, _ := admin.SendAdmin(protocol.AdminRequest{Action: action, Key: descriptor.StartKey})
		key := found.SplitKey
		if keyspace.GetTable(descriptor.StartKey) == keyspace.TableEvidence && action == protocol.ActionFindLoadSplitKey {
			timestamp, _ := eventloop.Await(admin.Task, func(done func(uint64, error)) { g.Transactions.GetTimestamp(admin.Deadline, done) })
			key = placement.GetTailSplitKey(descriptor, timestamp+leadTime)
		}
		if key != nil {
			// Writes that are proposed right after the split must be routed again when they apply.
			t.startTransfers()
			_, _ = admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: key})
		}
	})
}

// SetTailCount often scales the wait for the move of new tails down, so that several changes fit in a run.
func (t faultTarget) SetTailCount(tailCount int) {
	timing := protocol.Timing{Scale: faults.DrawElement(t.random, 0.05, 0.05, 1)}
	t.runOperator(faults.DrawElement(t.random, t.injector.DrawFaultDuration(), 4*time.Second), func(g *Gateway, admin placement.Client) {
		admin.Timing = timing
		_ = g.SetTailCount(admin, tailCount)
	})
}

func (t faultTarget) TransferLeader(node string) bool {
	location := t.findNode(node).GetLocation()
	return t.changeRange(t.findNode(node), func(_ *Gateway, admin placement.Client, descriptor *protocol.Descriptor) {
		_, _ = admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: descriptor.StartKey, Targets: []protocol.Location{location}})
	})
}

func (t faultTarget) MoveReplicas(node string) bool {
	var locations []protocol.Location
	for _, index := range t.random.Perm(len(t.Nodes)) {
		if n := t.Nodes[index]; n.opened != nil && !t.injector.IsDecommissioning(n.Name) && !slices.Contains(t.lostStores, n.Store) {
			locations = append(locations, n.GetLocation())
		}
	}
	return len(locations) > minVoterCount && t.changeRange(t.findNode(node), func(_ *Gateway, admin placement.Client, descriptor *protocol.Descriptor) {
		_ = moveRange(admin, descriptor.StartKey, locations[:minVoterCount])
	})
}
