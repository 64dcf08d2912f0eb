package eventloop

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWatchedSocketIsReportedUntilItIsDrained(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	defer reader.Close()
	socket, err := reader.SyscallConn()
	require.NoError(t, err)
	runner, received := startRunner(t), make(chan byte, 2)
	runner.Post(func() {
		_, err := runner.WatchSocket(socket, func() {
			var data [1]byte
			if count, _ := reader.Read(data[:]); count == 1 {
				received <- data[0]
			}
		})
		assert.NoError(t, err)
	})
	for round := range 10_000 {
		sent := []byte{byte(round), byte(round + 1)}
		_, err = writer.Write(sent)
		require.NoError(t, err)
		require.Equal(t, sent, []byte{receiveValue(t, received), receiveValue(t, received)})
	}
}

func TestPostInterruptsOnlyABlockedThread(t *testing.T) {
	runner, sockets := NewRunner(), openPoller(func() {})
	defer sockets.closePoller()
	runner.sharedPoller.Store(sockets)
	isInterrupted := func() bool {
		count, err := unix.Poll(sockets.blockingDescriptors[:1], 0)
		require.NoError(t, err)
		return count > 0
	}
	runner.signalWakeup()
	require.False(t, isInterrupted())
	sockets.blockThread(runner.wakeup, time.Hour)
	<-runner.wakeup

	sockets.isBlocked.Store(true)
	runner.signalWakeup()
	require.True(t, isInterrupted())
	<-runner.wakeup
	sockets.blockThread(runner.wakeup, time.Hour)
	require.False(t, isInterrupted())
}
