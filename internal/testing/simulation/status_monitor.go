package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/testing/faults"
)

const (
	statusPollInterval   = 20 * time.Millisecond
	maintenanceStepCount = 4

	// maxStatusDelay is how long placement may overlook an exposure while faults are injected: the
	// longest hold of a report in the network, plus the silence timeout of an idle node.
	maxStatusDelay = 6 * time.Second
	// On a healed network, it learns of a closed connection or a new rack within maxDisconnectDelay, and
	// of any other exposure within maxReportDelay.
	maxDisconnectDelay = 50 * time.Millisecond
	maxReportDelay     = time.Second
)

// statusMonitor compares each report of no under-replicated range with the replicas themselves.
type statusMonitor struct {
	isRunning, isMaintaining bool
	// deadlines holds, for each current exposure, the time from which placement must report it.
	deadlines map[string]time.Duration
	// lastSafeTime is the start of the last query whose answer allowed the loss of any node.
	lastSafeTime time.Duration
}

// listNewestDescriptors returns the newest descriptor that a running replica has of each range.
func (r *run) listNewestDescriptors() (descriptors []*protocol.Descriptor) {
	r.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		index := slices.IndexFunc(descriptors, func(other *protocol.Descriptor) bool { return other.ID == status.Descriptor.ID })
		if index < 0 {
			descriptors = append(descriptors, status.Descriptor)
		} else if descriptors[index].Generation < status.Descriptor.Generation {
			descriptors[index] = status.Descriptor
		}
	})
	return descriptors
}

func (r *run) findMemberNode(member protocol.Replica) *Node {
	return r.Nodes[slices.IndexFunc(r.Nodes, func(n *Node) bool { return n.Address == member.Address })]
}

// listExposures returns each reason for which the loss of a node or rack could stop a range, with the
// time that placement needs to learn of it.
func (r *run) listExposures() map[string]time.Duration {
	exposures, holders, hasLeader := map[string]time.Duration{}, map[protocol.RangeID][]*Node{}, map[protocol.RangeID]bool{}
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		id := status.Descriptor.ID
		holders[id], hasLeader[id] = append(holders[id], n), hasLeader[id] || status.IsLeader
	})
	// In a cluster of one rack, only nodes are failure domains.
	hasSeveralRacks := slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.Rack != r.Nodes[0].Rack })
	for _, descriptor := range r.listNewestDescriptors() {
		if !hasLeader[descriptor.ID] {
			exposures[fmt.Sprintf("range %d has no leader", descriptor.ID)] = maxReportDelay
		}
		for _, member := range descriptor.Replicas {
			switch n := r.findMemberNode(member); {
			case member.Role == quorum.RoleLearner:
			case n.opened == nil || n.Store != member.Store:
				exposures[fmt.Sprintf("range %d has a voter on the stopped store %d of %s", descriptor.ID, member.Store, n.Name)] = maxDisconnectDelay
			case hasSeveralRacks && !descriptor.HasQuorum(func(other protocol.Replica) bool { return r.findMemberNode(other).Rack != n.Rack }):
				exposures[fmt.Sprintf("range %d has no quorum without %s", descriptor.ID, n.Rack)] = maxDisconnectDelay
			case !slices.Contains(holders[descriptor.ID], n):
				exposures[fmt.Sprintf("range %d has no running replica on %s", descriptor.ID, n.Name)] = maxReportDelay
			}
		}
	}
	return exposures
}

func (r *run) updateExposures() {
	previous := r.monitor.deadlines
	r.monitor.deadlines = map[string]time.Duration{}
	for exposure, delay := range r.listExposures() {
		if !r.monitor.isMaintaining {
			delay = maxStatusDelay
		}
		r.monitor.deadlines[exposure] = cmp.Or(previous[exposure], r.World.Now()+delay)
	}
}

// StartStatusMonitor also enables runMaintenance.
func (t faultTarget) StartStatusMonitor() bool {
	if t.monitor.isRunning {
		return false
	}
	t.monitor.isRunning = true
	t.pollSummary()
	return true
}

func (r *run) pollSummary() {
	r.World.After(statusPollInterval, r.pollSummary)
	r.updateExposures()
	startTime := r.World.Now()
	r.runOperator(faults.CommandTimeout, func(_ *Gateway, admin placement.Client) {
		summary, err := admin.GetSummary()
		if err != nil || summary.UnderReplicatedRangeCount > summary.RackDependentRangeCount {
			return
		}
		r.monitor.lastSafeTime = startTime
		for _, exposure := range slices.Sorted(maps.Keys(r.monitor.deadlines)) {
			if summary.UnderReplicatedRangeCount == 0 && r.monitor.deadlines[exposure] < startTime {
				r.reportFailure(fmt.Errorf("placement reports no under-replicated range, but %s", exposure))
			}
		}
		r.counts["status_compared"]++
	})
}

// runMaintenance is an operator who stops the next node as soon as the status allows it, and returns it
// with its disk, with an empty one or in another rack. No other fault occurs, so the status must be prompt.
func (r *run) runMaintenance() error {
	if !r.monitor.isRunning || r.failure != nil {
		return nil
	}
	r.monitor.isMaintaining = true
	defer func() { r.monitor.isMaintaining = false }() // The next stage moves a range without placement.
	nodes := slices.DeleteFunc(slices.Clone(r.Nodes), func(n *Node) bool { return n.isRemoved })
	for range maintenanceStepCount {
		startTime := r.World.Now() + maxDisconnectDelay
		if !r.World.RunUntil(stageTimeout, func() bool { return r.monitor.lastSafeTime > startTime || r.failure != nil }) {
			return errors.Join(fmt.Errorf("maintenance: no node may stop after timeout=%s", stageTimeout), r.checkConvergence())
		}
		target := faults.DrawElement(r.random, nodes...)
		r.logger.Info("stopping node for maintenance", "process", target.Name)
		r.killNode(target, true)
		switch r.random.IntN(4) {
		case 0:
		case 1:
			target.Rack = faults.DrawElement(r.random, nodes...).Rack
		default:
			r.lostStores, target.disk.files = append(r.lostStores, target.Store), vfs.NewCrashableMem()
		}
		r.World.RunFor(r.injector.DrawFaultDuration())
		r.startNode(target)
	}
	return r.waitForRepair()
}

// countRacks returns the number of racks that have a node.
func (r *run) countRacks() int {
	racks := map[string]bool{}
	for _, n := range r.Nodes {
		if !n.isRemoved {
			racks[n.Rack] = true
		}
	}
	return len(racks)
}
