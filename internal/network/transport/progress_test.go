package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/network/protocol"
)

// startWithManualIntervals returns a connected pair whose intervals end only by endInterval.
func startWithManualIntervals(t *testing.T, listener net.Listener) (node, gateway *endpoint) {
	issuer := newAuthority(t)
	node, gateway = issuer.newNode(t, listener), issuer.newGateway(t)
	node.options.Timing.Scale, gateway.options.Timing.Scale = 1000, 1000
	node.startNetwork(t)
	gateway.startNetwork(t).Send(node.name, []byte("open"))
	receiveValue(t, node.events)
	return node, gateway
}

func (e *endpoint) endInterval(t *testing.T) {
	done := make(chan bool)
	e.options.Loop.Post(func() {
		e.checkProgress()
		done <- true
	})
	receiveValue(t, done)
}

func TestStalledConnectionIsReplaced(t *testing.T) {
	listener := newRecordingListener(t)
	node, gateway := startWithManualIntervals(t, listener)
	// The node's kernel goes on acknowledging segments, as that of a stalled proxy does.
	unblock := make(chan struct{})
	node.options.Loop.Post(func() { <-unblock })
	for range stallIntervalCount {
		gateway.Send(node.name, []byte("stalled"))
		gateway.waitForWriter(t, node.name)
		gateway.endInterval(t)
	}
	close(unblock)
	require.Equal(t, event{peer: node.name}, receiveValue(t, gateway.events))
	require.Contains(t, receiveValue(t, gateway.logLines), "closing a stalled connection")
	gateway.Send(node.name, []byte("redialed"))
	for string(receiveValue(t, node.events).frame) != "redialed" {
		t.Log("an event of the first connection arrived")
	}
	require.Len(t, listener.sockets, 2)
}

// waitForWriter waits until the current connection to peerName has sent in this interval.
func (e *endpoint) waitForWriter(t *testing.T, peerName string) {
	require.Eventually(t, e.getConnection(peerName).hasSent.Load, eventTimeout, time.Millisecond)
}

func TestConnectionWithFramesInOneDirectionStaysOpen(t *testing.T) {
	node, gateway := startWithManualIntervals(t, listenLoopback(t))
	link := gateway.getConnection(node.name)
	for index := 1; index <= 3*stallIntervalCount; index++ {
		gateway.Send(node.name, []byte("request"))
		require.Equal(t, "request", string(receiveValue(t, node.events).frame))
		if node.endInterval(t); index%acknowledgementIntervalCount == 0 {
			require.Eventually(t, link.hasReceived.Load, eventTimeout, time.Millisecond)
		}
		gateway.endInterval(t)
	}
	require.NoError(t, link.ctx.Err())
	require.Empty(t, gateway.events)
}

func TestSlowAndThenFailingResolverDoesNotPreventConnections(t *testing.T) {
	issuer := newAuthority(t)
	node, gateway := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newGateway(t)
	gateway.options.Timing = protocol.Timing{Scale: 2}
	var hasResolved atomic.Bool
	gateway.lookUpHost = func(ctx context.Context, host string) ([]string, error) {
		if hasResolved.Swap(true) {
			return nil, errors.New("server failure")
		}
		wait.Sleep(ctx, gateway.options.Timing.Apply(connectTimeout)+100*time.Millisecond)
		return []string{host}, ctx.Err()
	}
	gateway.startNetwork(t)
	for range 2 {
		gateway.Send(node.name, []byte("request"))
		require.Equal(t, "request", string(receiveValue(t, node.events).frame))
		gateway.getConnection(node.name).close()
		receiveValue(t, gateway.events)
		receiveValue(t, node.events)
	}
	require.Contains(t, receiveValue(t, gateway.logLines), "cannot resolve a host name")
}

func TestHungResolverDoesNotDelayRedial(t *testing.T) {
	issuer := newAuthority(t)
	node, gateway := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newGateway(t)
	var lookupCount, endedCount atomic.Int32
	gateway.lookUpHost = func(ctx context.Context, host string) ([]string, error) {
		if lookupCount.Add(1) > 1 {
			<-ctx.Done()
			endedCount.Add(1)
		}
		return []string{host}, ctx.Err()
	}
	gateway.startNetwork(t)
	for range 3 {
		gateway.Send(node.name, []byte("request"))
		require.Equal(t, "request", string(receiveValue(t, node.events).frame))
		gateway.getConnection(node.name).close()
		receiveValue(t, gateway.events)
		receiveValue(t, node.events)
	}
	require.Zero(t, endedCount.Load(), "a dial waited for lookupTimeout")
	require.LessOrEqual(t, lookupCount.Load(), int32(2), "the dials share one pending lookup")
}

func TestLaterDialUsesResultOfSlowLookup(t *testing.T) {
	gateway, release := newAuthority(t).newGateway(t), make(chan struct{})
	gateway.lookUpHost = func(context.Context, string) ([]string, error) {
		<-release
		return []string{"new"}, nil
	}
	gateway.ctx = t.Context()
	remote := &peer{ipAddresses: []string{"previous"}}
	require.NoError(t, gateway.resolvePeer(remote, "host"))
	require.Equal(t, []string{"previous"}, remote.ipAddresses)
	close(release)
	<-remote.lookup.done
	require.Eventually(t, func() bool { return gateway.resolvePeer(remote, "host") == nil && remote.ipAddresses[0] == "new" }, eventTimeout, time.Millisecond)
}
