//go:build knownbugs

package simbench

import (
	"testing"
	"time"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugSenderThatIsLateByLessThanARoundTripKeepsItsLeaders(t *testing.T) {
	knownbug.ExpectFailure(t, "a leader that sends 2 ms late stays below twice its peers' round trip, and latency stays at 1.3 times normal", `p(50|99) of (reads|transfers) with`, func(t *testing.T) {
		requireNormalLatencyBesideLateSender(t, 2*time.Millisecond)
	})
}
