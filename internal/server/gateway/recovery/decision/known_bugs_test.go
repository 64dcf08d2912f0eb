//go:build knownbugs

package decision

import (
	"testing"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugRootHashAloneDoesNotTellWhichCommitsAreSealed(t *testing.T) {
	knownbug.ExpectFailure(t, "without the journal, a backup and the sealer's memory, a range recovery is refused if a checkpoint has only some of many unanswered commits", `no subset of the leaves has the root hash`, func(t *testing.T) {
		requireSealedHalfFound(t, 60)
	})
}
