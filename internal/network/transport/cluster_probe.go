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

// ProbeCluster dials addresses, and fails if the nodes that answer have a cluster version that this binary does not support.
// It returns the latest wire version of the first node that knows a supported one, or zero, as after a stop of the whole cluster.
func ProbeCluster(ctx context.Context, addresses []string, config *tls.Config, timing protocol.Timing) (peerVersion versions.Version, _ error) {
	type result struct {
		tracker     *versions.Tracker
		peerVersion versions.Version
		err         error
	}
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			// A probe outlasts an early return, because a node logs each handshake that is cut off.
			ctx, cancel := context.WithTimeout(ctx, timing.Apply(handshakeTimeout))
			defer cancel()
			probed := result{tracker: versions.NewTracker(0)}
			var err error
			if _, probed.peerVersion, err = probeProcess(ctx, address, newTLSConfig(config), probed.tracker); errors.Is(err, ErrIncompatiblePeer) {
				probed.err = fmt.Errorf("address=%q: %w", address, err)
			}
			results <- probed
		}()
	}
	var firstErr error
	for range addresses {
		// The version never falls, so one node that knows it outweighs those that have missed the upgrade.
		probed := <-results
		if firstErr = cmp.Or(firstErr, probed.err); probed.tracker.GetKnown() >= versions.Oldest {
			return probed.peerVersion, probed.tracker.CheckBinary()
		}
	}
	return 0, firstErr
}
