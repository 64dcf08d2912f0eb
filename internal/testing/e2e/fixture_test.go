//go:build cluster

package e2e

import (
	"context"
	"crypto/tls"
	"debug/buildinfo"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// testTimeout bounds calls and conditions that are expected to succeed.
const testTimeout = 30 * time.Second

// raceTimeoutScale is the factor by which the race detector slows the processes.
const raceTimeoutScale = 5

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

// fixture is the cluster that all tests share.
type fixture struct {
	cluster *devcluster.Cluster
	layout  provision.Layout
	// admin has every role.
	admin client.Options
	// grpcAddress is the address of the first gateway that gRPC clients dial, and prefix keeps its accounts apart.
	grpcAddress, prefix string
}

// getTimeoutScale returns 0, which fits the machine, unless the binary has the race detector. That makes one round of
// the largest reads take half of the second after which a gateway reports their range as unavailable.
func getTimeoutScale(t *testing.T) float64 {
	build, err := buildinfo.ReadFile(devclustertest.GetBinary(t))
	require.NoError(t, err)
	if slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return raceTimeoutScale
	}
	return 0
}

// TestAPI runs its subtests in order; those that inject faults come last.
func TestAPI(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Resources: devcluster.Resources{TimeoutScale: getTimeoutScale(t)}})
	f := &fixture{cluster: cluster, layout: provision.Layout(filepath.Dir(cluster.GetClusterFile())), admin: loadOptions(t, cluster.GetClusterFile())}
	f.grpcAddress = cluster.Gateways[0].Address
	t.Run("HTTP calls", f.testHTTPCalls)
	t.Run("HTTP bad input", f.testHTTPBadInput)
	t.Run("HTTP batches", f.testHTTPBatches)
	t.Run("HTTP import", f.testImport)
	t.Run("HTTP holds", f.testHTTPHolds)
	t.Run("HTTP account updates", f.testHTTPAccountUpdates)
	t.Run("HTTP reversals", f.testHTTPReversals)
	t.Run("empty fields", f.testEmptyFieldsWidenNoCall)
	t.Run("HTTP invalid operations", f.testHTTPInvalidOperations)
	t.Run("OpenAPI", f.testOpenAPI)
	t.Run("HTTP versions", f.testHTTPVersions)
	t.Run("operational endpoints", f.testOperationalEndpoints)
	t.Run("client calls", func(t *testing.T) { testLedgerCalls(t.Context(), t, "client", openClient(t, f.admin).Ledger) })
	t.Run("client operations", func(t *testing.T) { testOperationCalls(t.Context(), t, "client", openClient(t, f.admin).Ledger) })
	t.Run("gRPC", f.testGRPC)
	t.Run("gRPC-only address", func(t *testing.T) {
		topology, err := f.layout.ReadTopology()
		require.NoError(t, err)
		other := *f
		other.grpcAddress, other.prefix = topology.Gateways[0].GRPCListenAddress, "only-"
		other.testGRPC(t)
	})
	t.Run("both protocols on one connection", f.testSharedConnection)
	t.Run("roles", f.testRoles)
	t.Run("roles of fields", f.testContentRoles)
	t.Run("account prefixes", f.testAccountPrefixes)
	t.Run("client certificate", f.testClientCertificate)
	t.Run("metrics", f.testMetrics)
	t.Run("console calls", f.testConsoleCalls)
	t.Run("large statement pages", f.testLargeStatementPages)
	t.Run("waiting feed streams", f.testWaitingFeedStreams)
	t.Run("slow witness", f.testSlowWitness)
	t.Run("revocation", f.testRevocation)
	t.Run("client certificate rotation", f.testClientCertificateRotation)
	t.Run("certificate renewal", f.testCertificateRenewal)
	t.Run("gateway failover", f.testGatewayFailover)
	t.Run("deadlines", f.testDeadlines)
	t.Run("statuses of an outage", f.testStatusesOfOutage)
	t.Run("status without a majority", f.testStatusWithoutMajority)
	t.Run("administrative actions", f.testAdminActions)
}

func (f *fixture) testGRPC(t *testing.T) {
	t.Run("calls", func(t *testing.T) {
		testLedgerCalls(attachToken(t.Context(), f.admin), t, f.prefix+"grpc", f.dialGRPC(t, f.admin))
		testOperationCalls(attachToken(t.Context(), f.admin), t, f.prefix+"grpc", f.dialGRPC(t, f.admin))
	})
	t.Run("feed", f.testFeed)
	t.Run("refusals", f.testGRPCRefusals)
	t.Run("health and reflection", f.testHealthAndReflection)
	t.Run("compression", f.testCompression)
	t.Run("keepalive", f.testKeepalive)
	t.Run("stream", f.testStream)
	t.Run("received bytes", f.testReceivedBytes)
	t.Run("slow reader", f.testSlowReader)
	t.Run("response sizes", f.testResponseSizes)
	t.Run("memory share", f.testMemoryShare)
}

