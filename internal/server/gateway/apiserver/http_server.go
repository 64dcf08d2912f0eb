package apiserver

import (
	"log/slog"
	"net"
	"net/http"
)

// sharedStreamWindowBytes lets a client send the items of maxUnsentCount results without a WINDOW_UPDATE for its stream.
// net/http queues that frame behind the stream's unread results, so a client that sends before it reads deadlocks
// after one window. Updates of the connection's window overtake results. net/http accepts values up to math.MaxInt32.
const sharedStreamWindowBytes = 1 << 30

func newHTTPServer(handler http.Handler) *http.Server {
	// An apiConnection is already decrypted, so net/http sees its HTTP/2 as unencrypted.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		// A few bytes of HTTP/2 start a request, whose goroutine stays while the client does not read.
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			getConnection(request.Context()).socket.ChargeBytes(streamOverheadBytes)
			handler.ServeHTTP(writer, request)
		}),
		ConnState: func(connection net.Conn, state http.ConnState) {
			if established, isEstablished := connection.(*apiConnection); isEstablished && state == http.StateIdle {
				established.socket.ClearCharge()
			}
		},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxCallsPerConnection, MaxReadFrameSize: maxFrameBytes,
			MaxReceiveBufferPerStream: sharedStreamWindowBytes, MaxReceiveBufferPerConnection: connectionWindowBytes,
			SendPingTimeout: pingInterval, PingTimeout: pingTimeout,
		},
		Protocols:         &protocols,
		ConnContext:       storeConnection,
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       messageTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
}
