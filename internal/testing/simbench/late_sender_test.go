package simbench

import (
	"testing"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func requireNormalLatencyBesideLateSender(t *testing.T, delay time.Duration) {
	bench := startStableBench(t, 9)
	normal := measureWithoutPauses(t, bench, 500*time.Millisecond)
	impairNode(Impairment{Delay: delay}, Impairment{})(bench, bench.findLeader(keyspace.TableAccount))
	assertLatencyWithinLimit(t, normal, measureWithoutPauses(t, bench, recoveryTime), "without pauses")
}

func TestSlightlyLateSenderHandsOverItsLeaders(t *testing.T) {
	t.Parallel()
	requireNormalLatencyBesideLateSender(t, 5*time.Millisecond)
}

func TestKnownBugSenderThatIsLateByLessThanARoundTripKeepsItsLeaders(t *testing.T) {
	knownbug.ExpectFailure(t, "a leader that sends 2 ms late stays below twice its peers' round trip, and latency stays at 1.3 times normal", `p(50|99) of (reads|transfers) with`, func(t *testing.T) {
		requireNormalLatencyBesideLateSender(t, 2*time.Millisecond)
	})
}
