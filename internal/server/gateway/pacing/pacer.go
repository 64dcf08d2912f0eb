// Package pacing schedules the socket reads and writes of a gateway that receives many unary calls.
//
// It serves two purposes (journal/decisions/unary-calls.md). The calls that arrive within one tick share their
// system calls and thread wake-ups. And input is read only as fast as the processors work it off:
// refusing a unary call takes nearly as much CPU time as executing it, so the excess must stay unread.
// TLS handshakes rank below those calls.
package pacing

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tickInterval = 2 * time.Millisecond
	// Below minCallRate calls per second, a tick has too few calls to be worth its delay.
	minCallRate = 4000
	// Pacing lasts for holdDuration after the last sample that needed it.
	holdDuration = 500 * time.Millisecond
	// A tick allows tickBytesPerProcessor of input, which is more unary calls than a processor
	// executes in that time. It releases connections only until maxRunnablePerProcessor goroutines
	// are waiting to run, because each step of a transfer waits behind those.
	tickBytesPerProcessor   = 12 << 10
	maxRunnablePerProcessor = 32
)

// Pacer schedules the connections of one process. It is safe for concurrent use.
type Pacer struct {
	callCount atomic.Int64
	// isActive changes under mutex. While it is set, a goroutine executes runTicks.
	isActive atomic.Bool
	// isBehind means that the latest tick left connections waiting.
	isBehind   atomic.Bool
	handshakes handshakeQueue
	// availableBytes is the input that the current tick still allows.
	availableBytes atomic.Int64
	// countFreeSlots returns how many more goroutines may wait to run. It is negative if the processors are behind.
	countFreeSlots func() int

	mutex   sync.Mutex
	endTime time.Time
	// readers holds the waiting connections of each identity, and turns its keys in round-robin order.
	readers map[string][]*Connection
	turns   []string
	writers []*bufferedConnection
}

// NewPacer returns a Pacer that delays nothing until SampleLoad finds it necessary.
func NewPacer() *Pacer {
	return &Pacer{readers: map[string][]*Connection{}, countFreeSlots: countFreeRunQueueSlots}
}

func getTickBytes() int { return tickBytesPerProcessor * runtime.GOMAXPROCS(0) }

func countFreeRunQueueSlots() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return maxRunnablePerProcessor*runtime.GOMAXPROCS(0) - int(samples[0].Value.Uint64())
}

// SampleLoad starts or prolongs pacing if the load needs it, and reports whether pacing is active.
// Call it every interval.
func (p *Pacer) SampleLoad(interval time.Duration) bool {
	if float64(p.callCount.Swap(0)) < minCallRate*interval.Seconds() && p.countFreeSlots() >= 0 {
		return p.isActive.Load()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.endTime = time.Now().Add(holdDuration); !p.isActive.Swap(true) {
		go p.runTicks()
	}
	return true
}

func (p *Pacer) runTicks() {
	for isActive := true; isActive; {
		time.Sleep(tickInterval)
		isActive = p.runTick()
	}
}

// runTick reports whether pacing continues. If not, no connection is waiting.
func (p *Pacer) runTick() bool {
	var byteCount int
	freeSlotCount := p.countFreeSlots()
	if freeSlotCount > 0 {
		byteCount = getTickBytes()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, writer := range p.writers {
		go writer.flushOutput()
	}
	clear(p.writers)
	p.writers = p.writers[:0]
	// Reads beyond the allowance of earlier ticks are repaid, and what those left unused expires.
	p.availableBytes.Add(int64(byteCount) - max(p.availableBytes.Load(), 0))
	for ; freeSlotCount > 0 && len(p.turns) > 0 && p.availableBytes.Load() > 0; freeSlotCount-- {
		p.releaseReader()
	}
	if p.isBehind.Store(len(p.turns) > 0); len(p.turns) > 0 {
		p.endTime = time.Now().Add(holdDuration)
	}
	p.isActive.Store(time.Now().Before(p.endTime) || len(p.turns) > 0)
	return p.isActive.Load()
}

// releaseReader charges the next connection in advance for as many bytes as it read last time.
func (p *Pacer) releaseReader() {
	identity := p.turns[0]
	waiting := p.readers[identity]
	if p.turns = p.turns[1:]; len(waiting) > 1 {
		p.readers[identity], p.turns = waiting[1:], append(p.turns, identity)
	} else {
		delete(p.readers, identity)
	}
	p.availableBytes.Add(-int64(waiting[0].lastReadBytes))
	waiting[0].released <- struct{}{}
}

// waitForTurn returns the bytes for which reader has been charged.
func (p *Pacer) waitForTurn(reader *Connection) int {
	identity, _ := reader.identity.Load().(string)
	p.mutex.Lock()
	if !p.isActive.Load() {
		p.mutex.Unlock()
		return 0
	}
	if p.readers[identity] = append(p.readers[identity], reader); len(p.readers[identity]) == 1 {
		p.turns = append(p.turns, identity)
	}
	p.mutex.Unlock()
	<-reader.released
	return reader.lastReadBytes
}

// scheduleFlush reports whether the next tick will flush writer.
func (p *Pacer) scheduleFlush(writer *bufferedConnection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isActive.Load() {
		p.writers = append(p.writers, writer)
	}
	return p.isActive.Load()
}
