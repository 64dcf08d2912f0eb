package pacing

import (
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"
)

const (
	// A socket is busy once minBusyReadCount consecutive reads have found input without waiting.
	minBusyReadCount = 3
	// busyLowWaterBytes exceeds the input of a tick, and is small enough not to enlarge the receive buffer.
	busyLowWaterBytes = 16 << 10
)

// lowWaterReader reads a socket that has input at most ticks. Each packet would wake a thread in the runtime's
// poller although no goroutine waits for it. SO_RCVLOWAT suppresses that, and on Linux does not hold back a nonblocking read.
type lowWaterReader struct {
	socket    syscall.RawConn
	busyCount int

	// tryRead is a method value that is allocated once. The other fields are its argument and results.
	tryRead   func(descriptor uintptr) bool
	buffer    []byte
	byteCount int
	err       error
}

// newLowWaterReader returns nil if socket or the system does not support it.
func newLowWaterReader(socket any) *lowWaterReader {
	system, isSystem := socket.(syscall.Conn)
	if !isSystem || runtime.GOOS != "linux" {
		return nil
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return nil
	}
	r := &lowWaterReader{socket: raw}
	r.tryRead = r.readDescriptor
	return r
}

func (r *lowWaterReader) Read(buffer []byte) (int, error) {
	r.buffer = buffer
	err := r.socket.Read(r.tryRead)
	switch r.buffer = nil; {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, os.NewSyscallError("read", r.err)
	case r.byteCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	default:
		return r.byteCount, nil
	}
}

// readDescriptor returns false to wait in the poller, and never does so with a raised low-water mark.
func (r *lowWaterReader) readDescriptor(descriptor uintptr) bool {
	for r.err = syscall.EINTR; errors.Is(r.err, syscall.EINTR); {
		r.byteCount, r.err = syscall.Read(int(descriptor), r.buffer)
	}
	if !errors.Is(r.err, syscall.EAGAIN) {
		if r.busyCount++; r.busyCount == minBusyReadCount {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, busyLowWaterBytes) // Only the CPU time depends on it.
		}
		return true
	}
	// Lowering the mark reports any input that has arrived since the read.
	if r.err = nil; r.busyCount >= minBusyReadCount {
		r.err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, 1)
	}
	r.busyCount = -1
	return r.err != nil
}
