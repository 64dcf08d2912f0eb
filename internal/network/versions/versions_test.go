package versions

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrackerOnlyRises(t *testing.T) {
	tracker := NewTracker(0)
	require.NoError(t, tracker.Require(Oldest))
	require.ErrorIs(t, tracker.Require(Oldest+1), ErrInactive)

	tracker.ObserveVersion(Latest)
	tracker.ObserveVersion(Latest - 1)
	require.Equal(t, Latest, tracker.GetKnown())
	require.NoError(t, tracker.CheckBinary())

	tracker.ObserveVersion(Latest + 1)
	require.NoError(t, tracker.Require(Oldest+1))
	require.ErrorContains(t, tracker.CheckBinary(), "install a newer kalden")
	require.Len(t, tracker.GetRaiseSignal(), 1)
}
