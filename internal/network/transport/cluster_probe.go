package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// CheckRunningCluster dials addresses, and fails if the nodes that answer have a cluster version that this binary does not
// support. It succeeds if none answers, as after a stop of the whole cluster.
func CheckRunningCluster(ctx context.Context, addresses []string, config *tls.Config, timing protocol.Timing) error {
	tracker, results := versions.NewTracker(0), make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			// A probe outlasts an early return, because a node logs each handshake that is cut off.
			ctx, cancel := context.WithTimeout(ctx, timing.Apply(handshakeTimeout))
			defer cancel()
			if _, err := probeProcess(ctx, address, newTLSConfig(config), tracker); errors.Is(err, errIncompatiblePeer) {
				results <- fmt.Errorf("address=%q: %w", address, err)
			} else {
				results <- nil
			}
		}()
	}
	var firstErr error
	for range addresses {
		// The version never falls, so one node that knows it outweighs those that have missed the upgrade.
		if firstErr = cmp.Or(firstErr, <-results); tracker.GetKnown() >= versions.Oldest {
			return tracker.CheckBinary()
		}
	}
	return firstErr
}
