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

func TestAcceptanceTakesTheAddressOfAnAwaitedNode(t *testing.T) {
	waits := []*kaldenv1.WaitingRanges{{AwaitedNode: "node-2"}, {AwaitedNode: "host-3:7400"}}
	names, err := replaceAddresses(waits, []string{"host-2:7400", "host-3:7400", "https://gateway-2"}, func() (*kaldenv1.RecoverRangesResponse, error) {
		return &kaldenv1.RecoverRangesResponse{NodeNames: map[string]string{"host-2:7400": "node-2", "host-3:7400": "node-3"}}, nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"node-2", "host-3:7400", "https://gateway-2"}, names)
}
