package pacing

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLazyDeadlinesEndReadsAndWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, _ := net.Pipe()
		connection := NewPacer().PaceReads(socket)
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
