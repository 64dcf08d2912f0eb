package apiserver

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestKeepaliveClosesOnlyAConnectionThatAnswersNoPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := net.Pipe()
		connection, framer := newKeepaliveConnection(server), http2.NewFramer(client, client)
		go func() { _, _ = io.Copy(io.Discard, connection) }()
		for _, isAnswered := range []bool{true, true, false} {
			startTime := time.Now()
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			require.Equal(t, pingInterval, time.Since(startTime))
			if isAnswered {
				time.Sleep(pingTimeout / 2)
				require.NoError(t, framer.WritePing(true, frame.(*http2.PingFrame).Data))
			}
		}
		startTime := time.Now()
		_, err := framer.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, pingTimeout, time.Since(startTime))
	})
}

func TestKeepaliveClosesAConnectionThatDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, _ := net.Pipe()
		startTime := time.Now()
		_, err := newKeepaliveConnection(server).Read(make([]byte, 1))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.Equal(t, pingInterval+pingTimeout, time.Since(startTime))
	})
}

func TestKeepalivePingInterruptsNoFrame(t *testing.T) {
	var output bytes.Buffer
	writer := http2.NewFramer(&output, nil)
	require.NoError(t, writer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("first")}))
	require.NoError(t, writer.WriteContinuation(1, true, make([]byte, 300)))
	for splitIndex := 1; splitIndex < output.Len(); splitIndex++ {
		synctest.Test(t, func(t *testing.T) {
			server, client := net.Pipe()
			connection := newKeepaliveConnection(server)
			go func() {
				_, _ = connection.Write(output.Bytes()[:splitIndex])
				time.Sleep(pingInterval + time.Second)
				_, _ = connection.Write(output.Bytes()[splitIndex:])
			}()
			received, err := io.ReadAll(client)
			require.NoError(t, err)
			require.Equal(t, output.String()+string(pingFrame[:]), string(received))
		})
	}
}
