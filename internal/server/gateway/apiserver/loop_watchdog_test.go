package apiserver

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// recordingStream reports each message that the gateway sends.
type recordingStream struct {
	grpc.ServerStream
	ctx      context.Context
	messages chan any
}

func (s recordingStream) Context() context.Context { return s.ctx }

func (s recordingStream) SetTrailer(metadata.MD) {}

func (s recordingStream) SendMsg(message any) error {
	s.messages <- message
	return nil
}

func TestStreamSendsHeartbeatsOnlyWhileTheLoopRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, ctx := newTestServer(t, config.RolePost)
		posted := make(chan func(), 1)
		server.core, server.watchdog.post = &core.Core{Loop: &eventloop.Runner{}}, func(callback func()) { posted <- callback }
		stream := &itemStream{server: server, receiveItems: func() ([]item, int, error) {
			<-ctx.Done()
			runtime.Goexit() // There is no request body to discard.
			return nil, 0, nil
		}}
		stream.buildResponse = func([]*item) ledgerMessage { return &kaldenv1.StreamTransfersResponse{} }
		rpc := recordingStream{ctx: ctx, messages: make(chan any, 100)}
		go func() { _ = stream.serveItems(rpc) }()
		const heartbeatCount = int(loopStallTimeout / heartbeatInterval)
		time.Sleep(time.Second)
		require.Len(t, rpc.messages, heartbeatCount)
		(<-posted)()
		time.Sleep(time.Second)
		require.Len(t, rpc.messages, 2*heartbeatCount)
	})
}
