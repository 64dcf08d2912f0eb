package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// echoNode answers each request, and records the second byte of every frame.
type echoNode struct {
	process     *simworld.Process
	network     *Network
	received    map[byte]bool
	disconnects []string
	// isDestinationSilent is cleared by any frame.
	isDestinationSilent bool
}

func (e *echoNode) HandleFrame(peer string, frame []byte) {
	if !e.network.HandleFrame(peer, frame) {
		e.recordFrame(peer, frame)
	}
}

func (e *echoNode) HandleDisconnect(peer string) { e.network.HandleDisconnect(peer) }

func (e *echoNode) recordFrame(peer string, frame []byte) {
	e.isDestinationSilent = false
	if e.received[frame[1]] = true; frame[0] == protocol.FrameRequest {
		e.network.Send(peer, []byte{protocol.FrameResponse, frame[1]})
	}
}

type fixture struct {
	world                              *simworld.World
	origin, first, second, destination *echoNode
	cutLink                            [2]string
	directCount                        int
	lastRequest                        byte
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{world: simworld.New(1)}
	startNode := func(address string, forwarders ...string) *echoNode {
		e := &echoNode{process: f.world.NewProcess(address), received: map[byte]bool{}}
		e.process.Handler, e.network = e, New(Options{
			Loop: e.process, Direct: e.process, Address: address, Forwarders: forwarders, OnFrame: e.recordFrame,
			ShouldForward: func(string, []byte) bool { return true },
			IsSilent:      func(string) bool { return e.isDestinationSilent },
			ListLivePeers: func() []string { return []string{"destination", "first"} },
			OnDisconnect:  func(peer string) { e.disconnects = append(e.disconnects, peer) },
		})
		return e
	}
	f.origin, f.first, f.second, f.destination = startNode("origin", "first", "second"), startNode("first"), startNode("second"), startNode("destination")
	f.world.Route = func(from, to string, _ []byte) []time.Duration {
		switch [2]string{from, to} {
		case f.cutLink:
			return nil
		case [2]string{"origin", "destination"}, [2]string{"destination", "origin"}:
			f.directCount++
		}
		return []time.Duration{time.Millisecond}
	}
	f.requireEcho(t, 10*time.Millisecond)
	return f
}

func (f *fixture) requireEcho(t *testing.T, timeout time.Duration) {
	t.Helper()
	f.lastRequest++
	f.origin.network.Send("destination", []byte{protocol.FrameRequest, f.lastRequest})
	require.True(t, f.world.RunUntil(timeout, func() bool { return f.origin.received[f.lastRequest] }))
	f.world.RunFor(time.Second)
}

func TestNoRequestIsLostWithItsForwarder(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"killed":               func(f *fixture) { f.first.process.Kill(true) },
		"paused":               func(f *fixture) { f.first.process.SetPaused(true) },
		"cut to destination":   func(f *fixture) { f.cutLink = [2]string{"first", "destination"} },
		"cut from destination": func(f *fixture) { f.cutLink = [2]string{"destination", "first"} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			injectFault(f)
			f.requireEcho(t, acknowledgementTimeout+10*time.Millisecond)
			f.requireEcho(t, 10*time.Millisecond)
			require.Zero(t, f.directCount)
		})
	}
}

func TestRequestsAreDirectOnlyWhileNoForwarderWorks(t *testing.T) {
	f := newFixture(t)
	f.first.process.SetPaused(true)
	f.second.process.SetPaused(true)
	f.requireEcho(t, 2*acknowledgementTimeout+10*time.Millisecond)
	f.requireEcho(t, 10*time.Millisecond)
	require.Equal(t, 4, f.directCount)
	f.second.process.SetPaused(false)
	f.requireEcho(t, 10*time.Millisecond)
	f.directCount = 0
	f.requireEcho(t, 10*time.Millisecond)
	require.Zero(t, f.directCount)
}

func TestBothEndsLearnOfAFailedPath(t *testing.T) {
	f := newFixture(t)
	f.first.process.Kill(true)
	f.world.RunFor(5 * time.Millisecond)
	require.Equal(t, []string{"destination"}, f.origin.disconnects)
	require.Equal(t, []string{"origin"}, f.destination.disconnects)
	f.requireEcho(t, 10*time.Millisecond)
	f.origin.process.Kill(true)
	f.world.RunFor(5 * time.Millisecond)
	require.Equal(t, []string{"origin", "origin"}, f.destination.disconnects)
}

func TestDetourLastsUntilTheDirectLinkReturns(t *testing.T) {
	for _, cutLink := range [][2]string{{"second", "destination"}, {"destination", "second"}} {
		f := newFixture(t)
		f.origin, f.cutLink, f.second.isDestinationSilent = f.second, cutLink, true
		for range 3 {
			f.requireEcho(t, 10*time.Millisecond)
			require.True(t, f.origin.network.HasDetour("destination"))
		}
		f.cutLink = [2]string{}
		f.requireEcho(t, 10*time.Millisecond)
		f.first.process.SetPaused(true)
		f.requireEcho(t, 10*time.Millisecond)
	}
}

func TestSlowPathFailsOnlyOncePerForwarder(t *testing.T) {
	f := newFixture(t)
	f.world.Route = func(_, to string, _ []byte) []time.Duration {
		if to == "destination" {
			return []time.Duration{3 * acknowledgementTimeout / 2}
		}
		return []time.Duration{time.Millisecond}
	}
	for range 5 {
		f.requireEcho(t, 2*acknowledgementTimeout)
	}
	require.Len(t, f.origin.disconnects, 2)
}

func TestNodeWhoseForwardersAreCutOffTooTakesADetour(t *testing.T) {
	f := newFixture(t)
	f.origin.network.options.Forwarders = []string{"second"}
	f.world.Route = func(from, to string, _ []byte) []time.Duration {
		if to == "destination" && from != "first" {
			return nil
		}
		return []time.Duration{time.Millisecond}
	}
	f.origin.network.Send("destination", []byte{protocol.FrameRequest, 0})
	f.world.RunFor(time.Second)
	f.origin.isDestinationSilent = true
	for range 3 {
		f.requireEcho(t, 10*time.Millisecond)
	}
}
