//go:build promtool

package alerts

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	testTimeout  = 90 * time.Second
	latencyLimit = 50 * time.Millisecond
	accountCount = 16
)

// fixture is the cluster of one cause.
type fixture struct {
	*devcluster.Cluster
	t          *testing.T
	layout     provision.Layout
	token      string
	transport  *http.Transport
	background sync.WaitGroup
	// slowTransferCount counts the transfers that took over latencyLimit, as measured by the client,
	// unless expectsSlowTransfers.
	slowTransferCount    atomic.Int64
	expectsSlowTransfers atomic.Bool
}

func newFixture(t *testing.T, c cause) *fixture {
	f := &fixture{t: t, layout: provision.Layout(t.TempDir())}
	f.Cluster = devclustertest.Start(t, devcluster.Options{
		Directory: string(f.layout), NodeCount: c.nodeCount, IsInstrumented: c.isInstrumented, Placement: config.Placement{HotVoterCount: cmp.Or(c.hotVoterCount, 3)},
		Resources: devcluster.Resources{MemoryMiB: 16, NodeCPUCount: 2, GatewayCPUCount: 2, TimeoutScale: 1},
	})
	options, err := client.LoadOptions(f.GetClusterFile())
	require.NoError(t, err)
	authority, err := os.ReadFile(options.CAFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authority))
	f.token, f.transport = options.Token, &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	t.Cleanup(f.transport.CloseIdleConnections)
	t.Cleanup(f.background.Wait)
	for index := range accountCount {
		_, err := f.sendRequest("https://"+f.Gateways[0].Address+"/v1/accounts", f.token,
			fmt.Sprintf(`{"id": %q, "currency": "EUR", "allow_negative": %t}`, getAccountID(index), index > 0))
		require.NoError(t, err)
	}
	f.waitUntilHealthy()
	return f
}

func getAccountID(index int) string { return fmt.Sprint("account-", index%accountCount) }

// sendRequest sends a GET if body is empty, otherwise a POST.
func (f *fixture) sendRequest(url, token, body string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), scrapeTimeout)
	defer cancel()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := f.transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("url=%s has status=%d: %s", url, response.StatusCode, content)
	}
	return string(content), err
}

// repeatCall starts call in a new goroutine after each interval, until the test ends.
func (f *fixture) repeatCall(interval time.Duration, call func(index int)) {
	f.background.Go(func() {
		for index := 0; ; index++ {
			select {
			case <-f.t.Context().Done():
				return
			case <-time.After(interval):
				f.background.Go(func() { call(index) })
			}
		}
	})
}

// postTransfer leaves the outcome to the metrics of gateway. A debit of the first account is usually refused.
func (f *fixture) postTransfer(gateway *devcluster.Process, index int) {
	startTime := time.Now()
	_, _ = f.sendRequest("https://"+gateway.Address+"/v1/transfers", f.token, fmt.Sprintf(
		`{"request_key": %q, "postings": [{"debit_account_id": %q, "credit_account_id": %q, "amount": %d, "currency": "EUR"}]}`,
		rand.Text(), getAccountID(index), getAccountID(index+1), accountCount-index%accountCount))
	if time.Since(startTime) > latencyLimit && !f.expectsSlowTransfers.Load() {
		f.slowTransferCount.Add(1)
	}
}

func (f *fixture) startTransfers() {
	f.repeatCall(25*time.Millisecond, func(index int) { f.postTransfer(f.Gateways[index%len(f.Gateways)], index) })
}

// waitForScrape waits until a scrape satisfies condition.
func (f *fixture) waitForScrape(condition func(scrape) bool) {
	f.t.Helper()
	require.NoError(f.t, wait.PollUntilSuccess(f.t.Context(), 200*time.Millisecond, testTimeout, func() error {
		if current := f.scrapeProcesses(); !condition(current) {
			return fmt.Errorf("the condition is false for values=%v", current.values)
		}
		return nil
	}))
}

// waitUntilHealthy also waits for the metrics that follow the cluster's state with a delay.
func (f *fixture) waitUntilHealthy() {
	f.waitForScrape(func(current scrape) bool {
		isHealthy := true
		for _, node := range f.Nodes {
			isHealthy = isHealthy && current.getValue("kalden_node_ready", node) == 1
		}
		for _, gateway := range f.Gateways {
			isHealthy = isHealthy && current.getValue("kalden_cluster_sealing_lag_seconds", gateway) > 0
		}
		return isHealthy
	})
	require.NoError(f.t, f.WaitUntilHealthy(f.t.Context()))
}
