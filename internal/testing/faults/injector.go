// Package faults holds every fault, and the schedule that combines them. The simulation implements its
// Cluster with simulated processes, and package localcluster with real ones.
package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
)

// Loop runs the injector's callbacks one at a time, in simulated or real time.
type Loop interface {
	Now() time.Duration
	After(delay time.Duration, callback func())
}

// Options configures an Injector.
type Options struct {
	Loop   Loop
	Random *rand.Rand
	// MaxDuration bounds the duration of most faults. The majority are far shorter.
	MaxDuration time.Duration
	// Latency is that of the network. It aims faults at the steps of a commit.
	Latency time.Duration
	// StartTransfers starts a burst of transfers for a fault to interrupt.
	StartTransfers func()
	// OnFault is called for each fault that applied, and OnStep for each action that is part of one.
	OnFault, OnStep func(name, description string)
	// OnFailure is called if a fault cannot be injected, or the cluster breaks a promise.
	OnFailure func(error)
}

// Injector injects faults into one cluster. Its methods must be called on Options.Loop.
type Injector struct {
	Backup Backup

	options Options
	cluster Cluster
	// Each of these is nil unless cluster has the capability.
	links        Links
	clockOffsets ClockOffsets
	syncs        Syncs
	network      Network
	clocks       Clocks
	slowDisks    SlowDisks
	devices      Devices
	internals    Internals

	isInjecting bool
	endTime     time.Duration
	// meanInterval is that of the latest schedule.
	meanInterval time.Duration
	// undoActions end the faults that are still active.
	undoActions []func()
	// pauseIDs identifies the current pause of each process, so that no fault ends that of another.
	pauseIDs   map[string]int
	pauseCount int
	// observedCopies holds the copies of SaveDisks by node.
	observedCopies map[string]DiskCopy
	// nodeStates holds the nodes that a drain or decommissioning has claimed, and pendingStates those whose
	// change is not complete.
	nodeStates, pendingStates map[string]placement.NodeState
	addedNodeCount            int
	wrongClockNodes           []string
}

// NewInjector returns an injector that has not begun to inject.
func NewInjector(cluster Cluster, options Options) *Injector {
	i := &Injector{
		options: options, cluster: cluster, pauseIDs: map[string]int{}, observedCopies: map[string]DiskCopy{},
		nodeStates: map[string]placement.NodeState{}, pendingStates: map[string]placement.NodeState{},
	}
	i.links, _ = cluster.(Links)
	i.clockOffsets, _ = cluster.(ClockOffsets)
	i.syncs, _ = cluster.(Syncs)
	i.network, _ = cluster.(Network)
	i.clocks, _ = cluster.(Clocks)
	i.slowDisks, _ = cluster.(SlowDisks)
	i.devices, _ = cluster.(Devices)
	i.internals, _ = cluster.(Internals)
	return i
}

// BeginFaults starts a period of faults. The caller calls EndFaults after duration at the latest.
func (i *Injector) BeginFaults(duration time.Duration) {
	i.isInjecting, i.endTime = true, i.options.Loop.Now()+duration
}

// IsInjecting is true between BeginFaults and EndFaults.
func (i *Injector) IsInjecting() bool { return i.isInjecting }

// StartSchedule starts one of the named faults every meanInterval on average, until EndFaults. It does
// not wait for a fault to end, and several schedules may run, so faults overlap. Each round has every fault
// once, in random order, so a short run has every kind. The names must pass CheckNames.
func (i *Injector) StartSchedule(names []string, meanInterval time.Duration) {
	enabled := slices.DeleteFunc(slices.Concat(groups...), func(listed fault) bool { return !slices.Contains(names, listed.name) })
	i.meanInterval = meanInterval
	var order []int
	var injectNext func()
	injectNext = func() {
		if !i.isInjecting || len(enabled) == 0 {
			return
		}
		if len(order) == 0 {
			order = i.options.Random.Perm(len(enabled))
		}
		next := enabled[order[0]]
		if target := next.drawTarget(i); target != "" && next.inject(i, target) {
			i.options.OnFault(next.name, target)
		}
		order = order[1:]
		i.options.Loop.After(i.drawDuration(0, 2*meanInterval), injectNext)
	}
	i.options.Loop.After(i.drawDuration(0, meanInterval), injectNext)
}

// EndFaults stops the schedules, and undoes the faults that are still active.
func (i *Injector) EndFaults() {
	i.isInjecting = false
	for _, undo := range i.undoActions {
		undo()
	}
	i.undoActions = nil
}

// ScheduleUndo calls undo once: after duration, or at EndFaults.
func (i *Injector) ScheduleUndo(duration time.Duration, undo func()) {
	undo = sync.OnceFunc(undo)
	if !i.isInjecting {
		duration = 0
	}
	i.undoActions = append(i.undoActions, undo)
	i.options.Loop.After(duration, undo)
}

// scheduleStep calls step after delay, unless the faults have ended by then.
func (i *Injector) scheduleStep(delay time.Duration, step func()) {
	i.options.Loop.After(delay, func() {
		if i.isInjecting {
			step()
		}
	})
}

// recordStep reports a step after the fault to which it belongs.
func (i *Injector) recordStep(name, format string, arguments ...any) {
	i.options.Loop.After(0, func() { i.options.OnStep(name, fmt.Sprintf(format, arguments...)) })
}

func (i *Injector) reportFailure(err error) {
	if err != nil {
		i.options.OnFailure(err)
	}
}

func (i *Injector) getRemainingTime() time.Duration { return i.endTime - i.options.Loop.Now() }

// DrawElement returns a random one of elements.
func DrawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (i *Injector) drawChance(probability float64) bool {
	return i.options.Random.Float64() < probability
}

func (i *Injector) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(i.options.Random.Int64N(int64(maximum-minimum)+1))
}

// DrawFaultDuration falls on both sides of the failure detector's and the resolver's timeouts.
func (i *Injector) DrawFaultDuration() time.Duration {
	return i.drawDuration(0, i.options.MaxDuration) >> i.options.Random.IntN(5)
}

// DrawNode prefers the leaders of the oracle, the evidence tail and placement.
func (i *Injector) DrawNode() string {
	table := DrawElement(i.options.Random, keyspace.TableOracle, keyspace.TableOracle, keyspace.TableEvidence, keyspace.TableEvidence, keyspace.TablePlacement)
	if leader := i.cluster.FindLeader(table); leader != "" && i.drawChance(0.6) {
		return leader
	}
	return i.drawAnyNode()
}

func (i *Injector) drawAnyNode() string {
	return DrawElement(i.options.Random, i.cluster.ListNodes()...)
}

func (i *Injector) drawGateway() string {
	return DrawElement(i.options.Random, i.cluster.ListGateways()...)
}

func (i *Injector) drawProcess() string {
	if i.drawChance(0.3) {
		return i.drawGateway()
	}
	return i.DrawNode()
}

func selectCluster(*Injector) string { return "cluster" }

func (i *Injector) isNode(process string) bool {
	return slices.Contains(i.cluster.ListNodes(), process)
}

func (i *Injector) listProcesses() []string {
	return slices.Concat(i.cluster.ListNodes(), i.cluster.ListGateways())
}

func filterNames(names []string, isKept func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isKept(name) })
}
