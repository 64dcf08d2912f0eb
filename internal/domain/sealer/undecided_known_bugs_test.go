//go:build knownbugs

package sealer_test

import (
	"testing"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugNextChangeOfAHoldHidesAnUndecidedCommit(t *testing.T) {
	knownbug.ExpectFailure(t, "the backup cannot decide a change of a hold that has reached only its cell, once the next change has replaced that", `the attempt stays undecided`, func(t *testing.T) {
		requireDecidedByCell(t, newUnchangedUpdateCall, newCaptureCall)
	})
}
