//go:build knownbugs

package main

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/audit"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// hookedIndex passes each page of ScanIndex to handlePage.
type hookedIndex struct {
	kaldenv1.SearchClient
	handlePage func(*kaldenv1.ScanIndexResponse)
}

func (h hookedIndex) ScanIndex(ctx context.Context, request *kaldenv1.ScanIndexRequest, _ ...grpc.CallOption) (*kaldenv1.ScanIndexResponse, error) {
	page, err := h.SearchClient.ScanIndex(ctx, request)
	if err == nil {
		h.handlePage(page)
	}
	return page, err
}

// startIndexedLedger returns the options of an audit of one account, which the index lists for its owner.
func startIndexedLedger(t *testing.T) (*client.Client, audit.Options) {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	api := devclustertest.OpenClient(t, cluster)
	_, err := api.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: "alice", Currency: "EUR", OwnerId: "customer"})
	require.NoError(t, err)
	var checkpoint *kaldenv1.SignedCheckpoint
	require.NoError(t, wait.PollUntilSuccess(t.Context(), time.Millisecond, time.Minute, func() (err error) {
		if checkpoint, err = api.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true}); err == nil {
			_, err = api.Search.GetTrialBalance(t.Context(), &kaldenv1.GetTrialBalanceRequest{Timestamp: checkpoint.Timestamp})
		}
		return err
	}))
	settings, err := config.LoadCluster(cluster.GetClusterFile())
	require.NoError(t, err)
	rootKey, err := evidence.ReadPublicKey(settings.EvidenceKeyFile)
	require.NoError(t, err)
	return api, audit.Options{Client: api.Evidence, Search: api.Search, RootKey: rootKey, SignedCheckpoint: []byte(checkpoint.Checkpoint), RowsPerSecond: 1_000_000, Concurrency: 2}
}

func TestKnownBugRebuildOfTheIndexAbortsAnAudit(t *testing.T) {
	knownbug.ExpectFailure(t, "an audit ends without a report if the search index is rebuilt while it reads that", `has been rebuilt since the first page`, func(t *testing.T) {
		api, options := startIndexedLedger(t)
		var rebuild sync.Once
		options.Search = hookedIndex{api.Search, func(*kaldenv1.ScanIndexResponse) {
			rebuild.Do(func() {
				_, err := api.Search.RebuildIndex(t.Context(), &kaldenv1.RebuildIndexRequest{})
				require.NoError(t, err)
			})
		}}
		_, err := audit.Run(t.Context(), options)
		require.NoError(t, err)
	})
}

func TestKnownBugIncrementalAuditsCheckTheIndexOnlyOnce(t *testing.T) {
	knownbug.ExpectFailure(t, "no incremental audit after the first compares the search index with the log", `a whole cycle has missed the lost row`, func(t *testing.T) {
		api, options := startIndexedLedger(t)
		incremental := audit.IncrementalOptions{Options: options, StatePath: filepath.Join(t.TempDir(), "state"), CycleLength: 1}
		report, err := audit.RunIncremental(t.Context(), incremental)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		incremental.Search = hookedIndex{api.Search, func(page *kaldenv1.ScanIndexResponse) {
			page.Rows = slices.DeleteFunc(page.Rows, func(row *kaldenv1.IndexRow) bool { return row.Kind == kaldenv1.IndexRow_OWNER })
		}}
		report, err = audit.Run(t.Context(), incremental.Options)
		require.NoError(t, err)
		require.False(t, report.IsConsistent, "a full audit must find the lost row")
		report, err = audit.RunIncremental(t.Context(), incremental)
		require.NoError(t, err)
		require.False(t, report.IsConsistent, "a whole cycle has missed the lost row")
	})
}

func TestKnownBugLargeTimeoutScaleFailsDefaultSearches(t *testing.T) {
	knownbug.ExpectFailure(t, "with a large timeout_scale, the index of an idle ledger lags by more than the default deadline", `a default search has failed`, func(t *testing.T) {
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
			require.NoError(t, err, "a default search has failed")
		}
	})
}
