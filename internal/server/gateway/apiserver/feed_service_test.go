package apiserver

import (
	"context"
	"net"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/inbound"
	"github.com/kalden/kalden/internal/server/config"
)

type observedStream struct {
	grpc.ServerStream
	ctx    context.Context
	onSend func()
}

func (s observedStream) Context() context.Context { return s.ctx }

func (s observedStream) SendMsg(any) error {
	s.onSend()
	return nil
}

func TestFeedStreamKeepsNoPageDuringItsSend(t *testing.T) {
	server, ctx := newTestServer(t, config.RoleAudit)
	pipe, _ := net.Pipe()
	socket := inbound.NewLimiter(1).AddConnection(ctx, pipe)
	defer socket.Close()
	page, isCollected := &kaldenv1.FeedPage{NextCursor: "next"}, false
	reference := weak.Make(page)
	transport := observedStream{ctx: storeConnection(ctx, &apiConnection{socket: socket}), onSend: func() {
		runtime.GC()
		isCollected = reference.Value() == nil
	}}
	cursor, err := sendFeedPage(&grpc.GenericServerStream[kaldenv1.FeedRequest, kaldenv1.FeedPage]{ServerStream: &standardStream{ServerStream: transport, server: server}}, page)
	require.NoError(t, err)
	require.Equal(t, "next", cursor)
	require.True(t, isCollected)
	require.True(t, socket.IsAuthenticated(), "the page is a use of the connection")
}
