package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/versions"
)

func TestFramesArriveInOrderInBothDirectionsOverOneConnection(t *testing.T) {
	issuer, firstListener := newAuthority(t), newRecordingListener(t)
	first, second := issuer.newNode(t, firstListener).startNetwork(t), issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	sizes := []int{1, maxRecordPayload - frameHeaderSize - 1, 2, maxRecordPayload, 3, maxWriteSize + 1, 4, 5 << 20, 5}
	for _, direction := range [][2]*endpoint{{first, second}, {second, first}, {first, first}} {
		sender, receiver := direction[0], direction[1]
		for index, size := range sizes {
			sender.Send(receiver.name, bytes.Repeat([]byte{byte(index)}, size))
		}
		for index, size := range sizes {
			received := receiveValue(t, receiver.events)
			require.Equal(t, sender.name, received.peer)
			require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size), received.frame), "size=%d", size)
		}
	}
	require.Empty(t, firstListener.sockets)
}

func TestEachGatewayConnectionHasItsOwnName(t *testing.T) {
	issuer := newAuthority(t)
	node := issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	gateways := []*endpoint{issuer.newGateway(t).startNetwork(t), issuer.newGateway(t).startNetwork(t)}
	var names []string
	for _, gateway := range gateways {
		gateway.Send(node.name, []byte("request"))
		name := receiveValue(t, node.events).peer
		require.False(t, IsNode(name))
		require.NotContains(t, names, name)
		names = append(names, name)
		node.Send(name, []byte(name))
		require.Equal(t, event{node.name, []byte(name)}, receiveValue(t, gateway.events))
	}
	gateways[0].stop()
	require.Equal(t, event{peer: names[0]}, receiveValue(t, node.events))
	node.Send(names[0], []byte("dropped"))
	node.mutex.Lock()
	defer node.mutex.Unlock()
	require.Len(t, node.peers, 1)
}

func TestSimultaneousDialReportsNoDisconnect(t *testing.T) {
	issuer := newAuthority(t)
	for range 20 {
		nodes := []*endpoint{issuer.newNode(t, listenLoopback(t)), issuer.newNode(t, listenLoopback(t))}
		nodes[0].Send(nodes[1].name, []byte{0})
		nodes[1].Send(nodes[0].name, []byte{0})
		nodes[0].startNetwork(t)
		nodes[1].startNetwork(t)
		for round := range byte(20) {
			for index, node := range nodes {
				require.Equal(t, event{nodes[1-index].name, []byte{round}}, receiveValue(t, node.events))
			}
			nodes[0].Send(nodes[1].name, []byte{round + 1})
			nodes[1].Send(nodes[0].name, []byte{round + 1})
		}
	}
}

func TestClosedConnectionIsReportedAndRedialed(t *testing.T) {
	issuer := newAuthority(t)
	node, gateway := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newGateway(t).startNetwork(t)
	for range 3 {
		gateway.Send(node.name, []byte("request"))
		received := receiveValue(t, node.events)
		require.Equal(t, "request", string(received.frame))
		node.getConnection(received.peer).close()
		require.Equal(t, event{peer: received.peer}, receiveValue(t, node.events))
		require.Equal(t, event{peer: node.name}, receiveValue(t, gateway.events))
	}
}

func TestFailedDialIsReported(t *testing.T) {
	gateway := newAuthority(t).newGateway(t).startNetwork(t)
	const address = "address without a port"
	for range 2 {
		gateway.Send(address, []byte("request"))
		require.Equal(t, event{peer: address}, receiveValue(t, gateway.events))
	}
}

func TestIdleConnectionIsClosed(t *testing.T) {
	issuer := newAuthority(t)
	node, gateway := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newGateway(t)
	gateway.idleTimeout = 50 * time.Millisecond
	gateway.startNetwork(t).Send(node.name, []byte("request"))
	require.Equal(t, event{peer: node.name}, receiveValue(t, gateway.events))
}

