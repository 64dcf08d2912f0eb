package transport

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"sync"
)

const (
	// The read buffer doubles when a read fills it, and halves after shrinkAfterReads consecutive
	// reads that each used less than a quarter of it.
	minReadBufferSize = 2 << 10
	maxReadBufferSize = 256 << 10
	shrinkAfterReads  = 32
	// maxWriteSize is the output at which a batch makes a system call. Beyond it, the call's cost is negligible.
	maxWriteSize = 256 << 10
)

// outputBuffers spare an idle connection its own.
var outputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// bufferedSocket lies beneath crypto/tls, which would otherwise make a system call per record.
type bufferedSocket struct {
	net.Conn
	// stream carries the data. It is Conn, unless the loop has taken the socket over.
	stream io.ReadWriter

	// crypto/tls serializes Read calls.
	readBuffer, unread []byte
	nextReadSize       int
	smallReadCount     int

	// From isBuffering on, Write only appends to output. The reading side of crypto/tls writes too,
	// and must not wait for a slow peer.
	isBuffering bool
	outputMutex sync.Mutex
	output      *bytes.Buffer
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
	count, err := s.stream.Read(s.readBuffer)
	if s.unread = s.readBuffer[:count]; count == 0 {
		return err
	}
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
	if !s.isBuffering {
		return s.stream.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output, _ = outputBuffers.Get().(*bytes.Buffer)
	}
	return s.output.Write(data)
}

func (s *bufferedSocket) hasOutput() bool {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	return s.output != nil
}

// flushOutput passes the output to write if it has at least minSize bytes, and keeps what write does
// not accept. Calls must not overlap.
func (s *bufferedSocket) flushOutput(minSize int, write func([]byte) (int, error)) error {
	s.outputMutex.Lock()
	output := s.output
	if output == nil || output.Len() < minSize {
		s.outputMutex.Unlock()
		return nil
	}
	s.output = nil
	s.outputMutex.Unlock()

	count, err := write(output.Bytes())
	if output.Next(count); output.Len() == 0 {
		output.Reset()
		outputBuffers.Put(output)
		return err
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output != nil {
		output.Write(s.output.Bytes())
	}
	s.output = output
	return cmp.Or(err, io.ErrShortWrite)
}
