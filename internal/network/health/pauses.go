package health

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// A pause in every second affects too few periods for hysteresis, and yet sets the p99 of every transfer that its node
// leads. The mean lateness of the node's ticks is about the delay that its pauses add to each message (journal/decisions/settled-leaders.md).
// Durations are before protocol.Timing is applied.
const (
	pauseBucketTime, pauseBucketCount = time.Second, 10
	// The mean omits the worst buckets, so isolated pauses do not count, however long they are.
	ignoredBucketCount = 2
	// The pauses have ended once the last recentBucketCount buckets are below minPauseDelay.
	recentBucketCount               = 3
	pauseDelayFactor, minPauseDelay = 3, time.Millisecond
)

// pauseMeter sums the lateness of ticks per pauseBucketTime.
type pauseMeter struct {
	timing protocol.Timing
	// buckets is newest first. The first began at bucketStartTime, and is incomplete.
	buckets         [pauseBucketCount]time.Duration
	bucketStartTime time.Duration
}

func (m *pauseMeter) addTick(now, lateness time.Duration) {
	bucketTime := m.timing.Apply(pauseBucketTime)
	elapsedCount := (now - m.bucketStartTime) / bucketTime
	shift := min(elapsedCount, pauseBucketCount)
	copy(m.buckets[shift:], m.buckets[:])
	clear(m.buckets[:shift])
	m.bucketStartTime += elapsedCount * bucketTime
	m.buckets[0] += max(lateness, 0)
}

func (m *pauseMeter) getMeanLateness(buckets []time.Duration) time.Duration {
	var sum time.Duration
	for _, lateness := range buckets {
		sum += lateness
	}
	return sum / (time.Duration(len(buckets)) * m.timing.Apply(pauseBucketTime) / m.timing.GetHeartbeatInterval())
}

// getPauseDelay returns the mean lateness of a tick, without the worst buckets.
func (m *pauseMeter) getPauseDelay() time.Duration {
	sorted := m.buckets
	slices.Sort(sorted[:])
	return m.getMeanLateness(sorted[:pauseBucketCount-ignoredBucketCount])
}

// isOutlier reports whether the node keeps pausing, and far more than most of peers. A peer of an earlier release counts as the worst.
func (m *pauseMeter) isOutlier(peers []*link) bool {
	ownDelay, minDelay, betterCount := m.getPauseDelay(), m.timing.Apply(minPauseDelay), 0
	for _, peer := range peers {
		if peer.latest.hasHistory && isOutlier(ownDelay, peer.latest.pauseDelay, pauseDelayFactor, minDelay) {
			betterCount++
		}
	}
	return 2*betterCount > len(peers) && m.getMeanLateness(m.buckets[:recentBucketCount]) > minDelay
}
