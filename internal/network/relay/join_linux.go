package relay

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// While a poller holds data, it sleeps for pollInterval between cycles instead of waking for each packet.
	pollInterval = 50 * time.Microsecond
	// Data waits half a cycle to be read and half a cycle to be written, so its delay is shortened by
	// the length of the last cycle, or at most by maxCompensation.
	maxCompensation = 250 * time.Microsecond
	cpusPerPoller   = 4
)

// poller moves the data of many connections on one thread, for the life of the process. A goroutine
// per direction costs more CPU time, and its wake-ups add to the delay (journal/decisions/simulated-load.md).
type poller struct {
	epoll int
	// mutex guards flows, which is keyed by source descriptor.
	mutex sync.Mutex
	flows map[int32]*flow
	// pending holds the flows that have chunks.
	pending []*flow
	buffer  [maxChunkSize]byte
}

// flow is one direction of a connection.
type flow struct {
	source  int
	reverse *flow
	delay   time.Duration
	// connection is nil in the direction towards the source.
	connection  *Connection
	impairment  Impairment
	chunks      []chunk
	queuedBytes int
	// hasReadEnd and hasWrittenEnd concern the end of the stream.
	isWatched, hasReadEnd, hasWrittenEnd bool
}

// chunk is the data of one read. Empty data is the end of the stream.
type chunk struct {
	data    []byte
	dueTime time.Time
}

var connectionCount atomic.Uint32

var getPollers = sync.OnceValues(func() (pollers []*poller, err error) {
	for range max(runtime.GOMAXPROCS(0)/cpusPerPoller, 1) {
		p := &poller{flows: map[int32]*flow{}}
		if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return nil, fmt.Errorf("create an epoll instance: %w", err)
		}
		pollers = append(pollers, p)
		go p.runCycles()
	}
	return pollers, nil
})

// joinConnections passes duplicates of both sockets to a poller, and returns at once.
func joinConnections(connections [2]*net.TCPConn, accepted Connection, delay time.Duration) error {
	pollers, err := getPollers()
	if err != nil {
		return err
	}
	p := pollers[int(connectionCount.Add(1))%len(pollers)]
	flows := &[2]flow{}
	for index, connection := range connections {
		descriptor, duplicateErr := duplicateSocket(connection)
		flows[index], err = flow{source: descriptor, reverse: &flows[1-index], delay: delay}, errors.Join(err, duplicateErr)
	}
	selectorMutex.Lock()
	defer selectorMutex.Unlock()
	sent, received := selector(accepted)
	flows[0].connection, err = &accepted, errors.Join(err, flows[0].setImpairment(sent), flows[1].setImpairment(received))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flows[int32(flows[0].source)], p.flows[int32(flows[1].source)] = &flows[0], &flows[1]
	if err = errors.Join(err, p.updateWatch(&flows[0]), p.updateWatch(&flows[1])); err != nil {
		p.closeFlows(&flows[0])
	}
	return err
}

// duplicateSocket returns a non-blocking descriptor that the runtime does not poll, or -1.
func duplicateSocket(connection *net.TCPConn) (int, error) {
	raw, err := connection.SyscallConn()
	duplicate := -1
	if err != nil {
		return duplicate, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, err)
}

// updateWatch makes the poller read f unless its stream has ended or its queue is full.
func (p *poller) updateWatch(f *flow) error {
	limit := maxQueuedBytes
	if f.impairment.BitsPerSecond > 0 {
		limit = maxLimitedBytes
	}
	shouldWatch, operation := !f.hasReadEnd && f.queuedBytes < limit, unix.EPOLL_CTL_DEL
	if shouldWatch == f.isWatched {
		return nil
	}
	if f.isWatched = shouldWatch; shouldWatch {
		operation = unix.EPOLL_CTL_ADD
	}
	return unix.EpollCtl(p.epoll, operation, f.source, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(f.source)})
}

// closeFlows closes both directions of the connection of f.
func (p *poller) closeFlows(f *flow) {
	for _, closed := range []*flow{f, f.reverse} {
		closed.chunks, closed.hasReadEnd = nil, true
		_, _ = p.updateWatch(closed), unix.Close(closed.source)
		delete(p.flows, int32(closed.source))
	}
}

func (p *poller) runCycles() {
	var events [256]unix.EpollEvent
	var lastPollTime time.Time
	for {
		timeoutMilliseconds := -1
		if len(p.pending) > 0 {
			timeoutMilliseconds = 0
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pollInterval))), nil)
		}
		// Only a signal fails either call.
		eventCount, _ := unix.EpollWait(p.epoll, events[:], timeoutMilliseconds)
		now := time.Now()
		arrivalTime := now.Add(-min(now.Sub(lastPollTime), maxCompensation))
		lastPollTime = now
		p.mutex.Lock()
		for _, event := range events[:max(eventCount, 0)] {
			if f := p.flows[event.Fd]; f != nil {
				p.readChunk(f, arrivalTime)
			}
		}
		p.pending = slices.DeleteFunc(p.pending, func(f *flow) bool {
			if len(f.chunks) > 0 && (f.writeDueChunks(now) != nil || p.updateWatch(f) != nil || f.hasWrittenEnd && f.reverse.hasWrittenEnd) {
				p.closeFlows(f)
			}
			return len(f.chunks) == 0
		})
		p.mutex.Unlock()
	}
}

func (p *poller) readChunk(f *flow, arrivalTime time.Time) {
	byteCount, err := unix.Read(f.source, p.buffer[:])
	if errors.Is(err, unix.EAGAIN) {
		return
	}
	if len(f.chunks) == 0 {
		p.pending = append(p.pending, f)
	}
	data := bytes.Clone(p.buffer[:max(byteCount, 0)])
	dueTime := arrivalTime.Add(f.delay + f.impairment.Delay)
	if rate := f.impairment.BitsPerSecond; rate > 0 {
		if len(f.chunks) > 0 && f.chunks[len(f.chunks)-1].dueTime.After(dueTime) {
			dueTime = f.chunks[len(f.chunks)-1].dueTime
		}
		dueTime = dueTime.Add(time.Duration(float64(8*len(data)) / rate * float64(time.Second)))
	}
	f.chunks, f.queuedBytes, f.hasReadEnd = append(f.chunks, chunk{data, dueTime}), f.queuedBytes+len(data), len(data) == 0
}

// writeDueChunks leaves to the next cycle what a full socket does not accept.
func (f *flow) writeDueChunks(now time.Time) error {
	for len(f.chunks) > 0 && !f.impairment.IsHeld && !f.chunks[0].dueTime.After(now) {
		next := &f.chunks[0]
		if len(next.data) == 0 {
			f.chunks, f.hasWrittenEnd = nil, true
			return unix.Shutdown(f.reverse.source, unix.SHUT_WR)
		}
		byteCount, err := unix.Write(f.reverse.source, next.data)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return err
		}
		if next.data, f.queuedBytes = next.data[byteCount:], f.queuedBytes-byteCount; len(next.data) == 0 {
			*next, f.chunks = chunk{}, f.chunks[1:]
		}
	}
	return nil
}
