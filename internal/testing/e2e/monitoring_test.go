//go:build cluster

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

// scrapeMetrics returns the exposition of the first gateway, followed by that of the first node.
func (f *fixture) scrapeMetrics(t *testing.T) string {
	h := newHTTPClient(t, f.admin)
	gatewayStatus, gatewayMetrics := h.sendRequest("/metrics", "")
	h.url = "http://" + f.cluster.Nodes[0].MonitoringAddress
	h.header.Del("Authorization")
	nodeStatus, nodeMetrics := h.sendRequest("/metrics", "")
	require.Equal(t, []int{http.StatusOK, http.StatusOK}, []int{gatewayStatus, nodeStatus})
	return gatewayMetrics + nodeMetrics
}

// getMetricValues returns the values of all series of the metric with name.
func getMetricValues(t *testing.T, exposition, name string) (values []float64) {
	for _, match := range regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (\S+)$`).FindAllStringSubmatch(exposition, -1) {
		value, err := strconv.ParseFloat(match[1], 64)
		require.NoError(t, err)
		values = append(values, value)
	}
	return values
}

func (f *fixture) testMetrics(t *testing.T) {
	waitUntilAccepted(t, f.createCredential(t, "expiring", "expiring", config.RoleRead, true))
	// The metrics of witnesses exist only after a report.
	admin := newHTTPClient(t, f.admin)
	for _, invalid := range []string{`{}`, `{"witnesses": [{"name": "a"}, {"name": "a"}]}`, `{"witnesses": [{"name": "a"}], "checkpoint": "unsigned"}`} {
		admin.requireResponse("/v1/cosigning:report", invalid, http.StatusBadRequest, nil)
	}
	admin.requireResponse("/v1/cosigning:report", `{"witnesses": [{"name": "auditor"}]}`, http.StatusOK, nil)
	defer admin.requireResponse("/v1/cosigning:detach", `{}`, http.StatusOK, nil)
	var exposition string
	waitUntil(t, func() bool {
		exposition = f.scrapeMetrics(t)
		return len(getMetricValues(t, exposition, "kalden_cluster_sealing_lag_seconds")) > 0 &&
			getMetricValues(t, exposition, "kalden_node_ready")[0] == 1 && getMetricValues(t, exposition, "kalden_node_disk_size_bytes")[0] > 0
	})
	for _, path := range []string{"../../../deploy/prometheus/alerts.yml", "../../../deploy/grafana/latency.json", "../../../docs/operations/operations.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`\bkalden(_[a-z]+)+\b`).FindAllString(string(content), -1)
		require.NotEmpty(t, names, path)
		for _, name := range names {
			require.NotEmpty(t, getMetricValues(t, exposition, name+"(?:_count)?"), "%s names the metric %s", path, name)
		}
	}
	for name, expected := range map[string]float64{
		"kalden_gateway_ready": 1, "kalden_cluster_placement_up": 1, "kalden_cluster_oracle_up": 1, "kalden_cluster_nodes": 3,
	} {
		require.Equal(t, []float64{expected}, getMetricValues(t, exposition, name), name)
	}
	// A gateway has two certificates and a node has one.
	require.Len(t, getMetricValues(t, exposition, "kalden_certificate_expiry_timestamp_seconds"), 3)
	for _, expiry := range getMetricValues(t, exposition, "kalden(?:_client)?_certificate_expiry_timestamp_seconds") {
		require.WithinDuration(t, time.Now().AddDate(2, 0, 0), time.Unix(int64(expiry), 0), 72*time.Hour)
	}

	node := newHTTPClient(t, f.admin)
	node.url = "http://" + f.cluster.Nodes[0].MonitoringAddress
	node.header.Del("Authorization")
	for path, expectedStatus := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusOK, "/debug/pprof/": http.StatusNotFound} {
		httpStatus, _ := node.sendRequest(path, "")
		require.Equal(t, expectedStatus, httpStatus, path)
	}
}

// holdLocks keeps the accounts of postings locked until stop is called. A node reports only the locks that it has at a tick of
// its resolver, which those of a transfer rarely reach. An import call holds its own for a second while it awaits its predecessor.
func holdLocks(t *testing.T, service kaldenv1.ImportClient, postings []*kaldenv1.Posting) (stop func()) {
	var isStopped atomic.Bool
	var calls errgroup.Group
	request := &kaldenv1.ImportTransfersRequest{
		ImportId: "without-predecessor", StartIndex: 1, Transfers: []*kaldenv1.ImportedTransfer{{Postings: postings, OriginalTime: "2019-03-01T00:00:00Z"}},
	}
	calls.Go(func() (err error) {
		for err == nil && !isStopped.Load() {
			_, err = service.ImportTransfers(t.Context(), request)
		}
		return err
	})
	return func() {
		isStopped.Store(true)
		require.NoError(t, calls.Wait())
	}
}

func (f *fixture) testConsoleCalls(t *testing.T) {
	admin, cluster := newHTTPClient(t, f.admin), openClient(t, f.admin)
	admin.openAccounts("console")
	options := f.createCredential(t, "console", "console", config.RoleMonitor, false)
	waitUntilAccepted(t, options)
	monitor := newHTTPClient(t, options)

	deposit := admin.requireResponse("/v1/transfers", formatDeposit("console", "first", 1), http.StatusOK, nil)
	monitor.requireResponse("/v1/requests:look-up?identity=admin&request_key=console-first", "", http.StatusOK, deposit)
	missing := monitor.requireResponse("/v1/requests:look-up?identity=other&request_key=console-first", "", http.StatusOK, object{"outcome": "NOT_FOUND"})
	require.Contains(t, missing["message"], `identity="other" has no outcome for request_key="console-first"`)
	monitor.requireResponse("/v1/requests:look-up?request_key=console-first", "", http.StatusBadRequest, nil)
	monitor.requireResponse("/v1/requests:look-up?identity=admin", "", http.StatusBadRequest, nil)

	admin.openAccounts("locked")
	defer holdLocks(t, cluster.Import, buildDeposit("locked", "unused", 1).Postings)()
	transferCount := 0
	waitUntil(t, func() bool {
		var transfers []*kaldenv1.TransferRequest
		for range 500 {
			transferCount++
			transfers = append(transfers, buildDeposit("console", fmt.Sprint(transferCount), 1))
		}
		cluster.PostTransfers(t.Context(), transfers)
		overview, err := cluster.Admin.GetOverview(t.Context(), &kaldenv1.GetOverviewRequest{})
		require.NoError(t, err)
		hotAccounts := fmt.Sprint(overview.HotAccounts)
		return regexp.MustCompile(`(?s)(console-(alice|bank).*){2}`).MatchString(hotAccounts) && len(overview.Nodes) == 3 &&
			len(overview.OldestLock.GetPrimary()) == 32 && overview.OldestLock.PrimaryRange.Leader != ""
	})

	// A page of another site cannot post with a credential that the browser supplies.
	admin.header.Set("Sec-Fetch-Site", "cross-site")
	httpStatus, _ := admin.sendRequest("/v1/transfers", formatDeposit("console", "cross-site", 1))
	require.Equal(t, http.StatusForbidden, httpStatus)
	admin.requireResponse("/v1/requests/console-cross-site", "", http.StatusOK, object{"outcome": "NOT_FOUND"})
}
