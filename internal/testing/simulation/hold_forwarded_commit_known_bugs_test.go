//go:build knownbugs

package simulation

import (
	"testing"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugCrashDropsTheCommitOfAReplacedHoldVersion(t *testing.T) {
	knownbug.ExpectFailure(t, "only the gateway's memory has the commit of a replaced version of a hold while its tail is unavailable", "still stops the sealer", func(t *testing.T) {
		checkReplacedVersion(t, 3600, true, encodeEvidenceCommit)
	})
}
