package transport

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// polledSocket is a TCP socket that the runtime's poller does not know. The loop reads and writes it
// without blocking. Write blocks its thread while the peer's window is full.
type polledSocket struct {
	*os.File
	raw syscall.RawConn
	// isReadable allows one system call in Read. It belongs to the loop.
	isReadable bool
}

// newPolledSocket replaces socket, which it closes. It returns nil if socket is not a TCP socket.
func newPolledSocket(socket net.Conn) (*polledSocket, error) {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return nil, nil
	}
	var duplicate int
	err := controlSocket(tcpSocket, func(descriptor int) (err error) {
		duplicate, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("duplicate socket: %w", err)
	}
	err = cmp.Or(tcpSocket.Close(), unix.SetNonblock(duplicate, false))
	file := os.NewFile(uintptr(duplicate), "tcp")
	raw, rawErr := file.SyscallConn()
	return &polledSocket{File: file, raw: raw}, cmp.Or(err, rawErr)
}

// closeSocket also ends a blocked Write.
func (s *polledSocket) closeSocket() {
	_ = s.raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
	_ = s.Close()
}

// Read implements io.Reader, and returns errWouldBlock instead of waiting.
func (s *polledSocket) Read(buffer []byte) (int, error) {
	if !s.isReadable {
		return 0, errWouldBlock
	}
	s.isReadable = false
	count, err := s.transferData(unix.SYS_RECVFROM, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// writeAvailable writes as much of data as the kernel's buffer accepts.
func (s *polledSocket) writeAvailable(data []byte) (int, error) {
	return s.transferData(unix.SYS_SENDTO, data)
}

// transferData makes a system call that cannot block, and so bypasses the scheduler.
func (s *polledSocket) transferData(call uintptr, buffer []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	err := s.raw.Control(func(descriptor uintptr) {
		count, _, errno = unix.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	})
	switch {
	case err != nil:
		return 0, err
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return 0, errWouldBlock
	case errno != 0:
		return 0, errno
	}
	return int(count), nil
}
