//go:build cluster

package main

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestDefaultSearchesSucceedWithALargeTimeoutScale(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1, Resources: devcluster.Resources{TimeoutScale: 6}})
	api := devclustertest.OpenClient(t, cluster)
	require.NoError(t, wait.PollUntilSuccess(t.Context(), 100*time.Millisecond, 2*time.Minute, func() error {
		balance, err := api.Search.GetTrialBalance(t.Context(), &kaldenv1.GetTrialBalanceRequest{AllowStale: true})
		if err == nil && balance.Timestamp == 1 {
			return errors.New("the index has no batch")
		}
		return err
	}))
	for range 2 {
		_, err := api.Search.GetTrialBalance(t.Context(), &kaldenv1.GetTrialBalanceRequest{})
		require.NoError(t, err)
	}
}
