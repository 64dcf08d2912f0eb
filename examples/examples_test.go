//go:build cluster

// Package examples tests the example programs against a cluster of real processes.
package examples

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// inexactAmount is 2^53 + 1, which a float64 cannot hold.
const inexactAmount = 9007199254740993

var commandsByLanguage = map[string][]string{}

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

// startLossyProxy forwards calls to the first gateway, and loses the first response that has a body.
func startLossyProxy(t *testing.T, local *devcluster.Cluster) (proxyURL string, hasLostResponse *atomic.Bool) {
	layout, gateway := provision.Layout(filepath.Dir(local.GetClusterFile())), local.Gateways[0]
	settings, err := config.LoadGateway(provision.GetConfigFile(layout.GetGatewayDirectory(gateway.Name)))
	require.NoError(t, err)
	apiTLS, err := settings.LoadAPITLS()
	require.NoError(t, err)
	certificate, err := apiTLS.GetCertificate(nil)
	require.NoError(t, err)

	hasLostResponse = new(atomic.Bool)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: gateway.Address})
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: apiTLS.RootCAs}, ForceAttemptHTTP2: true}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxy.ServeHTTP(lossyWriter{writer, hasLostResponse}, request)
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*certificate}, NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL, hasLostResponse
}

// lossyWriter aborts the first response that holds a result, which it recognizes by the request key.
type lossyWriter struct {
	http.ResponseWriter
	hasLostResponse *atomic.Bool
}

func (w lossyWriter) Write(content []byte) (int, error) {
	if strings.Contains(string(content), "-invoice-") && w.hasLostResponse.CompareAndSwap(false, true) {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(content)
}

func (w lossyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func TestExamplesPostAtMostOnce(t *testing.T) {
	goBinary := filepath.Join(t.TempDir(), "example")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", goBinary, "./go").CombinedOutput()
	require.NoError(t, err, "%s", output)
	commandsByLanguage["go"] = []string{goBinary}

	local := devclustertest.Start(t, devcluster.Options{NodeCount: 1})
	cluster := devclustertest.OpenClient(t, local)
	local.Gateways[1].Kill()
	deadURL := "https://" + local.Gateways[1].Address

	for language, command := range commandsByLanguage {
		t.Run(language, func(t *testing.T) {
			bank, alice := language+"-bank", language+"-alice"
			for _, accountID := range []string{bank, alice} {
				_, err := cluster.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: accountID == bank})
				require.NoError(t, err)
			}
			runExample := func(gatewayURLs []string, expectedStatus int, key, debitAccountID, creditAccountID string, amount int64) string {
				file, err := config.LoadCluster(local.GetClusterFile())
				require.NoError(t, err)
				file.Gateways = nil
				for _, gatewayURL := range gatewayURLs {
					file.Gateways = append(file.Gateways, config.ClusterGateway{URL: gatewayURL})
				}
				clusterFile := filepath.Join(t.TempDir(), "cluster.json")
				require.NoError(t, config.WriteJSON(clusterFile, file, config.SecretMode))
				args := slices.Concat(command[1:], []string{language + key, debitAccountID, creditAccountID, fmt.Sprint(amount), "EUR"})
				process := exec.CommandContext(t.Context(), command[0], args...)
				process.Env = append(os.Environ(), "KALDEN_CLUSTER="+clusterFile)
				output, err := process.CombinedOutput()
				require.Equal(t, expectedStatus, process.ProcessState.ExitCode(), "%v: %s", err, output)
				return string(output)
			}

			require.Contains(t, runExample([]string{deadURL}, 2, "-invoice-1", bank, alice, inexactAmount), "not settled")
			proxyURL, hasLostResponse := startLossyProxy(t, local)
			urls := []string{deadURL, proxyURL}
			first := runExample(urls, 0, "-invoice-1", bank, alice, inexactAmount)
			require.True(t, hasLostResponse.Load())
			require.Regexp(t, `^committed as transfer \d{19}\n$`, first)
			require.Equal(t, first, runExample(urls, 0, "-invoice-1", bank, alice, inexactAmount))
			require.Equal(t, strings.Replace(first, "committed", "already paid, with other details,", 1), runExample(urls, 3, "-invoice-1", bank, alice, 1))
			require.Regexp(t, "^not settled.*INVALID", runExample(urls, 2, "-invoice-1", bank, alice, -1))
			require.Contains(t, runExample(urls, 1, "-invoice-2", alice, bank, inexactAmount+1), "REFUSED INSUFFICIENT_FUNDS")
			require.Contains(t, runExample(urls, 1, "-invoice-2", alice, bank, 1), "not posted: INVALID REQUEST_KEY_REUSED")

			account, err := cluster.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: alice})
			require.NoError(t, err)
			require.Equal(t, int64(inexactAmount), account.Balance)
		})
	}
}
