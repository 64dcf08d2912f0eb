//go:build knownbugs

package loopcheck

import (
	"testing"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

// TestKnownBugSlowRoundsStarveARepair passes while the machine has spare CPUs.
func TestKnownBugSlowRoundsStarveARepair(t *testing.T) {
	knownbug.ExpectFailure(t, "while the load far exceeds the processors of all nodes, they keep electing leaders and a repair takes minutes", `a repair, split or leader transfer has not ended`, func(t *testing.T) {
		checkLoopUnderLoad(t, 5000, 500)
	})
}
