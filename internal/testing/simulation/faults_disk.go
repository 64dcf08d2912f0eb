package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	// triggerTimeout is how long a power loss waits for the file operation that it is to interrupt.
	triggerTimeout = 500 * time.Millisecond
	// supervisorDelay is the time after which a node that stopped itself is started again.
	supervisorDelay = 200 * time.Millisecond
)

// stopNode kills n, calls changeDisk if it is not nil, and restarts n after downtime.
func (r *run) stopNode(n *Node, closesConnections bool, downtime time.Duration, changeDisk func()) {
	r.checkStoreIdentity(n)
	r.reportFailure(n.killProcess(closesConnections))
	if changeDisk != nil {
		changeDisk()
	}
	r.scheduleUndo(downtime, func() { r.startNode(n) })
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
	r.counts["damaged_replica"] += int(n.opened.Store.GetStatistics().DamagedReplicaCount)
}

func (r *run) handleNodeFailure(n *Node, cause error) {
	r.logger.Info("node stopped itself", "process", n.Name, "cause", cause)
	isRetired := errors.Is(cause, multiraft.ErrStoreRetired)
	if isRetired {
		r.counts["store_retired"]++
	}
	if !errors.Is(cause, errInjected) && (!isRetired || !slices.Contains(r.lostStores, n.Store)) {
		r.reportFailure(fmt.Errorf("%s stopped without an injected cause: %w", n.Name, cause))
	}
	if n.poweredOffFiles == nil {
		r.stopNode(n, true, supervisorDelay, nil)
	}
}

// isRunning excludes a node that is about to be killed for a power loss.
func (n *Node) isRunning() bool { return n.Process.IsAlive() && n.poweredOffFiles == nil }

func (r *run) killNode(target *Node) bool {
	if !target.isRunning() {
		return false
	}
	r.stopNode(target, true, r.drawFaultDuration(), nil)
	return true
}

// cutPower captures the disk at this instant. It can be called inside a file operation.
func (r *run) cutPower(n *Node, random *rand.Rand) {
	if !n.isRunning() {
		return
	}
	var err error
	n.poweredOffFiles, err = n.disk.cloneTorn(random, drawElement(random, 0, 0.5, 0.9, 1))
	r.reportFailure(err)
	n.Process.Silence()
	wasOpen := n.opened != nil
	r.World.After(0, func() {
		if !wasOpen {
			// The store that an interrupted start created may not have reached the disk, so its ID
			// must not be recorded.
			r.reportFailure(n.killProcess(false))
		}
		r.stopNode(n, false, r.drawFaultDuration()/2, func() { n.disk.files, n.poweredOffFiles = n.poweredOffFiles, nil })
	})
}

// interruptOperation calls action inside a later file operation of target, or after a timeout. The
// operation can be part of a restart.
func (r *run) interruptOperation(target *Node, action func(random *rand.Rand)) bool {
	d, random := target.disk, rand.New(rand.NewPCG(r.random.Uint64(), 0))
	if d.trigger != nil {
		return false
	}
	d.countdown, d.isSelected = 1+r.random.IntN(30), isMutation
	if r.drawChance(0.6) {
		d.isSelected = func(operation errorfs.Op) bool { return isMutation(operation) && !isLogAppend(operation) }
	}
	isTriggered := false
	d.trigger = func() error {
		isTriggered = true
		r.counts["interrupted_file_operation"]++
		action(random)
		return nil
	}
	r.scheduleUndo(triggerTimeout, func() {
		if !isTriggered {
			if d.trigger = nil; r.isInjecting {
				action(random)
			}
		}
	})
	return true
}

func (r *run) losePower(target *Node) bool {
	return r.interruptOperation(target, func(random *rand.Rand) { r.cutPower(target, random) })
}

func (r *run) loseAllPower(target *Node) bool {
	return r.drawChance(0.4) && r.interruptOperation(target, func(random *rand.Rand) {
		for _, n := range r.Nodes {
			r.cutPower(n, random)
		}
	})
}

