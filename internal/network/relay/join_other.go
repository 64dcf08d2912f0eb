//go:build !linux

package relay

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"time"
)

// SetImpairments needs Linux.
func SetImpairments(Selector) error { return errors.ErrUnsupported }

// joinConnections uses the runtime's timers, which on Linux would fire up to 1 ms late.
func joinConnections(connections [2]*net.TCPConn, _ Connection, delay time.Duration) error {
	var directions sync.WaitGroup
	for index, source := range connections {
		directions.Go(func() { copyDelayed(connections[1-index], source, delay) })
	}
	directions.Wait()
	return nil
}

func copyDelayed(target, source *net.TCPConn, delay time.Duration) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, maxQueuedBytes/maxChunkSize)
	go func() {
		defer close(chunks)
		buffer := make([]byte, maxChunkSize)
		for {
			byteCount, err := source.Read(buffer)
			if chunks <- (chunk{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)}); err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		if _, err := target.Write(next.data); err != nil {
			_ = source.Close()
		}
	}
	_ = target.CloseWrite()
}
