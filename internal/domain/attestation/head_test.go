package attestation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateHasNewestHeadUpToItsTimestamp(t *testing.T) {
	var state State
	for _, round := range []struct{ timestamp, signerTimestamp, expected uint64 }{{10, 12, 0}, {11, 15, 0}, {20, 22, 12}, {30, 30, 30}, {40, 25, 30}, {50, 52, 30}, {60, 62, 52}} {
		state.Timestamp = round.timestamp
		state.addHead(Head{Timestamp: round.signerTimestamp, MinUnsealedTimestamp: round.signerTimestamp})
		require.Equal(t, Head{round.expected, round.expected}, state.Head, "timestamp=%d", round.timestamp)
	}
}
