//go:build loadbalancers

package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/monitoring"
)

// httpTransferTimeout is the default deadline of a call, and half of nginx's fail_timeout.
const httpTransferTimeout = 5 * time.Second

// haproxyRiseDuration covers the checks after which HAProxy uses a gateway again.
const haproxyRiseDuration = 4 * time.Second

// startLoadBalancer runs a configuration of the guide, and returns a cluster file that names only it.
func startLoadBalancer(t *testing.T, c *serverCluster, program, content string) (clusterFile string) {
	root, directory, address := os.Getenv("KALDEN_TEST_LOAD_BALANCER_ROOT"), t.TempDir(), reserveAddress(t)
	content = strings.NewReplacer(
		"bind :443", "bind "+address, "listen 443", "listen "+address, "ledger.example", "localhost",
		"10.0.1.2:7401", c.processes["gateway-1"].Address, "10.0.2.2:7401", c.processes["gateway-2"].Address,
		"/etc/kalden/ledger.pem", filepath.Join(c.sources["gateway-1"], "api.pem"), "/etc/kalden", c.sources["gateway-1"],
		"http {", "http { access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;",
	).Replace(content)
	configFile := filepath.Join(directory, "configuration")
	process := &devcluster.Process{Name: program, LogFile: filepath.Join(directory, "log"), Command: []string{filepath.Join(root, "usr/sbin", program), "-f", configFile}}
	if program == "nginx" {
		content = fmt.Sprintf("load_module %s/usr/lib/nginx/modules/ngx_stream_module.so;\ndaemon off; master_process off; pid pid; events {}\n%s", root, content)
		process.Command = []string{process.Command[0], "-p", directory, "-e", "stderr", "-c", configFile}
	}
	require.NoError(t, os.WriteFile(configFile, []byte(content), 0o600))
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		if process.Kill(); t.Failed() {
			t.Logf("log of %s:\n%s", program, process.ReadLogTail(10))
		}
	})

	cluster, err := config.LoadCluster(getSelectedCluster(t))
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(address)
	cluster.Gateways = []config.ClusterGateway{{Name: program, URL: "https://localhost:" + port}}
	waitUntil(t, program+" serves", func() bool {
		require.True(t, process.IsRunning())
		return monitoring.CheckGatewayReadiness(t.Context(), cluster.CAFile, cluster.Gateways[0].URL) == nil
	})
	clusterFile = filepath.Join(directory, "cluster.json")
	require.NoError(t, config.WriteJSON(clusterFile, cluster, config.SecretMode))
	return clusterFile
}

// requireLongURLsDisableNoGateway requests redirects whose header is too large for nginx.
func requireLongURLsDisableNoGateway(t *testing.T, clusterFile string) {
	httpClient, cluster := newHTTPClient(t, clusterFile)
	getStatusCode := func(path string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Gateways[0].URL+path, nil)
		require.NoError(t, err)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for range 4 {
		getStatusCode("/console?state=" + strings.Repeat("x", 5000))
	}
	require.Equal(t, http.StatusOK, getStatusCode("/readyz"))
}

// startHTTPLoad posts transfers of 1 from "bank" to a new account, one at a time. finishLoad requires that each
// committed within httpTransferTimeout, and exactly once.
func startHTTPLoad(t *testing.T, clusterFile, accountID string) (finishLoad func()) {
	runKalden(t, "account", "open", accountID, "--currency", "EUR")
	httpClient, cluster := newHTTPClient(t, clusterFile)
	postTransfer := func(ctx context.Context, index int) error {
		body := fmt.Sprintf(`{"request_key": "%s-%d", "postings": [{"debit_account_id": "bank", "credit_account_id": %[1]q, "amount": 1, "currency": "EUR"}]}`, accountID, index)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, cluster.Gateways[0].URL+"/v1/transfers", strings.NewReader(body))
		if err != nil {
			return err
		}
		request.Header = http.Header{"Authorization": {"Bearer " + cluster.Token}, "Content-Type": {"application/json"}}
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if result, _ := io.ReadAll(response.Body); !strings.Contains(string(result), `"COMMITTED"`) {
			return fmt.Errorf("account_id=%s: %s: %s", accountID, response.Status, result)
		}
		return nil
	}
	var isFinished atomic.Bool
	var group errgroup.Group
	var longestDuration time.Duration
	transferCount := 0
	group.Go(func() (err error) {
		for ; err == nil && !isFinished.Load(); transferCount++ {
			startTime := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), httpTransferTimeout)
			err = wait.PollUntilSuccess(t.Context(), 20*time.Millisecond, httpTransferTimeout, func() error { return postTransfer(ctx, transferCount) })
			cancel()
			longestDuration = max(longestDuration, time.Since(startTime))
		}
		return err
	})
	return func() {
		isFinished.Store(true)
		require.NoError(t, group.Wait())
		t.Logf("account_id=%s transfer_count=%d longest_duration=%s", accountID, transferCount, longestDuration)
		require.Equal(t, fmt.Sprint(transferCount), runKaldenJSON(t, "account", "show", accountID)["balance"])
	}
}

