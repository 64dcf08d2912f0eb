package eventloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventCount bounds the sockets that one batch reads. The kernel rotates through the others.
const maxEventCount = 256

// poller lets the loop read its sockets itself. The runtime's poller would wake a thread for each
// packet, even while the loop is running. A nil poller has no sockets.
type poller struct {
	// sockets is an epoll instance of the watched sockets. notifier is a second one, which holds only
	// the first, as a one-shot event. The runtime polls it, and so sees packets only after requestWakeup.
	sockets, notifier int
	notifierFile      *os.File
	isArmed           atomic.Bool
	// interrupter is an eventfd that ends blockThread. A File, unlike a descriptor, may be written after it is closed.
	interrupter         *os.File
	isBlocked           atomic.Bool
	blockingDescriptors [2]unix.PollFd

	callbacks map[int32]func()
	lastID    int32
	events    [maxEventCount]unix.EpollEvent
	// eventCount is the number of events whose callbacks have not run.
	eventCount int
}

// openPoller returns a poller that answers requestWakeup by calling wake, or nil if the system refuses one.
func openPoller(wake func()) *poller {
	sockets, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	notifier, notifierErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	interrupter, interrupterErr := unix.Eventfd(0, unix.EFD_CLOEXEC)
	err := errors.Join(socketsErr, notifierErr, interrupterErr, unix.SetNonblock(notifier, true),
		unix.EpollCtl(notifier, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	p := &poller{sockets: sockets, notifier: notifier, notifierFile: os.NewFile(uintptr(notifier), "epoll"), callbacks: map[int32]func(){}}
	p.interrupter = os.NewFile(uintptr(interrupter), "eventfd")
	p.blockingDescriptors = [2]unix.PollFd{{Fd: int32(interrupter), Events: unix.POLLIN}, {Fd: int32(sockets), Events: unix.POLLIN}}
	rawNotifier, rawErr := p.notifierFile.SyscallConn()
	// Only a file that the runtime polls accepts a deadline.
	if errors.Join(err, rawErr, p.notifierFile.SetReadDeadline(time.Time{})) != nil {
		p.closePoller()
		return nil
	}
	go func() {
		var events [1]unix.EpollEvent
		_ = rawNotifier.Read(func(uintptr) bool { // Read returns when the file is closed.
			if pollEvents(notifier, events[:]) > 0 {
				p.isArmed.Store(false)
				wake()
			}
			return false
		})
	}()
	return p
}

func (p *poller) closePoller() {
	if p != nil {
		_, _, _ = p.notifierFile.Close(), p.interrupter.Close(), unix.Close(p.sockets)
	}
}

// pollEvents never blocks, so it bypasses the scheduler. Without a timeout, the call cannot be interrupted.
func pollEvents(epoll int, events []unix.EpollEvent) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		panic(fmt.Sprintf("poll epoll descriptor=%d: %v", epoll, errno))
	}
	return int(count)
}

// findReadable reports whether runCallbacks has work.
func (p *poller) findReadable() bool {
	if p == nil {
		return false
	}
	p.eventCount = pollEvents(p.sockets, p.events[:])
	return p.eventCount > 0
}

// blockThread waits until a socket is readable, wakeup has an element, or timeout has passed. It keeps the
// processor, so the kernel wakes only this thread. The runtime's signal of preemption ends it early.
func (p *poller) blockThread(wakeup chan struct{}, timeout time.Duration) {
	if p == nil {
		return
	}
	p.isBlocked.Store(true)
	defer p.isBlocked.Store(false)
	if len(wakeup) > 0 {
		return
	}
	descriptors, timespec := &p.blockingDescriptors, unix.NsecToTimespec(int64(timeout))
	count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(descriptors)), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
	if errno == 0 && count > 0 && descriptors[0].Revents != 0 {
		var counter uint64
		_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(descriptors[0].Fd), uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter)) // It is readable.
	}
}

// interruptThread follows each send to the wakeup channel of blockThread. Any goroutine may call it.
func (p *poller) interruptThread() {
	if p != nil && p.isBlocked.CompareAndSwap(true, false) {
		_, _ = p.interrupter.Write(binary.NativeEndian.AppendUint64(nil, 1)) // It fails only once the loop has stopped.
	}
}

func (p *poller) runCallbacks() {
	if p == nil {
		return
	}
	for _, event := range p.events[:p.eventCount] {
		if callback := p.callbacks[event.Fd]; callback != nil {
			callback()
		}
	}
	p.eventCount = 0
}

// requestWakeup causes one call of wake when a socket is readable.
func (p *poller) requestWakeup() {
	if p == nil || p.isArmed.Swap(true) {
		return
	}
	if err := unix.EpollCtl(p.notifier, unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}); err != nil {
		panic(fmt.Sprintf("rearm epoll descriptor=%d: %v", p.notifier, err))
	}
}

// WatchSocket runs onReadable in each batch at whose start socket has data or has failed, until
// socket is closed and release is called. Call both on the loop.
func (r *Runner) WatchSocket(socket syscall.RawConn, onReadable func()) (release func(), err error) {
	p := r.poller
	if p == nil {
		return nil, errors.New("watch socket: the process could not create an epoll instance")
	}
	p.lastID++
	id := p.lastID
	var addErr error
	err = socket.Control(func(descriptor uintptr) {
		addErr = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, int(descriptor), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: id})
	})
	if err = errors.Join(err, addErr); err != nil {
		return nil, fmt.Errorf("watch socket: %w", err)
	}
	p.callbacks[id] = onReadable
	return func() { delete(p.callbacks, id) }, nil
}
