package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// silenceFixture is an active monitor with the peers "a" and "b".
type silenceFixture struct {
	world           *simworld.World
	local           *Monitor
	peers           map[string]*Monitor
	tick, downCount int
}

func newSilenceFixture() *silenceFixture {
	f := &silenceFixture{world: simworld.New(1)}
	newMonitor := func(store protocol.StoreID, name string) *Monitor {
		return NewMonitor(Options{
			Loop: f.world.NewProcess(name), Store: store, ObservedCounters: NewObservedCounters(), SendHeartbeat: func(*Peer) {},
			OnChange: func(peer *Peer) {
				if store == 1 && !peer.IsUp() {
					f.downCount++
				}
			},
		})
	}
	f.local, f.peers = newMonitor(1, "local"), map[string]*Monitor{"a": newMonitor(2, "a"), "b": newMonitor(3, "b")}
	f.local.SetActive(true)
	f.local.Watch("a")
	f.local.Watch("b")
	f.runFor(time.Second)
	return f
}

// runFor exchanges frames with all peers but silentNames, and returns the number of timeouts.
func (f *silenceFixture) runFor(duration time.Duration, silentNames ...string) (downCount int) {
	f.downCount = 0
	for endTime := f.world.Now() + duration; f.world.Now() < endTime; f.tick++ {
		f.world.RunFor(protocol.Timing{}.GetHeartbeatInterval())
		f.local.Tick(f.tick)
		for name, peer := range f.peers {
			if !slices.Contains(silentNames, name) {
				reader := codec.NewReader(f.local.AppendHeader(nil, f.local.getPeer(name)))
				peer.ReadHeader("local", &reader)
				reader = codec.NewReader(peer.AppendHeader(nil, peer.getPeer("local")))
				f.local.ReadHeader(name, &reader)
			}
		}
	}
	return f.downCount
}

// pausePeers silences the named peers in turn, for 500 ms each and 20 times in all. The local loop pauses before each.
func (f *silenceFixture) pausePeers(names ...string) (downCount int) {
	for index := range 20 {
		f.world.RunFor(minBusyTickDelay)
		f.runFor(100 * time.Millisecond)
		downCount += f.runFor(500*time.Millisecond, names[index%len(names)]) + f.runFor(200*time.Millisecond)
	}
	return downCount
}

func TestTimeoutGrowsWhileSeveralPeersKeepPausing(t *testing.T) {
	f := newSilenceFixture()
	require.Equal(t, minEpisodeCount, f.pausePeers("a", "b"))
	require.Zero(t, f.pausePeers("a", "b"))
	require.Equal(t, 1, f.runFor(600*time.Millisecond, "a"), "a dead peer")
	f.runFor(silenceWindow + time.Second)
	require.Equal(t, 1, f.runFor(300*time.Millisecond, "a"))
}

func TestTimeoutStaysForOnePausingPeerAndForOneInterruption(t *testing.T) {
	require.Equal(t, 20, newSilenceFixture().pausePeers("a"))
	f := newSilenceFixture()
	require.Equal(t, 2, f.runFor(500*time.Millisecond, "a", "b"))
	f.runFor(time.Second)
	require.Equal(t, 1, f.runFor(300*time.Millisecond, "a"))
}

func TestTimeoutStaysWhileTheOwnLinkFlaps(t *testing.T) {
	f := newSilenceFixture()
	for range 9 {
		require.Equal(t, 2, f.runFor(time.Second, "a", "b"))
		f.runFor(200 * time.Millisecond)
	}
	require.Equal(t, 1, f.runFor(300*time.Millisecond, "a"))
}
