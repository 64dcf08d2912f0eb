package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const stallTimeout = 1500 * time.Millisecond

// faultTarget implements faults.Cluster and all its capabilities.
type faultTarget struct{ *run }

func (r *run) newInjector() *faults.Injector {
	newRecorder := func(kind string) func(name, description string) {
		return func(name, description string) {
			r.counts[kind+"_"+name]++
			r.logger.Info("injected "+kind, kind, name, "target", description)
		}
	}
	return faults.NewInjector(faultTarget{r}, faults.Options{
		Loop: r.World, Random: r.random, MaxDuration: 3 * time.Second, Latency: r.scenario.Latency, StartTransfers: r.startTransfers,
		OnFault: newRecorder("fault"), OnStep: newRecorder("step"), OnFailure: r.reportFailure,
	})
}

// runFaults runs the load and the scenario's faults.
func (r *run) runFaults() {
	r.network.isHealed = false
	r.injector.BeginFaults(r.scenario.FaultDuration)
	r.injector.StartSchedule(r.scenario.Faults, r.scenario.FaultInterval)
	r.runLoad(r.scenario.FaultDuration, callInterval)
	r.logger.Info("ending all faults")
	r.network.isHealed = true
	r.injector.EndFaults()
}

// startTransfers starts a burst, unless the read-out has begun.
func (r *run) startTransfers() {
	for count := 1 + r.random.IntN(6); count > 0 && !r.isReadingOut; count-- {
		r.traffic.StartTransfer()
	}
}

// drawGateway, from the start of a degradation on, prefers a ready gateway as the Go client does.
func (r *run) drawGateway() *Gateway {
	if r.isDegraded {
		if ready := r.selectReadyGateway(); ready != nil {
			return ready
		}
	}
	return faults.DrawElement(r.random, r.Gateways...)
}

func (c *Cluster) findNode(name string) *Node {
	if index := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == name }); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

func (c *Cluster) findGateway(name string) *Gateway {
	return c.Gateways[slices.IndexFunc(c.Gateways, func(g *Gateway) bool { return g.name == name })]
}

func (c *Cluster) findProcess(name string) *simworld.Process {
	if n := c.findNode(name); n != nil {
		return n.Process
	}
	return c.findGateway(name).Process
}

func (t faultTarget) ListNodes() (names []string) {
	for _, n := range t.Nodes {
		if !n.isRemoved {
			names = append(names, n.Name)
		}
	}
	return names
}

func (t faultTarget) ListGateways() (names []string) {
	for _, g := range t.Gateways {
		names = append(names, g.name)
	}
	return names
}

func (t faultTarget) GetRack(process string) string {
	for _, g := range t.Gateways {
		if g.name == process {
			return g.Rack
		}
	}
	return t.findNode(process).Rack
}

func (t faultTarget) FindLeader(table keyspace.Table) (leader string) {
	t.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if status.IsLeader && keyspace.GetTable(status.Descriptor.StartKey) == table {
			leader = n.Name
		}
	})
	return leader
}

func (t faultTarget) IsRunning(process string) bool {
	if n := t.findNode(process); n != nil {
		return n.isRunning()
	}
	return t.findProcess(process).IsAlive()
}

func (t faultTarget) StopProcesses(mode faults.StopMode, processes ...string) {
	for _, process := range processes {
		if n := t.findNode(process); n != nil {
			t.killNode(n, mode != faults.StopSilently)
		} else {
			t.findProcess(process).Kill(mode != faults.StopSilently)
		}
	}
}

func (t faultTarget) StartProcesses(processes ...string) {
	for _, process := range processes {
		if n := t.findNode(process); n != nil {
			t.startNode(n)
		} else {
			t.startGateway(t.findGateway(process))
		}
	}
}

func (t faultTarget) SetPaused(name string, isPaused bool) {
	process := t.findProcess(name)
	if t.pauseEndTimes[process] = t.World.Now(); isPaused {
		t.pauseEndTimes[process] = math.MaxInt64
	}
	process.SetPaused(isPaused)
}

func (t faultTarget) DuplicateRequests(gateway string, duration time.Duration) {
	t.network.duplicationEndTimes[t.findProcess(gateway).GetName()] = t.World.Now() + duration
}

func (t faultTarget) CutLinks(duration time.Duration, holdsFrames bool, isCut func(from, to string) bool) {
	t.replaceCuts(cut{endTime: t.World.Now() + duration, holdsFrames: holdsFrames}, isCut)
}

func (t faultTarget) ImpairLinks(duration time.Duration, impairment faults.Impairment, isImpaired func(from, to string) bool) {
	t.replaceCuts(cut{endTime: t.World.Now() + duration, Impairment: impairment}, isImpaired)
}

// StallConnections also stands in for the transport, which closes a connection after stallTimeout.
func (t faultTarget) StallConnections(duration time.Duration, isStalled func(from, to string) bool) {
	t.CutLinks(min(duration, stallTimeout), false, func(from, to string) bool {
		if isStalled(from, to) && from < to {
			t.World.After(min(duration, stallTimeout), func() { t.CloseConnection(from, to) })
		}
		return isStalled(from, to)
	})
}

func (t faultTarget) replaceCuts(replacement cut, isCut func(from, to string) bool) {
	processes := slices.Concat(t.ListNodes(), t.ListGateways())
	for _, from := range processes {
		for _, to := range processes {
			if isCut(from, to) {
				t.network.cuts[link{t.findProcess(from).GetName(), t.findProcess(to).GetName()}] = replacement
			}
		}
	}
}

func (t faultTarget) CloseConnection(process, peer string) {
	t.World.Disconnect(t.findProcess(process).GetName(), t.findProcess(peer).GetName())
}

func (t faultTarget) ResetConnection(name, peer string) {
	process := t.findProcess(name)
	process.Post(func() { process.Handler.HandleDisconnect(t.findProcess(peer).GetName()) })
}

func (t faultTarget) SetClockOffset(process string, offset time.Duration) bool {
	t.findProcess(process).ClockOffset = offset
	return true
}

func (t faultTarget) StepTimeSource(node string, step time.Duration) (undo func()) {
	if opened := t.findNode(node).opened; opened == nil || !opened.Clock.IsSet() {
		return nil
	}
	process := t.findProcess(node)
	process.ClockStep = step
	return func() { process.ClockStep = 0 }
}

func (t faultTarget) LoseUptime(node string, duration time.Duration) {
	t.findProcess(node).LostUptime += duration
}
