// Package logqueue keeps a log collector that has stopped reading from blocking a server.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	maxQueuedBytes = 4 << 20
	flushTimeout   = time.Second
)

// StandardError queues for os.Stderr. A process that has written to it calls Flush before it exits.
var StandardError = &Writer{Output: os.Stderr, OnDrop: func(lineCount int) {
	slog.Error("dropped log lines, because standard error was not read", "line_count", lineCount)
}}

// Writer passes each Write to Output, in order, on another goroutine. It is safe for concurrent use.
type Writer struct {
	Output io.Writer
	// OnDrop is called, once Output has caught up, with the number of lines that exceeded maxQueuedBytes.
	OnDrop func(lineCount int)

	mutex                     sync.Mutex
	lines                     [][]byte
	queuedBytes, droppedCount int
	// drained is closed when the goroutine ends, and is nil while there is none.
	drained chan struct{}
}

// Write implements io.Writer. It never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.lines, w.queuedBytes = append(w.lines, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
	return len(line), nil
}

func (w *Writer) writeLines() {
	for {
		w.mutex.Lock()
		lines, droppedCount := w.lines, w.droppedCount
		w.lines, w.queuedBytes, w.droppedCount = nil, 0, 0
		if len(lines) == 0 {
			close(w.drained)
			w.drained = nil
			w.mutex.Unlock()
			return
		}
		w.mutex.Unlock()
		for _, line := range lines {
			_, _ = w.Output.Write(line) // There is no other destination for the error.
		}
		if droppedCount > 0 {
			w.OnDrop(droppedCount)
		}
	}
}

// Flush waits until the queue is empty, for at most flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}
