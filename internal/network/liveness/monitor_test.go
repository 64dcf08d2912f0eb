package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestDelayedFrameOfEarlierIncarnationIsDropped(t *testing.T) {
	loop := simworld.New(1).NewProcess("node")
	newMonitor := func(store protocol.StoreID) *Monitor {
		return NewMonitor(Options{Loop: loop, Store: store, ObservedCounters: NewObservedCounters(), SendHeartbeat: func(*Peer) {}, OnChange: func(*Peer) {}})
	}
	encodeFrame := func(sender *Monitor) []byte { return sender.AppendHeader(nil, sender.getPeer("peer")) }
	isAccepted := func(recipient *Monitor, frame []byte) bool {
		reader := codec.NewReader(frame)
		return recipient.ReadHeader("peer", &reader) != nil
	}
	leader := newMonitor(1)
	connectFollower := func(follower *Monitor) {
		for range 2 {
			isAccepted(leader, encodeFrame(follower))
			isAccepted(follower, encodeFrame(leader))
		}
		require.True(t, isAccepted(leader, encodeFrame(follower)))
	}
	earlier, restarted := newMonitor(2), newMonitor(2)
	connectFollower(earlier)
	delayedFrame := encodeFrame(earlier)
	connectFollower(restarted)
	require.False(t, isAccepted(leader, delayedFrame))
	require.False(t, isAccepted(leader, delayedFrame), "a duplicate")
	connectFollower(restarted)
}
