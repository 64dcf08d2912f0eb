package simbench

import (
	"testing"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func requireNormalLatencyBesideLateSender(t *testing.T, delay time.Duration) {
	bench := startStableBench(t, 9)
	normal := measureWithoutPauses(t, bench, 500*time.Millisecond)
	impairNode(Impairment{Delay: delay}, Impairment{})(bench, bench.findLeader(keyspace.TableAccount))
	assertLatencyWithinLimit(t, normal, measureWithoutPauses(t, bench, recoveryTime), "without pauses")
}
