package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A proxy that ends TLS chooses a gateway for each stream. Calls in flight therefore leave a hung or unready gateway as soon as
// a second stream on the same connection has reached a ready one. That stream becomes the next session, because a third could
// reach the first gateway again.
const (
	// A first heartbeat within maxIdleLinkDelay has not waited behind a large message, so none explains the silence of another stream.
	maxIdleLinkDelay = 100 * time.Millisecond
	// If that was wrong, the repeated message must arrive. A replacement therefore stays if it falls silent within minReplacementAge of its opening.
	minReplacementAge = 5 * time.Second
	// A first heartbeat waits for no message of its own stream, so any later stream that overtakes it within openingTimeout replaces it.
	openingTimeout = 400 * time.Millisecond
	// replacementInterval is the pause between two attempts. It also lets a stream whose gateway has just recovered report that.
	replacementInterval = 200 * time.Millisecond
)

// replacementStream has received state, its first heartbeat.
type replacementStream struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	rpc    grpc.ClientStream
	state  gatewayState
}

// getReplacementTimeout returns how long the first heartbeat of a replacement for current may take, or 0 if current needs none.
func (s *stream[Request, Result]) getReplacementTimeout(current *session) time.Duration {
	hangTimeout := max(minHangTimeout, s.dispatcher.silenceTimeout)
	silence := time.Duration(max(s.messageWaitTickCount.Load(), 0)) * tickInterval
	switch {
	case s.openingSession.Load() == current && silence > openingTimeout:
		return openingTimeout
	case !s.isOpen.Load() || s.dispatcher.client.options.MaxAttempts != 0:
		return 0
	case silence > hangTimeout && (!current.isReplacement || time.Since(current.openTime)-silence > minReplacementAge):
		return maxIdleLinkDelay
	case s.unreadyTickCount.Load() >= reopenTickCount && s.hasItemsInFlight():
		return hangTimeout
	default:
		return 0
	}
}

// startReplacement runs at each tick.
func (s *stream[Request, Result]) startReplacement() {
	current := cmp.Or(s.openingSession.Load(), s.session.Load())
	if current == nil {
		return
	}
	if timeout := s.getReplacementTimeout(current); timeout > 0 && s.isReplacing.CompareAndSwap(false, true) {
		s.dispatcher.client.goroutines.Go(func() {
			s.replaceSession(current, timeout)
			s.isReplacing.Store(false)
		})
	}
}

// replaceSession ends current if a new stream reaches a ready gateway within timeout.
func (s *stream[Request, Result]) replaceSession(current *session, timeout time.Duration) {
	ctx, cancel := context.WithCancelCause(s.dispatcher.client.ctx)
	timer := time.AfterFunc(timeout, func() { cancel(nil) })
	var state gatewayState
	rpc, err := s.createRPC(ctx)
	if err == nil {
		_, state, err = s.dispatcher.protocol.receiveMessage(rpc, nil)
	}
	isReady := timer.Stop() && err == nil && !state.GetIsGatewayUnready()
	if !sleepUntilDone(current.ctx, replacementInterval) || !isReady || s.getReplacementTimeout(current) != timeout {
		cancel(nil)
		return
	}
	s.replacement.Store(&replacementStream{ctx, cancel, rpc, state})
	current.hasLeft.Store(timeout != maxIdleLinkDelay || s.adminCallCount.Load() > 0)
	cause := status.Errorf(codes.Unavailable, "gateway %s is silent or not ready, and another behind that address is ready", s.getURL())
	// If current has ended for another cause, its successor may have opened already.
	if current.cancel(cause); !errors.Is(context.Cause(current.ctx), cause) && s.replacement.Swap(nil) != nil {
		cancel(nil)
	}
}
