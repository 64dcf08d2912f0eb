package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kalden/kalden/internal/testing/faults"
)

// triggerTimeout is how long a fault waits for the file operation that it is to interrupt.
const triggerTimeout = 500 * time.Millisecond

// DelayDisk delays the jobs of node, up to hanging them. The delays shrink to zero by themselves.
func (t faultTarget) DelayDisk(node string, duration time.Duration) (undo func()) {
	process := t.findProcess(node)
	drawJobDelay, endTime, divisor := process.DrawJobDelay, t.World.Now()+duration, faults.DrawElement[time.Duration](t.random, 1, 10, 100)
	process.DrawJobDelay = func() time.Duration { return drawJobDelay() + max(0, endTime-t.World.Now())/divisor }
	return func() {}
}

func (t faultTarget) DelaySyncs(node string, duration, delay time.Duration) {
	t.findNode(node).ExtraSyncTime = delay
	t.injector.ScheduleUndo(duration, func() { t.findNode(node).ExtraSyncTime = 0 })
}

func (t faultTarget) HangRowSyncs(node string, duration time.Duration) {
	t.findNode(node).RowSyncResumeTime = t.World.Now() + duration
}

func (t faultTarget) CutPower(trigger string, nodes ...string) bool {
	return t.interruptOperation(t.findNode(trigger), func(random *rand.Rand) {
		for _, node := range nodes {
			t.cutNodePower(t.findNode(node), random)
		}
	})
}

// isRunning excludes a node that is about to be killed for a power loss.
func (n *Node) isRunning() bool { return n.Process.IsAlive() && n.poweredOffFiles == nil }

// cutNodePower captures the disk at this instant. It can be called inside a file operation.
func (r *run) cutNodePower(n *Node, random *rand.Rand) {
	if !n.isRunning() {
		return
	}
	var err error
	n.poweredOffFiles, err = n.disk.cloneTorn(random, faults.DrawElement(random, 0, 0.5, 0.9, 1))
	r.reportFailure(err)
	n.Process.Silence()
	wasOpen := n.opened != nil
	r.World.After(0, func() {
		if !wasOpen {
			// The store that an interrupted start created may not have reached the disk, so its ID
			// must not be recorded.
			r.reportFailure(n.killProcess(false))
		}
		r.stopNode(n, false, r.injector.DrawFaultDuration()/2, func() {
			n.disk.files, n.poweredOffFiles = n.poweredOffFiles, nil
			r.rebootNode(n)
		})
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
	r.injector.ScheduleUndo(triggerTimeout, func() {
		if !isTriggered {
			if d.trigger = nil; r.injector.IsInjecting() {
				action(random)
			}
		}
	})
	return true
}

func (t faultTarget) FailOperation(node string) bool {
	d, skipsLog, isTriggered := t.findNode(node).disk, t.drawChance(0.5), false
	if d.trigger != nil {
		return false
	}
	d.countdown = 1 + t.random.IntN(10)
	d.isSelected = func(operation errorfs.Op) bool {
		return isMutation(operation) && isRecoverable(operation) && (!skipsLog || !isLogAppend(operation))
	}
	d.trigger = func() error {
		isTriggered = true
		return errInjected
	}
	t.injector.ScheduleUndo(triggerTimeout, func() {
		if !isTriggered {
			d.trigger = nil
		}
	})
	return true
}

func (t faultTarget) SetDiskFull(node string, isFull bool) { t.findNode(node).disk.isFull = isFull }
