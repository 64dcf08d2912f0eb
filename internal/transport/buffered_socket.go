package transport

import (
	"bufio"
	"errors"
	"net"
	"sync"
)

const (
	// The read buffer doubles when a read fills it, and halves after shrinkAfterReads consecutive
	// reads that each used less than a quarter of it.
	minReadBufferSize = 2 << 10
	maxReadBufferSize = 256 << 10
	shrinkAfterReads  = 32
	// maxWriteSize is the most that one system call sends. Beyond it, the call's cost is negligible.
	maxWriteSize = 256 << 10
)

var socketWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxWriteSize) }}

// bufferedSocket lies beneath crypto/tls, which would otherwise make a system call per record.
type bufferedSocket struct {
	net.Conn

	// crypto/tls serializes Read calls.
	readBuffer, unread []byte
	nextReadSize       int
	smallReadCount     int

	// writeMutex is needed because crypto/tls also writes alerts from the reading goroutine.
	writeMutex sync.Mutex
	// writer is set during coalesceWrites.
	writer *bufio.Writer
}

// Read implements net.Conn.
func (s *bufferedSocket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if err := s.fillReadBuffer(); len(s.unread) == 0 {
			return 0, err
		}
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *bufferedSocket) fillReadBuffer() error {
	size := min(max(s.nextReadSize, minReadBufferSize), maxReadBufferSize)
	if size != len(s.readBuffer) {
		s.readBuffer, s.unread = make([]byte, size), nil
	}
	count, err := s.Conn.Read(s.readBuffer)
	s.unread = s.readBuffer[:count]
	s.smallReadCount++
	switch {
	case count == size:
		s.nextReadSize, s.smallReadCount = size*2, 0
	case count >= size/4:
		s.smallReadCount = 0
	case s.smallReadCount >= shrinkAfterReads:
		s.nextReadSize, s.smallReadCount = size/2, 0
	}
	return err
}

// Write implements net.Conn.
func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writer != nil {
		return s.writer.Write(data)
	}
	return s.Conn.Write(data)
}

// coalesceWrites calls write, and sends its output with one system call per maxWriteSize bytes.
func (s *bufferedSocket) coalesceWrites(write func() error) error {
	writer, _ := socketWriters.Get().(*bufio.Writer)
	writer.Reset(s.Conn)
	defer socketWriters.Put(writer)
	defer writer.Reset(nil)
	s.writeMutex.Lock()
	s.writer = writer
	s.writeMutex.Unlock()

	err := write()

	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writer = nil
	return errors.Join(err, writer.Flush())
}
