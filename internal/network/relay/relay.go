// Package relay forwards TCP connections with a delay, which gives a cluster on one machine the round
// trip of a real network. The processes behind it run unchanged.
package relay

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"
)

// Each direction of a connection holds at most maxChunkCount reads of at most maxChunkSize bytes.
// Beyond that, TCP flow control slows the sender.
const (
	maxChunkSize  = 32 << 10
	maxChunkCount = 1024
)

// chunk is the data of one read.
type chunk struct {
	data    []byte
	dueTime time.Time
}

// Serve forwards the connections of listener to targetAddress until ctx is done, and delays each
// direction by half of roundTrip. It closes listener.
func Serve(ctx context.Context, listener net.Listener, targetAddress string, roundTrip time.Duration) error {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		source, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("accept connections: address=%s: %w", listener.Addr(), err)
		}
		go relayConnection(ctx, source.(*net.TCPConn), targetAddress, roundTrip/2)
	}
}

func relayConnection(ctx context.Context, source *net.TCPConn, targetAddress string, delay time.Duration) {
	defer source.Close()
	defer context.AfterFunc(ctx, func() { _ = source.Close() })()
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	var directions sync.WaitGroup
	directions.Go(func() { copyDelayed(target.(*net.TCPConn), source, delay) })
	copyDelayed(source, target.(*net.TCPConn), delay)
	directions.Wait()
}

// copyDelayed writes each byte of source to target delay after it arrived, and likewise the end of the stream.
func copyDelayed(target, source *net.TCPConn, delay time.Duration) {
	chunks := make(chan chunk, maxChunkCount)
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
	if err := writeChunks(target, chunks); err != nil {
		slog.Info("closing a relayed connection", "error", err)
		_, _ = source.Close(), target.Close()
		for range chunks { // The reader may be blocked on a full channel.
		}
	}
}

func writeChunks(target *net.TCPConn, chunks <-chan chunk) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.closeTimer()
	for next := range chunks {
		if remaining := time.Until(next.dueTime); remaining > 0 {
			if err := timer.sleepFor(remaining); err != nil {
				return err
			}
		}
		if _, err := target.Write(next.data); err != nil {
			return err
		}
	}
	return target.CloseWrite()
}
