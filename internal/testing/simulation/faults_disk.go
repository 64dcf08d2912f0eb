package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/testing/faults"
)

// supervisorDelay is the time after which a node that stopped itself is started again.
const supervisorDelay = 200 * time.Millisecond

func (r *run) killNode(n *Node, closesConnections bool) {
	r.checkStoreIdentity(n)
	r.reportFailure(n.killProcess(closesConnections))
}

// stopNode kills n, calls changeDisk if it is not nil, and restarts n after downtime.
func (r *run) stopNode(n *Node, closesConnections bool, downtime time.Duration, changeDisk func()) {
	r.killNode(n, closesConnections)
	if changeDisk != nil {
		changeDisk()
	}
	r.injector.ScheduleUndo(downtime, func() { r.startNode(n) })
}

// checkStoreIdentity fails the run if a node has discarded a store whose disk was intact.
func (r *run) checkStoreIdentity(n *Node) {
	if n.opened == nil {
		return
	}
	if expected := r.expectedStores[n]; expected != 0 && expected != n.Store && !slices.Contains(r.lostStores, expected) {
		r.reportFailure(fmt.Errorf("%s replaced its intact store=%d by store=%d", n.Name, expected, n.Store))
	}
	r.expectedStores[n] = n.Store
	r.checkInvariants(n)
	r.countKeyIndexEvents(n)
	r.counts["damaged_replica"] += int(n.opened.Store.GetStatistics().DamagedReplicaCount)
}

// checkInvariants fails the run if a replica has stopped on a violation.
func (r *run) checkInvariants(n *Node) {
	if stopped := n.opened.Store.ListStoppedRanges(); len(stopped) > 0 {
		r.reportFailure(fmt.Errorf("%s violated an invariant in range_ids=%v; run the seed with -log", n.Name, stopped))
	}
}

func (r *run) handleNodeFailure(n *Node, cause error) {
	r.logger.Info("node stopped itself", "process", n.Name, "cause", cause)
	isRetired := errors.Is(cause, multiraft.ErrStoreRetired)
	if isRetired {
		r.counts["store_retired"]++
	}
	if !errors.Is(cause, errInjected) && !errors.Is(cause, multiraft.ErrDirectoryAdopted) && (!isRetired || !slices.Contains(r.lostStores, n.Store)) {
		r.reportFailure(fmt.Errorf("%s stopped without an injected cause: %w", n.Name, cause))
	}
	if n.poweredOffFiles == nil {
		r.stopNode(n, true, supervisorDelay, nil)
	}
}

// CanLoseDisk requires that no range still depends on a store that was lost or damaged before.
func (t faultTarget) CanLoseDisk(node string) bool {
	return !t.hasUntrustedStore() && t.areLostStoresReplaced() && t.isLogRepaired() && t.areRowsRepaired() && t.findNode(node).opened != nil
}

// CanLoseRack counts the learners too, and the descriptors of all replicas. MoveReplicas could put any number of voters into one rack.
func (t faultTarget) CanLoseRack(nodes []string) bool {
	canLose := len(nodes) == 1 || !slices.Contains(t.scenario.Faults, "replica_move")
	t.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		inRack := slices.DeleteFunc(slices.Clone(status.Descriptor.Replicas), func(member protocol.Replica) bool {
			return !slices.Contains(nodes, t.findMemberNode(member).Name)
		})
		canLose = canLose && !status.Descriptor.IsJoint() && quorum.MinRackCount*len(inRack) <= countVoters(status.Descriptor)
	})
	return canLose
}

// CanReboot is always true, because rebootNode acts as the operator.
func (faultTarget) CanReboot() bool { return true }

func (t faultTarget) EraseMemory(nodes ...string) {
	for _, node := range nodes {
		t.rebootNode(t.findNode(node))
	}
}

// areLostStoresReplaced is false if some range lists a lost store, or may do so on a node that is down.
func (r *run) areLostStoresReplaced() bool {
	isReplaced := len(r.lostStores) == 0 || !slices.ContainsFunc(r.Nodes, func(n *Node) bool {
		return !n.isRemoved && (n.opened == nil || slices.Contains(r.lostStores, n.Store))
	})
	r.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		for _, member := range status.Descriptor.Replicas {
			isReplaced = isReplaced && !slices.Contains(r.lostStores, member.Store)
		}
	})
	return isReplaced
}

// hasUntrustedStore reports whether some store needs all its peers after a restart, so that the loss
// of another would need an operator.
func (r *run) hasUntrustedStore() bool {
	return slices.ContainsFunc(r.Nodes, func(n *Node) bool {
		if n.opened == nil {
			return n.wasUntrusted && !n.isRemoved
		}
		return !n.opened.Store.IsTrusted()
	})
}

// isLogRepaired reports whether the replicas have regained all that the latest faults.DamageLog destroyed.
func (r *run) isLogRepaired() bool {
	n := r.damagedLogNode
	return n == nil || n.isRemoved || n.opened != nil && n.opened.Store.CountReplicasBelowFloor() == 0
}

// rowDamage is the latest bit that faults.DamageRows has flipped.
type rowDamage struct {
	node *Node
	path string
}

// areRowsRepaired is false while the latest faults.DamageRows may be undetected or not yet repaired.
func (r *run) areRowsRepaired() bool {
	n := r.rowDamage.node
	if n == nil || n.opened == nil {
		return n == nil || n.isRemoved
	}
	_, statErr := n.disk.files.Stat(r.rowDamage.path)
	statistics := n.opened.Store.GetStatistics()
	isFound := statErr != nil || statistics.DamagedReplicaCount > 0
	return isFound && statistics.RebuildingReplicaCount+n.opened.Store.CountReplicasBelowFloor() == 0
}

func (t faultTarget) RecordDamage(node string, damage faults.Damage, path string) {
	switch n := t.findNode(node); damage {
	case faults.DamageStore, faults.DamageFile:
		t.lostStores = append(t.lostStores, n.Store)
	case faults.DamageLog:
		t.damagedLogNode = n
	case faults.DamageRows:
		t.rowDamage = rowDamage{n, path}
	}
}

func (t faultTarget) GetDisk(node string) faults.Disk {
	return faults.Disk{FS: t.findNode(node).disk.files, DataDirectory: dataDirectory, AnchorFile: anchorFile}
}

func (t faultTarget) EraseData(node string) { t.findNode(node).disk.files = vfs.NewCrashableMem() }

func (t faultTarget) CopyData(node string) faults.Image {
	n := t.findNode(node)
	files, store, inode := n.disk.cloneSynced(), n.Store, n.inode
	return faults.Image{Discard: func() {}, Restore: func(keepsFileIDs bool) {
		n.disk.files, n.inode, t.expectedStores[n] = files.CrashClone(vfs.CrashCloneCfg{}), inode, store
		if !keepsFileIDs {
			n.inode = t.World.GetEventCount()
		}
	}}
}

func (t faultTarget) HasLeaderBelowFloor(node string) (hasLeader bool) {
	t.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		hasLeader = hasLeader || n.Name == node && status.Leader != 0 && n.opened.Store.IsBelowFloor(status.Descriptor.ID)
	})
	return hasLeader
}
