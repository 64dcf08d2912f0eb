package pacing

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeSocket always has input, and records its writes.
type fakeSocket struct {
	net.Conn
	writes [][]byte
}

func (*fakeSocket) Read(buffer []byte) (int, error) { return len(buffer), nil }
func (*fakeSocket) Close() error                    { return nil }

func (s *fakeSocket) Write(data []byte) (int, error) {
	s.writes = append(s.writes, bytes.Clone(data))
	return len(data), nil
}

const testFreeSlotCount = 8

// startPacer returns an active Pacer, and the switch by which its processors are behind.
func startPacer(t *testing.T) (*Pacer, *atomic.Bool) {
	pacer, isBacklogged := NewPacer(), new(atomic.Bool)
	pacer.countFreeSlots = func() int {
		if isBacklogged.Load() {
			return -1
		}
		return testFreeSlotCount
	}
	require.False(t, pacer.SampleLoad(time.Second))
	isBacklogged.Store(true)
	require.True(t, pacer.SampleLoad(time.Second))
	t.Cleanup(func() {
		isBacklogged.Store(false)
		time.Sleep(2 * holdDuration)
		require.False(t, pacer.SampleLoad(time.Second))
	})
	return pacer, isBacklogged
}

func TestInputWaitsForProcessorsAndIdentitiesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, isBacklogged := startPacer(t)
		readCounts := map[string]*atomic.Int64{"many": {}, "few": {}}
		var isStopped atomic.Bool
		var readers sync.WaitGroup
		for identity, connectionCount := range map[string]int{"many": 100, "few": 4} {
			for range connectionCount {
				connection := pacer.PaceReads(&fakeSocket{})
				connection.RecordCall(identity)
				readers.Go(func() {
					for buffer := make([]byte, getTickBytes()/2); !isStopped.Load(); readCounts[identity].Add(1) {
						_, _ = connection.Read(buffer)
					}
				})
			}
		}
		time.Sleep(2 * holdDuration)
		require.Zero(t, readCounts["many"].Load()+readCounts["few"].Load())
		isBacklogged.Store(false)
		time.Sleep(100 * tickInterval)
		require.InDelta(t, 100, readCounts["many"].Load(), 2)
		require.InDelta(t, 100, readCounts["few"].Load(), 2)
		isStopped.Store(true)
		readers.Wait()
	})
}

func TestWritesOfOneTickAreJoinedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, _ := startPacer(t)
		socket := &fakeSocket{}
		paced := pacer.PaceReads(socket)
		connection, large := paced.EnableMultiplexing(socket), make([]byte, maxOutputBytes)
		writeParts := func(parts ...[]byte) {
			for _, part := range parts {
				_, err := connection.Write(part)
				require.NoError(t, err)
			}
		}
		writeParts([]byte("a"), []byte("b"))
		time.Sleep(2 * tickInterval)
		writeParts([]byte("c"), large, []byte("d"))
		paced.RecordStreamMessage()
		writeParts([]byte("e"))
		require.NoError(t, connection.Close())
		require.Equal(t, [][]byte{[]byte("ab"), []byte("c"), large, []byte("de")}, socket.writes)
	})
}

func TestBatchesAreReadFasterThanSingleCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, isBacklogged := startPacer(t)
		isBacklogged.Store(false)
		connection, buffer := pacer.PaceReads(&fakeSocket{}), make([]byte, getTickBytes())
		countTicks := func(requestBytes int) time.Duration {
			startTime := time.Now()
			connection.RecordRequestSize(requestBytes)
			for range 40 {
				_, _ = connection.Read(buffer)
			}
			return time.Since(startTime) / tickInterval
		}
		require.InDelta(t, 40, int(countTicks(minBatchBytes-1)), 1)
		require.InDelta(t, 40/batchChargeDivisor, int(countTicks(40*len(buffer))), 1)
	})
}

func TestTickReleasesNoMoreConnectionsThanTheRunQueueHasSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, isBacklogged := startPacer(t)
		var readCount atomic.Int64
		for range 10 * testFreeSlotCount {
			go func() {
				_, _ = pacer.PaceReads(&fakeSocket{}).Read(make([]byte, 1))
				readCount.Add(1)
			}()
		}
		time.Sleep(tickInterval / 2)
		isBacklogged.Store(false)
		time.Sleep(3 * tickInterval)
		require.EqualValues(t, 3*testFreeSlotCount, readCount.Load())
	})
}
