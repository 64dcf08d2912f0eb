package simulation

import (
	"slices"
	"sync"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

type faultType struct {
	name string
	// inject reports whether the fault applied.
	inject func(r *run, target *Node) bool
}

// faultTypes is described in docs/testing.md.
var faultTypes = []faultType{
	{"partition", (*run).partitionNetwork},
	{"isolation", (*run).isolateProcess},
	{"half_open_connections", (*run).resetPeers},
	{"partial_partition", (*run).cutLinks},
	{"disconnect", (*run).closeConnection},
	{"node_pause", func(r *run, target *Node) bool { return r.pauseProcess(target.Process, r.drawFaultDuration()) }},
	{"gateway_pause", (*run).pauseGateway},
	{"gateway_stall", (*run).stallGateway},
	{"gateway_crash", (*run).crashGateway},
	{"clock_jump", (*run).jumpClock},
	{"time_source_step", (*run).stepTimeSource},
	{"hardware_clock", (*run).offsetHardwareClock},
	{"frozen_machine", (*run).freezeMachine},
	{"slow_disk", (*run).delayDisk},
	{"node_kill", (*run).killNode},
	{"power_loss", (*run).losePower},
	{"cluster_power_loss", (*run).loseAllPower},
	{"io_error", (*run).failOperation},
	{"full_disk", (*run).fillDisk},
	{"empty_disk", (*run).eraseDisk},
	{"old_disk", (*run).restoreDisk},
	{"old_copy", (*run).restoreUnwitnessedCopy},
	{"foreign_directory", (*run).startOnForeignDirectory},
	{"corrupt_disk", (*run).corruptDisk},
	{"damaged_log", (*run).damageLog},
	{"damaged_rows", (*run).damageRows},
	{"split", (*run).splitRange},
	{"leader_transfer", (*run).transferLeader},
	{"replica_move", (*run).moveReplicas},
	{"new_node", (*run).joinNode},
	{"drain", (*run).drainNode},
	{"decommission", (*run).decommissionNode},
	{"concurrent_drains", (*run).drainConcurrently},
	{"maintenance", (*run).startMonitor},
	{"backup", (*run).startBackup},
}

func (r *run) startFaults() {
	r.isInjecting, r.network.isHealed = true, false
	r.faultEndTime = r.World.Now() + r.scenario.FaultDuration
	enabled := slices.DeleteFunc(slices.Clone(faultTypes), func(fault faultType) bool { return !slices.Contains(r.scenario.Faults, fault.name) })
	var injectFault func()
	injectFault = func() {
		if !r.isInjecting || len(enabled) == 0 {
			return
		}
		if fault, target := drawElement(r.random, enabled...), r.drawNode(); fault.inject(r, target) {
			r.counts["fault_"+fault.name]++
			r.logger.Info("injected fault", "fault", fault.name, "target", target.Name)
		}
		r.World.After(r.World.DrawDuration(0, 2*r.scenario.FaultInterval), injectFault)
	}
	injectFault()
}

func (r *run) endFaults() {
	r.logger.Info("ending all faults")
	r.isInjecting, r.network.isHealed = false, true
	for _, undo := range r.undoActions {
		undo()
	}
}

// scheduleUndo calls undo once: after duration, or when all faults end.
func (r *run) scheduleUndo(duration time.Duration, undo func()) {
	undo = sync.OnceFunc(undo)
	if !r.isInjecting {
		duration = 0
	}
	r.undoActions = append(r.undoActions, undo)
	r.World.After(duration, undo)
}

// drawFaultDuration falls on both sides of the failure detector's and the resolver's timeouts.
func (r *run) drawFaultDuration() time.Duration {
	return r.World.DrawDuration(0, 3*time.Second) >> r.random.IntN(5)
}

// drawNode prefers the leaders of the oracle and of evidence ranges.
func (r *run) drawNode() *Node {
	drawn := drawElement(r.random, r.Nodes...)
	table := drawElement(r.random, 0, 0, keyspace.TableOracle, keyspace.TableEvidence)
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if status.IsLeader && keyspace.GetTable(status.Descriptor.StartKey) == table {
			drawn = n
		}
	})
	return drawn
}

func (r *run) drawGateway() *Gateway { return drawElement(r.random, r.Gateways...) }

func (r *run) listProcesses() (processes []*simworld.Process) {
	for _, n := range r.Nodes {
		processes = append(processes, n.Process)
	}
	for _, g := range r.Gateways {
		processes = append(processes, g.Process)
	}
	return processes
}

// cutNetwork is addCuts with a random cut.
func (r *run) cutNetwork(isCut func(from, to *simworld.Process) bool) bool {
	r.addCuts(cut{endTime: r.World.Now() + r.drawFaultDuration(), holdsFrames: r.drawChance(0.5)}, isCut)
	return true
}

// addCuts applies added to each direction of each link for which isCut returns true.
func (r *run) addCuts(added cut, isCut func(from, to *simworld.Process) bool) {
	added.endTime = min(added.endTime, r.faultEndTime)
	processes := r.listProcesses()
	for _, from := range processes {
		for _, to := range processes {
			if isCut(from, to) {
				r.network.cuts[link{from.GetName(), to.GetName()}] = added
			}
		}
	}
}

