//go:build timing

package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// The client's Timeout leaves under a second beyond minHangTimeout.
func TestFirstCallLeavesAHungStreamWithinTheTimeout(t *testing.T) {
	require.Equal(t, kaldenv1.Outcome_COMMITTED, connectToHungStream(t, 0).PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome)
}
