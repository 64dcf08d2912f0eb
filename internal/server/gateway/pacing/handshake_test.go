package pacing

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewestHandshakeGoesFirstAndBelowEstablishedConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, ended := NewPacer(), make(chan int, 3)
		expiring, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for pacer.handshakes.acquirePermit(expiring) == nil {
			require.Zero(t, pacer.handshakes.waiters.Len())
		}
		for index := range cap(ended) {
			go func() {
				if pacer.handshakes.acquirePermit(t.Context()) == nil {
					ended <- index
				}
			}()
			synctest.Wait()
		}
		require.Empty(t, ended)
		finishHandshake := func() (index int, delay time.Duration) {
			connection, startTime := pacer.PaceReads(&fakeSocket{}), time.Now()
			connection.hasPermit.Store(true)
			_, _ = connection.Write(nil)
			connection.EndHandshake()
			return <-ended, time.Since(startTime)
		}
		for _, expected := range []struct {
			index int
			delay time.Duration
		}{{2, 0}, {1, busyHandshakeInterval}, {0, 0}} {
			pacer.isBehind.Store(expected.delay > 0)
			index, delay := finishHandshake()
			require.Equal(t, expected.index, index)
			require.Equal(t, expected.delay, delay)
		}
	})
}

func TestHandshakeOfAClosedConnectionIsSkipped(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	connection := NewPacer().PaceReads(socket)
	require.NoError(t, connection.BeginHandshake(t.Context(), socket.(syscall.Conn)))
	connection.EndHandshake()

	require.NoError(t, client.Close())
	_, err = socket.Read(make([]byte, 1))
	require.Error(t, err)
	require.ErrorIs(t, connection.BeginHandshake(t.Context(), socket.(syscall.Conn)), errClientLeft)
	require.Zero(t, connection.pacer.handshakes.activeCount)
}