// partitionNetwork separates target and some gateways and nodes from the rest, perhaps in one direction.
func (r *run) partitionNetwork(target *Node) bool {
	isInside := map[*simworld.Process]bool{}
	for index, process := range r.listProcesses() {
		isInside[process] = process == target.Process || r.drawChance(0.15) || index >= len(r.Nodes) && r.drawChance(0.4)
	}
	direction := r.random.IntN(5)
	return r.cutNetwork(func(from, to *simworld.Process) bool {
		return isInside[from] && !isInside[to] && direction != 0 || !isInside[from] && isInside[to] && direction != 1
	})
}

// isolateProcess cuts off one gateway, or separates target from the nodes but not from the gateways.
func (r *run) isolateProcess(target *Node) bool {
	if isolated := r.drawGateway().Process; r.drawChance(0.3) {
		return r.cutNetwork(func(from, to *simworld.Process) bool { return from == isolated || to == isolated })
	}
	nodes := r.listProcesses()[:len(r.Nodes)]
	return r.cutNetwork(func(from, to *simworld.Process) bool {
		return from == target.Process && slices.Contains(nodes, to) || to == target.Process && slices.Contains(nodes, from)
	})
}

// resetPeers cuts target off from the nodes and some gateways, and closes only their ends of the
// connections. They replace its leaders at once, while it still serves the other gateways.
func (r *run) resetPeers(target *Node) bool {
	isReset := map[*simworld.Process]bool{}
	for index, process := range r.listProcesses() {
		if isReset[process] = process != target.Process && (index < len(r.Nodes) || r.drawChance(0.5)); isReset[process] {
			r.World.After(r.scenario.Latency, func() {
				process.Post(func() { process.Handler.HandleDisconnect(target.Address) })
			})
		}
	}
	return r.cutNetwork(func(from, to *simworld.Process) bool {
		return from == target.Process && isReset[to] || to == target.Process && isReset[from]
	})
}

func (r *run) cutLinks(*Node) bool {
	return r.cutNetwork(func(_, _ *simworld.Process) bool { return r.drawChance(0.15) })
}

func (r *run) closeConnection(target *Node) bool {
	peer := drawElement(r.random, r.listProcesses()...).GetName()
	if peer != target.Address {
		r.World.Disconnect(target.Address, peer)
	}
	return peer != target.Address
}

func (r *run) pauseProcess(process *simworld.Process, duration time.Duration) bool {
	if !r.isInjecting || !process.IsAlive() || r.pauseEndTimes[process] >= r.World.Now() {
		return false
	}
	r.pauseEndTimes[process] = min(r.World.Now()+duration, r.faultEndTime)
	process.SetPaused(true)
	r.scheduleUndo(duration, func() { process.SetPaused(false) })
	return true
}

// startTransfers starts a burst, unless the read-out has begun.
func (r *run) startTransfers() {
	for count := 1 + r.random.IntN(6); count > 0 && !r.isReadingOut; count-- {
		r.traffic.StartTransfer()
	}
}

// interruptTransfers starts a burst of transfers, and calls action at some step of their commits.
func (r *run) interruptTransfers(action func()) bool {
	r.startTransfers()
	r.World.After(r.World.DrawDuration(0, readDelayFactor*r.scenario.Latency)>>r.random.IntN(4), func() {
		if r.isInjecting {
			action()
		}
	})
	return true
}

// pauseGateway often pauses while start timestamps are in transit, so that the gateway resumes with
// attempts that are older than the sealed log.
func (r *run) pauseGateway(*Node) bool {
	pause := func() { r.pauseProcess(r.drawGateway().Process, r.World.DrawDuration(0, 4*time.Second)) }
	if r.drawChance(0.5) {
		return r.interruptTransfers(pause)
	}
	r.startTransfers()
	r.World.After(r.scenario.Latency/2, pause)
	return true
}

// stallGateway holds back what a gateway sends to target, and soon everything that it sends. Nodes
// resolve its locks while its other prewrites, which have not timed out yet, are still in transit.
func (r *run) stallGateway(target *Node) bool {
	stalled := r.drawGateway().Process
	held := cut{endTime: r.World.Now() + r.World.DrawDuration(300*time.Millisecond, 800*time.Millisecond), holdsFrames: true}
	r.addCuts(held, func(from, to *simworld.Process) bool { return from == stalled && to == target.Process })
	return r.interruptTransfers(func() {
		r.addCuts(held, func(from, _ *simworld.Process) bool { return from == stalled })
	})
}

func (r *run) crashGateway(*Node) bool {
	return r.interruptTransfers(func() {
		if g := r.drawGateway(); g.Process.IsAlive() {
			g.Process.Kill(r.drawChance(0.5))
			r.scheduleUndo(r.drawFaultDuration()/4, func() { r.startGateway(g) })
		}
	})
}

func (r *run) jumpClock(target *Node) bool {
	offset := r.World.DrawDuration(-8*time.Hour, 8*time.Hour) >> drawElement(r.random, 0, 12, 16)
	if g := r.drawGateway(); r.drawChance(0.3) {
		g.Process.ClockOffset = offset
		return true
	}
	target.Process.ClockOffset = offset
	r.scheduleUndo(r.drawFaultDuration(), func() { target.Process.ClockOffset = 0 })
	return true
}

// delayDisk delays the jobs of a node, up to hanging them until the fault ends.
func (r *run) delayDisk(target *Node) bool {
	process, drawJobDelay := target.Process, target.Process.DrawJobDelay
	endTime, divisor := min(r.World.Now()+r.drawFaultDuration(), r.faultEndTime), drawElement[time.Duration](r.random, 1, 10, 100)
	process.DrawJobDelay = func() time.Duration {
		return drawJobDelay() + max(0, endTime-r.World.Now())/divisor
	}
	return true
}
