package pacing

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusySocketDeliversSingleBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	connection := NewPacer().PaceReads(socket, socket)
	connection.EnableMultiplexing(connection)
	connection.RecordCall("client")
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	readBytes := func(count int) {
		for range count {
			_, err := io.ReadFull(connection, make([]byte, 1))
			require.NoError(t, err)
		}
	}
	for range 3 {
		// These reads find input without waiting, and so raise the low-water mark. The last one must wait.
		_, err = client.Write(make([]byte, 2*minBusyReadCount))
		require.NoError(t, err)
		time.AfterFunc(10*time.Millisecond, func() { _, _ = client.Write([]byte{1}) })
		readBytes(2*minBusyReadCount + 1)
	}
	require.NoError(t, client.Close())
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestLazyDeadlinesEndReadsAndWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, _ := net.Pipe()
		connection := NewPacer().PaceReads(socket, socket)
		for _, transfer := range []func([]byte) (int, error){connection.Read, connection.Write} {
			requireTimeout := func(expected, tolerance time.Duration) {
				startTime := time.Now()
				_, err := transfer(make([]byte, 1))
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
				require.WithinRange(t, time.Now(), startTime.Add(expected), startTime.Add(expected+tolerance))
			}
			require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
			requireTimeout(time.Minute, deadlineSlack)
			require.NoError(t, connection.SetDeadline(time.Now().Add(time.Millisecond)))
			requireTimeout(time.Millisecond, 0)
			require.NoError(t, connection.SetDeadline(time.Time{}))
			time.AfterFunc(time.Hour, func() { _ = connection.SetDeadline(time.Unix(1, 0)) })
			requireTimeout(time.Hour, 0)
		}
	})
}
