package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeRefusesAReplacedGatewayAlsoOnAnOpenConnection(t *testing.T) {
	issuer := newAuthority(t)
	node := issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	startGateway := func(name string, generation uint64) (*endpoint, chan error) {
		return startRefusable(t, Options{TLS: issuer.newConfig(t, GatewayUnit, name), IsGateway: true, ServerGeneration: generation})
	}
	requireAccepted := func(gateway *endpoint) {
		gateway.Send(node.name, []byte("accepted"))
		require.Equal(t, []byte("accepted"), receiveValue(t, node.events).frame)
	}
	replaced, result := startGateway("first", 6)
	requireAccepted(replaced)

	node.SetGatewayGenerations(map[string]uint64{"first": 7})
	require.Equal(t, event{peer: node.name}, receiveValue(t, replaced.events))
	require.Nil(t, receiveValue(t, node.events).frame)
	replaced.Send(node.name, []byte("refused"))
	require.ErrorIs(t, receiveValue(t, result), ErrReplacedGateway)
	for name, generation := range map[string]uint64{"first": 7, "second": 0} {
		gateway, _ := startGateway(name, generation)
		requireAccepted(gateway)
	}
}
