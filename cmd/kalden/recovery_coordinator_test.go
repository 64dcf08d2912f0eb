package main

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/provision"
)

// The release is the step that signs, so it fails if the operator's copy of a gateway's directory has a revoked key.
func TestLocalCoordinatorNamesGatewayConfigFlag(t *testing.T) {
	layout := provision.Layout(t.TempDir())
	runKalden(t, "init", "--directory", string(layout), "--node", "n1,a,"+reserveAddress(t), "--gateway", "g1,"+reserveAddress(t))
	clusterPath := layout.GetClusterFile("admin")
	options, err := client.LoadOptions(clusterPath)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	runStep := func(step kaldenv1.RecoverRangesRequest_Step) error {
		local := &localCoordinator{clusterPath: clusterPath, urls: options.URLs}
		defer local.stopCore()
		_, err := local.runStep(ctx, &kaldenv1.RecoverRangesRequest{Step: step})
		require.Error(t, err)
		return err
	}
	require.NotContains(t, runStep(kaldenv1.RecoverRangesRequest_REPLAY).Error(), "--gateway-config")
	require.ErrorContains(t, runStep(kaldenv1.RecoverRangesRequest_RELEASE), "the keys of g1. If one is revoked, restart no gateway: repeat the command with --gateway-config")
	require.NoError(t, os.RemoveAll(layout.GetGatewayDirectory("g1")))
	require.ErrorContains(t, runStep(kaldenv1.RecoverRangesRequest_PLAN), "with --gateway-config and its config.json")
}
