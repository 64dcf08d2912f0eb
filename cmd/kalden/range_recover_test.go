package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestRepeatedAcceptanceKeepsStoppedGateways(t *testing.T) {
	lostNames, err := selectLostNames([]*kaldenv1.WaitingRanges{{Node: "node-3", Cause: "incomplete"}}, []string{"node-2", "gateway-2"})
	require.NoError(t, err)
	require.Equal(t, []string{"gateway-2"}, lostNames)
}