func loadOptions(t *testing.T, clusterFile string) client.Options {
	options, err := client.LoadOptions(clusterFile)
	require.NoError(t, err)
	options.Timeout = testTimeout
	return options
}

func openClient(t *testing.T, options client.Options) *client.Client {
	opened, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition did not hold within %s", testTimeout)
	}
}

func loadTLS(t *testing.T, options client.Options) *tls.Config {
	authorities, err := config.LoadCertificatePool(options.CAFile)
	require.NoError(t, err)
	settings := &tls.Config{RootCAs: authorities}
	if options.CertificateFile != "" {
		pair, err := tls.LoadX509KeyPair(options.CertificateFile, options.KeyFile)
		require.NoError(t, err)
		// Certificates would be withheld from a server that names another CA.
		settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	}
	return settings
}

// dialGRPC returns a stock gRPC client of the first gateway.
func (f *fixture) dialGRPC(t *testing.T, options client.Options) kaldenv1.LedgerClient {
	connection, err := grpc.NewClient(f.grpcAddress, grpc.WithTransportCredentials(credentials.NewTLS(loadTLS(t, options))))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return kaldenv1.NewLedgerClient(connection)
}

func attachToken(ctx context.Context, options client.Options) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+options.Token)
}

// httpClient calls one gateway.
type httpClient struct {
	t         *testing.T
	url       string
	transport *http.Transport
	header    http.Header
}

type object = map[string]any

func newHTTPClient(t *testing.T, options client.Options) *httpClient {
	h := &httpClient{t: t, url: options.URLs[0], transport: &http.Transport{TLSClientConfig: loadTLS(t, options), ForceAttemptHTTP2: true}, header: http.Header{}}
	t.Cleanup(h.transport.CloseIdleConnections)
	h.header.Set("Grpc-Timeout", fmt.Sprintf("%.0fS", testTimeout.Seconds()))
	h.header.Set("Content-Type", "application/x-www-form-urlencoded") // The default of curl.
	if options.Token != "" {
		h.header.Set("Authorization", "Bearer "+options.Token)
	}
	return h
}

// sendRequest sends a GET if body is empty, otherwise a POST.
func (h *httpClient) sendRequest(path, body string) (httpStatus int, content string) {
	h.t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(h.t.Context(), method, h.url+path, strings.NewReader(body))
	require.NoError(h.t, err)
	request.Header = h.header.Clone()
	response, err := h.transport.RoundTrip(request)
	require.NoError(h.t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(h.t, err)
	requireDocumentedResponse(h.t, request, response.StatusCode, string(received))
	return response.StatusCode, string(received)
}

// requireResponse checks the status, and that the JSON response has the expected fields.
func (h *httpClient) requireResponse(path, body string, expectedStatus int, expected object) object {
	h.t.Helper()
	httpStatus, content := h.sendRequest(path, body)
	require.Equal(h.t, expectedStatus, httpStatus, "%s %.200s: %.500s", path, body, content)
	var response object
	require.NoError(h.t, json.Unmarshal([]byte(content), &response), content)
	for field, value := range expected {
		require.Equal(h.t, value, response[field], "field %s of %.500s", field, content)
	}
	return response
}

// openAccounts opens PREFIX-bank, which may go negative, and PREFIX-alice.
func (h *httpClient) openAccounts(prefix string) {
	h.t.Helper()
	h.requireResponse("/v1/accounts", fmt.Sprintf(`{"id": "%s-bank", "currency": "EUR", "allow_negative": true}`, prefix), http.StatusOK, nil)
	h.requireResponse("/v1/accounts", fmt.Sprintf(`{"id": "%s-alice", "currency": "EUR"}`, prefix), http.StatusOK, nil)
}

func (h *httpClient) requireBalance(accountID string, expected int) {
	h.t.Helper()
	h.requireResponse("/v1/accounts/"+accountID, "", http.StatusOK, object{"balance": fmt.Sprint(expected)})
}

// formatDeposit returns a transfer from PREFIX-bank to PREFIX-alice, with the request key PREFIX-KEY.
func formatDeposit(prefix, key string, amount any) string {
	return fmt.Sprintf(`{"request_key": "%[1]s-%[2]s", "postings": [{"debit_account_id": "%[1]s-bank", "credit_account_id": "%[1]s-alice", "amount": %[3]v, "currency": "EUR"}]}`,
		prefix, key, amount)
}

func buildDeposit(prefix, key string, amount int64) *kaldenv1.TransferRequest {
	return &kaldenv1.TransferRequest{
		RequestKey: prefix + "-" + key,
		Postings:   []*kaldenv1.Posting{{DebitAccountId: prefix + "-bank", CreditAccountId: prefix + "-alice", Amount: amount, Currency: "EUR"}},
	}
}
