//go:build cluster

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

func TestArchivedKeysReplayWithAndWithoutKeyIndex(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{
		GatewayCount: 1, RangesPerTable: 1, Resources: devcluster.Resources{TimeoutScale: getTimeoutScale(t)},
		Archive: config.Archive{PeriodDuration: config.Duration(time.Second), PurgeDelay: config.Duration(time.Second)},
	})
	options := loadOptions(t, cluster.GetClusterFile())
	ledger, gateway, monitor := openClient(t, options), newHTTPClient(t, options), newHTTPClient(t, options)
	gateway.openAccounts("index")
	monitor.header.Del("Authorization")
	// findMetric reports whether the metric is above zero on expectedCount nodes or more.
	findMetric := func(name string, expectedCount int) bool {
		for _, node := range cluster.Nodes {
			monitor.url = "http://" + node.MonitoringAddress
			if _, exposition := monitor.sendRequest("/metrics", ""); getMetricValues(t, exposition, "kalden_node_key_index_"+name)[0] > 0 {
				expectedCount--
			}
		}
		return expectedCount <= 0
	}
	var transfers []*kaldenv1.TransferRequest
	var results []*kaldenv1.TransferResult
	postNewTransfers := func() {
		for range 20 {
			transfers = append(transfers, buildDeposit("index", fmt.Sprint(len(transfers)), 1))
		}
		results = append(results, ledger.PostTransfers(t.Context(), transfers[len(results):])...)
		time.Sleep(50 * time.Millisecond)
	}
	requireReplays := func() {
		for index, replayed := range ledger.PostTransfers(t.Context(), transfers) {
			require.Equal(t, kaldenv1.Outcome_COMMITTED, replayed.Outcome, replayed.Message)
			require.Equal(t, results[index].TransferId, replayed.TransferId)
		}
		gateway.requireBalance("index-alice", len(transfers))
	}

	waitUntil(t, func() bool { postNewTransfers(); return findMetric("absent_total", 1) })
	waitUntil(t, func() bool { requireReplays(); return findMetric("matches_total", 1) })

	for _, node := range cluster.Nodes {
		node.Kill()
		require.DirExists(t, filepath.Join(node.DataDirectory, "store", "keys"))
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "store", "keys")))
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, cluster.WaitUntilHealthy(t.Context()))
	requireReplays()
	waitUntil(t, func() bool {
		postNewTransfers()
		return findMetric("absent_total", 1) && findMetric("bytes", len(cluster.Nodes)) && !findMetric("incomplete_replicas", 1)
	})
	requireReplays()
}