// failOperation fails one write or sync.
func (r *run) failOperation(target *Node) bool {
	d, skipsLog, isTriggered := target.disk, r.drawChance(0.5), false
	if d.trigger != nil {
		return false
	}
	d.countdown = 1 + r.random.IntN(10)
	d.isSelected = func(operation errorfs.Op) bool {
		return isMutation(operation) && isRecoverable(operation) && (!skipsLog || !isLogAppend(operation))
	}
	d.trigger = func() error {
		isTriggered = true
		return errInjected
	}
	r.scheduleUndo(triggerTimeout, func() {
		if !isTriggered {
			d.trigger = nil
		}
	})
	return true
}

func (r *run) fillDisk(target *Node) bool {
	target.disk.isFull = true
	r.scheduleUndo(r.drawFaultDuration(), func() { target.disk.isFull = false })
	return true
}

// canLoseDisk keeps the run within the fault model: no range may still depend on a store that was
// lost before.
func (r *run) canLoseDisk(target *Node) bool {
	isRepaired := len(r.lostStores) == 0 || !slices.ContainsFunc(r.Nodes, func(n *Node) bool {
		return !n.isRemoved && (n.opened == nil || slices.Contains(r.lostStores, n.Store))
	})
	r.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		for _, member := range status.Descriptor.Replicas {
			isRepaired = isRepaired && !slices.Contains(r.lostStores, member.Store)
		}
	})
	return r.isInjecting && !r.hasUntrustedStore() && isRepaired && r.isLogRepaired() && r.areRowsRepaired() && target.isRunning() && target.opened != nil
}

// loseDisk is changeStoppedDisk for a change after which the store may retire.
func (r *run) loseDisk(target *Node, changeDisk func()) bool {
	return r.changeStoppedDisk(target, func() {
		r.counts["lost_disk"]++
		r.lostStores = append(r.lostStores, target.Store)
		changeDisk()
	})
}

// changeStoppedDisk often arranges the worst case: another node lags, so that the lost disk holds one of only
// two copies of recent writes, and afterwards the lagging node is the only one that target reaches.
func (r *run) changeStoppedDisk(target *Node, changeDisk func()) bool {
	if !r.canLoseDisk(target) {
		return false
	}
	lagging, lagDuration, downtime := drawElement(r.random, r.Nodes...), r.drawFaultDuration()/2, r.drawFaultDuration()/4
	if lagging == target {
		lagDuration, downtime = 0, r.drawFaultDuration()
	}
	r.addCuts(cut{endTime: r.World.Now() + lagDuration}, func(_, to *simworld.Process) bool { return lagging != target && to == lagging.Process })
	r.World.After(lagDuration, func() {
		if !r.canLoseDisk(target) {
			return
		}
		r.logger.Info("changing disk", "process", target.Name)
		r.stopNode(target, r.drawChance(0.5), downtime, changeDisk)
		r.isolatePair(target, lagging, downtime+r.World.DrawDuration(0, 2*time.Second))
	})
	return true
}

// isolatePair separates two distinct nodes from all other nodes.
func (r *run) isolatePair(first, second *Node, duration time.Duration) {
	nodes, pair := r.listProcesses()[:len(r.Nodes)], []*simworld.Process{first.Process, second.Process}
	r.addCuts(cut{endTime: r.World.Now() + duration}, func(from, to *simworld.Process) bool {
		return first != second && slices.Contains(nodes, from) && slices.Contains(nodes, to) && slices.Contains(pair, from) != slices.Contains(pair, to)
	})
}

func (r *run) eraseDisk(target *Node) bool {
	return r.loseDisk(target, func() { target.disk.files = vfs.NewCrashableMem() })
}

func (r *run) restoreDisk(target *Node) bool {
	index := slices.Index(r.Nodes, target)
	return index < len(r.oldDisks) && r.loseDisk(target, func() {
		image := r.oldDisks[index]
		target.disk.files, r.expectedStores[target] = image.files.CrashClone(vfs.CrashCloneCfg{}), image.store
	})
}

func (r *run) corruptDisk(target *Node) bool {
	return r.loseDisk(target, func() { r.reportFailure(target.disk.corruptFile(r.random)) })
}
