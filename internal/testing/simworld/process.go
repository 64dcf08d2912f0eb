package simworld

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/transport"
)

// Process is one incarnation of a process. It implements eventloop.Loop and transport.Network.
type Process struct {
	// Handler receives frames. Set it before the world runs.
	Handler transport.Handler
	// ClockOffset and ClockStep are added to the wall clock. The first models the hardware clock,
	// which a restarted node inherits, and the second a time source, whose steps a restart discards.
	ClockOffset, ClockStep time.Duration
	// LostUptime is the time that GetUptime has not counted, as in a frozen virtual machine.
	LostUptime time.Duration
	// DrawJobDelay returns how long a job of Go waits before its work runs, and again before its
	// completion is posted. Long delays model a slow disk.
	DrawJobDelay func() time.Duration
	// UsesGoroutines runs the tasks of RunParallel concurrently, for the race detector. A run is then not reproducible.
	UsesGoroutines bool
	// OnFail, if set, is called after Fail has killed the process. Otherwise Fail panics.
	OnFail func(error)

	world       *World
	name        string
	startTime   time.Duration
	random      *rand.Rand
	tasks       eventloop.TaskSet
	postMutex   sync.Mutex
	posted      []func()
	deferred    []func()
	connected   map[string]bool
	busyUntil   time.Duration
	jobDuration time.Duration
	isScheduled bool
	isPaused    bool
	isSilenced  bool
	isDead      bool
}

// failure is the panic value that carries Fail's error out of the failing callback.
type failure struct{ err error }

// NewProcess starts a process whose peer name is name. No live process may have that name.
func (w *World) NewProcess(name string) *Process {
	if w.processes[name] != nil {
		panic("simworld: process name=" + name + " is already running")
	}
	process := &Process{
		DrawJobDelay: func() time.Duration { return w.DrawDuration(20*time.Microsecond, 200*time.Microsecond) },
		world:        w,
		name:         name,
		startTime:    w.now,
		random:       rand.New(rand.NewPCG(w.random.Uint64(), w.random.Uint64())),
		connected:    make(map[string]bool),
	}
	w.processes[name] = process
	return process
}

// GetName returns the peer name.
func (p *Process) GetName() string { return p.name }

// IsAlive reports whether the process has not been killed.
func (p *Process) IsAlive() bool { return !p.isDead }

// Kill stops the process, dropping its timers and unfinished jobs. If closesConnections is false,
// as after a power loss, peers learn of it only when they send to it. Do not call it from one of
// the process's own callbacks.
func (p *Process) Kill(closesConnections bool) {
	if p.isDead {
		return
	}
	p.isDead = true
	p.tasks.Stop()
	delete(p.world.processes, p.name)
	for _, peer := range p.world.listProcesses() {
		if peer.connected[p.name] && closesConnections {
			p.world.deliverDisconnect(p.name, peer.name)
		}
	}
}

// Silence drops every frame that the process sends from now on. It models a crash in the middle of
// a callback, which cannot be interrupted: the caller kills the process when the callback has ended.
func (p *Process) Silence() { p.isSilenced = true }

// SetPaused suspends or resumes the loop. Events accumulate while it is paused.
func (p *Process) SetPaused(isPaused bool) {
	p.isPaused = isPaused
	p.scheduleBatch()
}

// Fail kills the process from within one of its callbacks or jobs. It does not return.
func (p *Process) Fail(err error) {
	if p.OnFail == nil {
		panic(err)
	}
	panic(failure{err})
}

// Now implements eventloop.Loop.
func (p *Process) Now() time.Duration { return p.world.now - p.startTime }

// GetUptime implements eventloop.Loop.
func (p *Process) GetUptime() time.Duration { return p.Now() - p.LostUptime }

// GetWallTime implements eventloop.Loop.
func (p *Process) GetWallTime() time.Time {
	return p.world.GetTrueTime().Add(p.ClockOffset + p.ClockStep)
}

// GetRandom implements eventloop.Loop.
func (p *Process) GetRandom() *rand.Rand { return p.random }

// GetTasks implements eventloop.Loop.
func (p *Process) GetTasks() *eventloop.TaskSet { return &p.tasks }

// Post implements eventloop.Loop.
func (p *Process) Post(callback func()) {
	p.postMutex.Lock()
	defer p.postMutex.Unlock()
	if !p.isDead {
		p.posted = append(p.posted, callback)
		p.scheduleBatch()
	}
}

// After implements eventloop.Loop.
func (p *Process) After(delay time.Duration, callback func()) {
	p.world.After(delay, func() { p.Post(callback) })
}

// Defer implements eventloop.Loop.
func (p *Process) Defer(callback func()) {
	p.deferred = append(p.deferred, callback)
	p.scheduleBatch()
}

// Go implements eventloop.Loop.
func (p *Process) Go(work, done func()) {
	p.After(p.DrawJobDelay(), func() {
		p.jobDuration = 0
		work()
		p.After(p.jobDuration+p.DrawJobDelay(), done)
	})
}

// AddJobTime delays the completion of the job whose work is running.
func (p *Process) AddJobTime(duration time.Duration) { p.jobDuration += duration }

// BlockJobUntil keeps the job whose work is running from completing before endTime.
func (p *Process) BlockJobUntil(endTime time.Duration) {
	p.jobDuration = max(p.jobDuration, endTime-p.world.now)
}

// AddLoopTime delays the loop's next batch, as computing for duration would.
func (p *Process) AddLoopTime(duration time.Duration) {
	p.busyUntil = max(p.busyUntil, p.world.now) + duration
}

// RunParallel implements eventloop.Loop, with the tasks in a random order.
func (p *Process) RunParallel(taskCount, _ int, runTask func(index int)) {
	var tasks sync.WaitGroup
	for _, index := range p.random.Perm(taskCount) {
		if p.UsesGoroutines {
			tasks.Go(func() { runTask(index) })
		} else {
			runTask(index)
		}
	}
	tasks.Wait()
}

// Send implements transport.Network. A frame that reaches no live process causes a disconnect.
func (p *Process) Send(peer string, frame []byte) {
	if p.isSilenced {
		return
	}
	if peer == p.name {
		p.Post(func() { p.Handler.HandleFrame(peer, frame) })
		return
	}
	p.connected[peer] = true
	p.world.transmitFrame(p.name, peer, frame, func() {
		receiver := p.world.processes[peer]
		if receiver == nil {
			p.world.deliverDisconnect(peer, p.name)
			return
		}
		receiver.connected[p.name] = true
		receiver.Post(func() { receiver.Handler.HandleFrame(p.name, bytes.Clone(frame)) })
	})
}

// scheduleBatch arranges one batch. The short delay lets several events share it.
func (p *Process) scheduleBatch() {
	if !p.isScheduled && len(p.posted)+len(p.deferred) > 0 {
		p.isScheduled = true
		p.world.After(max(p.busyUntil-p.world.now, p.world.DrawDuration(time.Microsecond, 50*time.Microsecond)), p.runBatch)
	}
}

func (p *Process) runBatch() {
	if p.isDead || p.isPaused {
		p.isScheduled = false
		return
	}
	defer p.recoverFailure()
	batch := p.posted
	p.posted = nil
	for _, callback := range batch {
		callback()
	}
	for index := 0; index < len(p.deferred); index++ {
		p.deferred[index]()
	}
	p.deferred, p.isScheduled = p.deferred[:0], false
	p.scheduleBatch()
}

func (p *Process) recoverFailure() {
	switch value := recover().(type) {
	case nil:
	case failure:
		p.Kill(true)
		p.OnFail(value.err)
	default:
		panic(value)
	}
}
