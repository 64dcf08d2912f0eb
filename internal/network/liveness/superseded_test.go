package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// testStore goes on after a rollback, so that a test can see what its peers do.
type testStore struct {
	*Monitor
	rollbackErr error
}

func startTestStore(world *simworld.World, name string, id protocol.StoreID, counter uint64, observedCounters *ObservedCounters) *testStore {
	store := new(testStore)
	store.Monitor = NewMonitor(Options{
		Loop: world.NewProcess(name), Store: id, Counter: counter, ObservedCounters: observedCounters,
		SendHeartbeat: func(*Peer) {}, OnChange: func(*Peer) {}, OnRollback: func(err error) { store.rollbackErr = err },
	})
	store.SetCounter(counter + StartIncrement)
	return store
}

// exchangeFrames reports whether s has then accepted any frame of other.
func (s *testStore) exchangeFrames(other *testStore) (hasAccepted bool) {
	deliverFrame := func(sender, recipient *testStore) bool {
		reader := codec.NewReader(sender.AppendHeader(nil, sender.getPeer("peer")))
		return recipient.ReadHeader("peer", &reader) != nil
	}
	for range 3 {
		hasAccepted = deliverFrame(other, s) || hasAccepted
		deliverFrame(s, other)
	}
	return hasAccepted
}

func TestPeerRefusesOriginalOfCopiedStore(t *testing.T) {
	world, observedCounters := simworld.New(1), NewObservedCounters()
	peer, original := startTestStore(world, "peer", 1, 1, observedCounters), startTestStore(world, "original", 2, 1, NewObservedCounters())
	require.True(t, peer.exchangeFrames(original))
	moved := startTestStore(world, "moved", 2, original.counter, NewObservedCounters())
	require.True(t, peer.exchangeFrames(moved))

	peer = startTestStore(world, "restarted", 1, peer.counter, observedCounters)
	original.SetCounter(original.counter + 1_000_000)
	require.False(t, peer.exchangeFrames(original))
	require.ErrorContains(t, original.rollbackErr, "has seen sync counter")
	require.True(t, peer.exchangeFrames(moved))
	require.NoError(t, moved.rollbackErr)
	require.NoError(t, peer.rollbackErr)
}

func TestGatewayRefusesOriginalOfCopiedStore(t *testing.T) {
	var answers []counterMessage
	gateway := NewGatewayCounterObserver(7, func(_ string, frame []byte) {
		reader := codec.NewReader(frame[1:])
		answers = append(answers, readCounterMessage(&reader))
	})
	isRefused := func(counter uint64) bool {
		gateway.HandleFrame("node", (&counterMessage{sender: 2, recipient: 7, counter: counter}).encodeFrame(), nil)
		return gateway.IsSuperseded("node")
	}
	require.False(t, isRefused(2*StartIncrement+9))
	require.False(t, isRefused(2*StartIncrement+8), "a delayed report")
	require.True(t, isRefused(StartIncrement+1000))
	require.Equal(t, []counterMessage{{isAnswer: true, sender: 7, counter: 2*StartIncrement + 9}}, answers)
	require.False(t, isRefused(2*StartIncrement+9))
}
