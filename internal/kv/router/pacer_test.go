package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Unpaced, the reads would need four times the packets that the gateway's interface can send.
func TestFlushesArePacedOnlyWhilePacketsQueue(t *testing.T) {
	const readCount, readInterval, packetCost = 10_000, 50 * time.Microsecond, 100 * time.Microsecond
	cluster := newCachedCluster(t)
	var idleTime time.Duration
	cluster.world.Route = func(from, _ string, _ []byte) []time.Duration {
		delay, now := testRoundTrip/2, cluster.world.Now()
		if from == gatewayName {
			idleTime = max(idleTime, now) + packetCost
			delay += idleTime - now
		}
		return []time.Duration{delay}
	}
	require.Less(t, cluster.measureReads(t, readCount, readInterval), 10*testRoundTrip)

	cluster.setRoundTrips(nil)
	cluster.measureReads(t, 200, readInterval)
	require.Less(t, cluster.measureReads(t, readCount, readInterval), testRoundTrip*105/100)
}
