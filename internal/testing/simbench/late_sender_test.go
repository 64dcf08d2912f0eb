package simbench

import (
	"testing"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugSlightlyLateSenderKeepsItsLeaders(t *testing.T) {
	knownbug.ExpectFailure(t, "a leader that sends 5 ms late stays below the limits of a degraded node, and latency stays at 1.6 times normal", func(t *testing.T) {
		bench := startStableBench(t, 9)
		normal := measureWithoutPauses(t, bench, 500*time.Millisecond)
		impairNode(Impairment{Delay: 5 * time.Millisecond}, Impairment{})(bench, bench.findLeader(keyspace.TableAccount))
		assertLatencyWithinLimit(t, normal, measureWithoutPauses(t, bench, recoveryTime), "without pauses")
	})
}