func TestWrongCertificateIsRefused(t *testing.T) {
	issuer, foreignIssuer := newAuthority(t), newAuthority(t)
	for name, scenario := range map[string]struct {
		getServerConfig func(address string) *tls.Config
		clientConfig    *tls.Config
		expectedMessage string
	}{
		"server has another address": {
			getServerConfig: func(string) *tls.Config { return issuer.newConfig(t, NodeUnit, "127.0.0.1:1") },
			expectedMessage: "expected the node with advertised address",
		},
		"server is a gateway": {
			getServerConfig: func(address string) *tls.Config { return issuer.newConfig(t, GatewayUnit, address) },
			expectedMessage: "expected the node with advertised address",
		},
		"server has another CA": {
			getServerConfig: func(address string) *tls.Config { return foreignIssuer.newConfig(t, NodeUnit, address) },
			expectedMessage: "unknown authority",
		},
		"client has another CA":     {clientConfig: foreignIssuer.newConfig(t, GatewayUnit, "first"), expectedMessage: "unknown authority"},
		"client has no certificate": {clientConfig: &tls.Config{MinVersion: tls.VersionTLS13}, expectedMessage: "didn't provide a certificate"},
		"client has no role":        {clientConfig: issuer.newConfig(t, "client", "first"), expectedMessage: "neither a node nor a gateway"},
	} {
		t.Run(name, func(t *testing.T) {
			listener := listenLoopback(t)
			node, gateway := issuer.newNode(t, listener), issuer.newGateway(t)
			verifier := node
			if scenario.clientConfig == nil {
				node, verifier = newEndpoint(Options{Name: node.name, Listener: listener, TLS: scenario.getServerConfig(node.name)}), gateway
			} else {
				scenario.clientConfig.RootCAs = gateway.tlsConfig.RootCAs
				gateway = newEndpoint(Options{TLS: scenario.clientConfig})
			}
			node.startNetwork(t)
			gateway.startNetwork(t).Send(node.name, []byte("request"))
			require.Equal(t, event{peer: node.name}, receiveValue(t, gateway.events))
			require.Contains(t, receiveValue(t, verifier.logLines), scenario.expectedMessage)
			require.Empty(t, node.events)
		})
	}
}

func TestInvalidStreamIsClosed(t *testing.T) {
	hello := newHello(versions.NewTracker(0)).encodeHello()
	for expectedMessage, stream := range map[string][]byte{
		"wire version=1, which cannot run": []byte("kalden\x00\x01"),
		"wire version=2, which cannot run": []byte("kalden\x00\x02"),
		"wire versions 3 to 3 and":         []byte("kalden\x00\x03\x00\x03\x00\x00"),
		"version=99: upgrade this process": []byte("kalden\x00\x63\x00\x03\x00\x63"),
		"not the node protocol":            []byte("GET / HT"),
		"frame size=0 is":                  binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(bytes.Clone(hello), 1), 0),
		"frame size=67108865 is":           binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(bytes.Clone(hello), 1), MaxFrameSize+1),
	} {
		t.Run(strings.TrimSpace(expectedMessage), func(t *testing.T) {
			issuer := newAuthority(t)
			node := issuer.newNode(t, listenLoopback(t)).startNetwork(t)
			dialer := tls.Dialer{Config: issuer.newConfig(t, GatewayUnit, "first")}
			socket, err := dialer.DialContext(t.Context(), "tcp", node.name)
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			require.NoError(t, socket.SetDeadline(time.Now().Add(eventTimeout)))
			_, err = socket.Write(stream)
			require.NoError(t, err)
			received, err := io.ReadAll(socket)
			require.NoError(t, err)
			expected := hello
			if bytes.HasPrefix(stream, hello) {
				expected = binary.BigEndian.AppendUint64(bytes.Clone(hello), uint64(node.process))
			}
			require.Equal(t, expected, received)
			require.Contains(t, receiveValue(t, node.logLines), expectedMessage)
		})
	}
}

func TestBlockedLoopBoundsReceivedAndQueuedBytes(t *testing.T) {
	runWithEachReader(t, testBlockedLoop)
}

func testBlockedLoop(t *testing.T, node, gateway *endpoint) {
	// Holding all but 2 MiB of the budget stands for earlier frames, and keeps the test small.
	require.True(t, node.unhandledBytes.TryAcquire(maxUnhandledBytes-2<<20))
	unblock := make(chan struct{})
	node.options.Loop.Post(func() { <-unblock })
	frame := make([]byte, 1<<20)
	const sentCount = 1000
	for range sentCount {
		gateway.Send(node.name, frame)
		time.Sleep(100 * time.Microsecond)
	}
	close(unblock)
	receivedCount := 0
	for len(receiveValue(t, node.events).frame) == len(frame) {
		receivedCount++
		gateway.Send(node.name, []byte("end"))
	}
	// The send queue, the batch being written, the kernel's buffers and the receive budget.
	require.Less(t, receivedCount, 3*maxQueuedBytes/len(frame))
	require.Eventually(t, func() bool { return gateway.unsentBytes.Load() == 0 }, time.Minute, time.Millisecond)
}