// readGuideBlocks returns the text, the program and the content of each configuration.
func readGuideBlocks(t *testing.T) [][]string {
	guide, err := os.ReadFile("../../docs/operations/load-balancers.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```(haproxy|nginx)\n(.*?)```").FindAllStringSubmatch(string(guide), -1)
	require.Len(t, blocks, 3)
	return blocks
}

func TestLoadBalancersDropIdleConnectionsToAHungGateway(t *testing.T) {
	c := startServerCluster(t)
	httpClient, cluster := newHTTPClient(t, startLoadBalancer(t, c, "nginx", readGuideBlocks(t)[2][2]))
	httpClient.Timeout = httpTransferTimeout
	requireAnswers := func(callCount int) {
		var calls errgroup.Group
		for range callCount {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Gateways[0].URL+"/readyz", nil)
			require.NoError(t, err)
			calls.Go(func() error {
				response, err := httpClient.Do(request)
				if err != nil {
					return err
				}
				return response.Body.Close()
			})
		}
		require.NoError(t, calls.Wait())
	}
	requireAnswers(32)
	require.NoError(t, c.processes["gateway-2"].Pause())
	time.Sleep(3 * time.Second)
	requireAnswers(8)
	require.NoError(t, c.processes["gateway-2"].Resume())
}

func TestLoadBalancersOfTheGuideStopNoTransfer(t *testing.T) {
	blocks := readGuideBlocks(t)
	// The last one has nginx's defaults, and serves only HTTP.
	blocks = append(blocks, []string{"", "nginx", `http {
		upstream kalden { server 10.0.1.2:7401; server 10.0.2.2:7401; }
		server { listen 443 ssl; ssl_certificate /etc/kalden/ledger.pem; ssl_certificate_key /etc/kalden/ledger.pem; location / { proxy_pass https://kalden; } }
	}`})

	c := startServerCluster(t)
	runKalden(t, "account", "open", "bank", "--currency", "EUR", "--allow-negative")
	var finishers []func()
	var clusterFiles []string
	for index, block := range blocks {
		clusterFile, name := startLoadBalancer(t, c, block[1], block[2]), fmt.Sprint(block[1], "-", index)
		clusterFiles = append(clusterFiles, clusterFile)
		if finishers = append(finishers, startHTTPLoad(t, clusterFile, name)); block[0] != "" {
			requireLongURLsDisableNoGateway(t, clusterFile)
			finishers = append(finishers, startLoad(t, clusterFile, name))
		}
	}
	runKalden(t, "rolling-restart", "--command", createRestartProgram(t, c.findProcess), "gateway-1", "gateway-2")
	require.NoError(t, c.processes["gateway-2"].Restart())
	c.waitUntilHealthy(3, 2)
	for _, finishLoad := range finishers {
		finishLoad()
	}

	// Only HAProxy, which comes first, leaves a gateway that hangs. The client's connection is to one of the two.
	finishLoad := startHTTPLoad(t, clusterFiles[0], "hang")
	for _, name := range []string{"gateway-1", "gateway-2"} {
		require.NoError(t, c.processes[name].Pause())
		time.Sleep(httpTransferTimeout)
		require.NoError(t, c.processes[name].Resume())
		time.Sleep(haproxyRiseDuration)
	}
	finishLoad()
}
