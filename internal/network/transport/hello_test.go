package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

func TestNegotiationIsSymmetric(t *testing.T) {
	for _, scenario := range []struct {
		older, newer               hello
		olderMessage, newerMessage string
	}{
		{older: hello{3, 3, 0}, newer: hello{4, 3, 0}},
		{older: hello{3, 3, 3}, newer: hello{4, 3, 3}},
		{older: hello{4, 3, 0}, newer: hello{5, 4, 4}},
		{older: hello{6, 5, 3}, newer: hello{6, 5, 3}}, // All processes were stopped and upgraded together.
		{hello{3, 3, 3}, hello{4, 3, 4}, "version=4: upgrade this process", "version=4: upgrade the peer"},
		{hello{4, 3, 3}, hello{5, 4, 0}, "a release that supports both", "a release that supports both"},
		{hello{3, 3, 0}, hello{6, 5, 0}, "a release that supports both", "a release that supports both"},
	} {
		olderErr, newerErr := negotiateVersion(scenario.older, scenario.newer), negotiateVersion(scenario.newer, scenario.older)
		if scenario.olderMessage == "" {
			require.NoError(t, olderErr)
			require.NoError(t, newerErr)
		} else {
			require.ErrorContains(t, olderErr, scenario.olderMessage)
			require.ErrorContains(t, newerErr, scenario.newerMessage)
		}
	}
}

func TestRaiseClosesConnectionOfOutdatedPeer(t *testing.T) {
	issuer := newAuthority(t)
	node := issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	socket, err := tls.Dial("tcp", node.name, issuer.newConfig(t, GatewayUnit, "first"))
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(eventTimeout)))
	_, err = exchangeHello(socket, versions.NewTracker(versions.Latest))
	require.NoError(t, err)
	_, err = exchangeProcessIDs(socket, 1)
	require.NoError(t, err)
	receiveValue(t, node.options.Version.GetRaiseSignal())
	require.Equal(t, versions.Latest, node.options.Version.GetKnown())

	node.options.Version.ObserveVersion(versions.Latest + 1)
	_, err = io.ReadAll(socket)
	require.NoError(t, err)
	require.Contains(t, receiveValue(t, node.logLines), errOutdatedPeer.Error())
}

// FuzzHello requires that only a complete hello with a common version is accepted, and that the exchange
// consumes nothing else.
func FuzzHello(f *testing.F) {
	own := newHello(versions.NewTracker(0)).encodeHello()
	for _, seed := range []string{string(own), string(own) + "frame", "", "kalden\x00", "kalden\x00\x02", "kalden\xff\xff\x00\x03\x00\x00", "kalden\xff\xff\xff\xff\x00\x00", "GET / HTTP/1.1"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, received []byte) {
		var sent bytes.Buffer
		input, tracker := bytes.NewReader(received), versions.NewTracker(0)
		peerLatest, err := exchangeHello(struct {
			io.Reader
			io.Writer
		}{input, &sent}, tracker)
		require.Equal(t, own, sent.Bytes())
		require.GreaterOrEqual(t, input.Len(), len(received)-len(own))
		if bytes.HasPrefix(received, own) {
			require.NoError(t, err)
		}
		if err == nil {
			require.True(t, bytes.HasPrefix(received, []byte(helloMagic)))
			require.Equal(t, len(received)-len(own), input.Len())
			require.NoError(t, tracker.CheckBinary())
			require.GreaterOrEqual(t, peerLatest, tracker.GetActive())
		}
	})
}

// startOldNode answers each connection with the hello of wire version 3, and returns its address.
func startOldNode(t *testing.T, issuer *authority) string {
	listener := listenLoopback(t)
	t.Cleanup(func() { _ = listener.Close() })
	config := issuer.newConfig(t, NodeUnit, listener.Addr().String())
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			secured := tls.Server(socket, config)
			_, _ = secured.Write(hello{3, 3, 3}.encodeHello())
			_, _ = readHello(secured)
			_ = secured.Close()
		}
	}()
	return listener.Addr().String()
}

func TestOnlyARunningClusterOfAnotherVersionIsRefused(t *testing.T) {
	issuer, closed := newAuthority(t), listenLoopback(t)
	oldAddress, node := startOldNode(t, issuer), issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	require.NoError(t, closed.Close())
	checkCluster := func(addresses ...string) error {
		_, err := ProbeCluster(t.Context(), append(addresses, closed.Addr().String()), issuer.newConfig(t, GatewayUnit, "first"), protocol.Timing{})
		return err
	}
	require.NoError(t, checkCluster())
	require.NoError(t, checkCluster(node.name))
	require.ErrorContains(t, checkCluster(oldAddress, node.name), "the cluster has version=3: stop all processes")
	node.options.Version.ObserveVersion(versions.Oldest)
	require.NoError(t, checkCluster(oldAddress, node.name), "the old node has missed the upgrade")
	node.options.Version.ObserveVersion(versions.Latest + 1)
	require.ErrorContains(t, checkCluster(node.name), "install a newer kalden")
}
