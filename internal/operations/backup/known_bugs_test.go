//go:build knownbugs

package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugLateManifestOfAKilledWriterNeedsMoved(t *testing.T) {
	knownbug.ExpectFailure(t, "a manifest that S3 stores over 5 s after its writer was killed is refused as a copy", `but its writer dated it`, func(t *testing.T) {
		require.NoError(t, restoreAfterInterruptedWrite(t, true))
	})
}
