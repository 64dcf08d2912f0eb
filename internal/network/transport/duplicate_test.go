package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// startDuplicate runs a process that has a certificate for address, but listens elsewhere. It returns the result of Run.
func (a *authority) startDuplicate(t *testing.T, address string) (*endpoint, chan error) {
	return startRefusable(t, Options{Name: address, Listener: listenLoopback(t), TLS: a.newConfig(t, NodeUnit, address)})
}

// startRefusable runs a process, and returns the result of Run.
func startRefusable(t *testing.T, options Options) (*endpoint, chan error) {
	duplicate, result := newEndpoint(options), make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	go duplicate.options.Loop.(*eventloop.Runner).Run(ctx)
	go func() {
		defer cancel()
		result <- duplicate.Run(ctx, duplicate)
	}()
	return duplicate, result
}

func TestProcessAtTheAddressPrevailsOverDuplicate(t *testing.T) {
	for name, isDuplicateFirst := range map[string]bool{"duplicate connects first": true, "duplicate connects last": false} {
		t.Run(name, func(t *testing.T) {
			issuer := newAuthority(t)
			observer, owner := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newNode(t, listenLoopback(t)).startNetwork(t)
			duplicate, result := issuer.startDuplicate(t, owner.name)
			if isDuplicateFirst {
				duplicate.Send(observer.name, []byte("duplicate"))
				require.Equal(t, event{owner.name, []byte("duplicate")}, receiveValue(t, observer.events))
			}
			owner.Send(observer.name, []byte("owner"))
			require.Equal(t, event{owner.name, []byte("owner")}, receiveValue(t, observer.events))
			if isDuplicateFirst {
				require.Equal(t, event{peer: observer.name}, receiveValue(t, duplicate.events))
			}

			duplicate.Send(observer.name, []byte("duplicate"))
			require.ErrorIs(t, receiveValue(t, result), ErrDuplicateProcess)
			observer.Send(owner.name, []byte("answer"))
			require.Equal(t, event{observer.name, []byte("answer")}, receiveValue(t, owner.events))
			require.Empty(t, observer.events)
		})
	}
}
