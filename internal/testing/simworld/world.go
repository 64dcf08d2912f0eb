// Package simworld runs event loops on a simulated clock and network. Everything happens on the
// caller's goroutine, in an order that depends only on the seed.
package simworld

import (
	"container/heap"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/transport"
)

// epoch is the wall time at which every world starts.
var epoch = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// World holds the clock, the network and the processes of one simulation.
type World struct {
	// Route controls the delivery of each frame: it is delivered once after each returned delay, so no
	// delay drops it and two duplicate it. The default delivers once, after 100 to 300 µs.
	Route func(from, to string, frame []byte) []time.Duration
	// PreserveOrder keeps the frames from one process to another in order, as TCP does. It is
	// true by default.
	PreserveOrder bool
	// Transmit, if set, replaces Route and PreserveOrder. It calls deliver when the frame arrives.
	Transmit func(from, to string, frame []byte, deliver func())
	// CountTraffic, if set, backs Process.CountTraffic.
	CountTraffic func(from, to string) transport.TrafficCounts

	now           time.Duration
	random        *rand.Rand
	events        eventHeap
	eventCount    uint64
	processes     map[string]*Process
	lastDelivered map[[2]string]time.Duration
}

type event struct {
	time     time.Duration
	sequence uint64
	callback func()
}

type eventHeap []event

func (h *eventHeap) Len() int      { return len(*h) }
func (h *eventHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Less(i, j int) bool {
	left, right := &(*h)[i], &(*h)[j]
	return left.time < right.time || left.time == right.time && left.sequence < right.sequence
}

// Push and Pop pass events through the end of the slice, which avoids boxing them.
func (h *eventHeap) Push(any) {}
func (h *eventHeap) Pop() any {
	(*h)[len(*h)-1] = event{}
	*h = (*h)[:len(*h)-1]
	return nil
}

// New returns an empty world.
func New(seed uint64) *World {
	world := &World{
		PreserveOrder: true,
		random:        rand.New(rand.NewPCG(seed, 0)),
		processes:     make(map[string]*Process),
		lastDelivered: make(map[[2]string]time.Duration),
	}
	world.Route = func(_, _ string, _ []byte) []time.Duration {
		return []time.Duration{world.DrawDuration(100*time.Microsecond, 300*time.Microsecond)}
	}
	return world
}

// Now returns the simulated time since New.
func (w *World) Now() time.Duration { return w.now }

// GetTrueTime returns the reading of a correct wall clock.
func (w *World) GetTrueTime() time.Time { return epoch.Add(w.now) }

// GetRandom returns the world's random number generator.
func (w *World) GetRandom() *rand.Rand { return w.random }

// DrawDuration returns a uniformly distributed duration in [minimum, maximum].
func (w *World) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(w.random.Int64N(int64(maximum-minimum)+1))
}

// GetEventCount returns the number of events scheduled so far. Equal seeds give equal counts.
func (w *World) GetEventCount() uint64 { return w.eventCount }

// After runs callback after delay, outside any process.
func (w *World) After(delay time.Duration, callback func()) {
	w.eventCount++
	w.events = append(w.events, event{w.now + max(delay, 0), w.eventCount, callback})
	heap.Push(&w.events, nil)
}

// RunUntil executes events until condition holds or timeout has passed, and returns condition().
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.now + timeout
	for !condition() {
		if len(w.events) == 0 || w.events[0].time > deadline {
			w.now = deadline
			return condition()
		}
		next := w.events[0]
		heap.Pop(&w.events)
		w.now = next.time
		next.callback()
	}
	return true
}

// RunFor executes the events of the next duration.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// Close kills all processes.
func (w *World) Close() {
	for _, process := range w.listProcesses() {
		process.Kill(false)
	}
}

// Disconnect reports a closed connection to both of two peers.
func (w *World) Disconnect(first, second string) {
	w.deliverDisconnect(first, second)
	w.deliverDisconnect(second, first)
}

// FindProcess returns the live process with the peer name, or nil.
func (w *World) FindProcess(name string) *Process { return w.processes[name] }

func (w *World) listProcesses() []*Process {
	processes := make([]*Process, 0, len(w.processes))
	for _, name := range slices.Sorted(maps.Keys(w.processes)) {
		processes = append(processes, w.processes[name])
	}
	return processes
}

// transmitFrame calls deliver once for each copy of frame that the network lets through.
func (w *World) transmitFrame(from, to string, frame []byte, deliver func()) {
	if w.Transmit != nil {
		w.Transmit(from, to, frame, deliver)
		return
	}
	for _, delay := range w.Route(from, to, frame) {
		if w.PreserveOrder {
			link := [2]string{from, to}
			delay = max(delay, w.lastDelivered[link]-w.now)
			w.lastDelivered[link] = w.now + delay
		}
		w.After(delay, deliver)
	}
}

// deliverDisconnect tells process to that its connection to from has closed. The notification
// crosses the network as a nil frame, so a partition hides it.
func (w *World) deliverDisconnect(from, to string) {
	receiver := w.processes[to]
	if receiver == nil {
		return
	}
	w.transmitFrame(from, to, nil, func() {
		receiver.Post(func() { receiver.Handler.HandleDisconnect(from) })
	})
}
