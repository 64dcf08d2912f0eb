//go:build knownbugs

package simulation

import (
	"testing"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugReplacedVersionOfAHoldMissesAnUnavailableTail(t *testing.T) {
	knownbug.ExpectFailure(t, "a change of a hold gives up the commit of the version that it replaces after 5 s", "still stops the sealer", func(t *testing.T) {
		checkReplacedVersion(t, 3600, func(key []byte, staged *stagedAttempt) []byte {
			return mvcc.AppendResolveLock(nil, key, staged.start, staged.commit)
		})
	})
}
