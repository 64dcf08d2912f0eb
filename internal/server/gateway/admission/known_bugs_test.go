package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugStalledTransfersRefuseOthers(t *testing.T) {
	knownbug.ExpectFailure(t, "while over a quarter of the transfers wait for one range, transfers that do not need it are refused", func(t *testing.T) {
		m := newAdmissionModel(t, 100_000)
		m.offerLoad(25_000, time.Second)
		m.stuckInterval = 2
		m.offerLoad(25_000, 6*time.Second)
		require.Zero(t, len(m.refusalDelays))
	})
}