// runWithEachReader runs test with sockets that the loop reads, and with sockets that goroutines read.
func runWithEachReader(t *testing.T, test func(t *testing.T, node, gateway *endpoint)) {
	for _, reader := range []string{"loop", "goroutine"} {
		t.Run(reader, func(t *testing.T) {
			issuer := newAuthority(t)
			node, gateway := issuer.newNode(t, listenLoopback(t)), issuer.newGateway(t)
			if reader == "goroutine" {
				node.watcher, gateway.watcher = nil, nil
			}
			test(t, node.startNetwork(t), gateway.startNetwork(t))
		})
	}
}

func TestSendDoesNotBlockOnFullSocketAndKeepsTheOrder(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, node, gateway *endpoint) {
		gateway.Send(node.name, []byte("open"))
		receiveValue(t, node.events)
		unblock, sent := make(chan struct{}), make(chan bool)
		node.options.Loop.Post(func() { <-unblock })
		// Each frame has a batch of its own, so it is written directly until the kernel's buffers are full.
		const frameCount, frameSize = 2000, maxDirectWriteSize - 1
		buildFrame := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, frameSize) }
		for index := range frameCount {
			gateway.options.Loop.Post(func() {
				gateway.Send(node.name, buildFrame(index))
				sent <- true
			})
			receiveValue(t, sent)
		}
		close(unblock)
		for index := range frameCount {
			require.True(t, bytes.Equal(buildFrame(index), receiveValue(t, node.events).frame), "index=%d", index)
		}
	})
}

func TestStoppingEndsBlockedWrite(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, node, gateway *endpoint) {
		gateway.Send(node.name, []byte("open"))
		name := receiveValue(t, node.events).peer
		require.True(t, node.unhandledBytes.TryAcquire(maxUnhandledBytes-1<<10))
		unblock := make(chan struct{})
		node.options.Loop.Post(func() { <-unblock })
		for range 24 {
			gateway.Send(node.name, make([]byte, 1<<20))
		}
		time.Sleep(100 * time.Millisecond)
		gateway.stop()
		node.unhandledBytes.Release(maxUnhandledBytes - 1<<10)
		close(unblock)
		for received := receiveValue(t, node.events); received.frame != nil; received = receiveValue(t, node.events) {
			require.Equal(t, name, received.peer)
		}
	})
}

func TestRecordsOfOneBatchShareOneWrite(t *testing.T) {
	issuer := newAuthority(t)
	node, gateway := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newGateway(t).startNetwork(t)
	gateway.Send(node.name, []byte("open"))
	receiveValue(t, node.events)
	link, writeCount := gateway.getConnection(node.name), 0
	link.writeMutex.Lock()
	defer link.writeMutex.Unlock()
	frames := slices.Repeat([][]byte{make([]byte, maxRecordPayload)}, maxWriteSize/maxRecordPayload-1)
	require.NoError(t, link.writeBatch(frames, func(data []byte) (int, error) {
		writeCount++
		return len(data), nil
	}))
	require.Equal(t, 1, writeCount)
}

// BenchmarkSend measures one-way frames over loopback TLS, in bursts of 100.
func BenchmarkSend(b *testing.B) {
	issuer := newAuthority(b)
	node, gateway := issuer.newNode(b, listenLoopback(b)).startNetwork(b), issuer.newGateway(b).startNetwork(b)
	for name, size := range map[string]int{"100B": 100, "64KiB": 64 << 10} {
		b.Run(name, func(b *testing.B) {
			const burstSize = 100
			frame := make([]byte, size)
			b.SetBytes(int64(size))
			for sentCount := 0; sentCount < b.N; sentCount += burstSize {
				for range burstSize {
					gateway.Send(node.name, frame)
				}
				for range burstSize {
					<-node.events
				}
			}
		})
	}
}
