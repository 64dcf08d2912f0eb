package unary

import (
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	accountCount    = 50_000
	connectionCount = 16
	maxBatchSize    = 10_000
	otherIdentity   = "other"
	warmupDuration  = time.Second
)

var (
	directory    = flag.String("directory", "", "directory of `kalden init` whose cluster is running; by default a local cluster is started")
	loadDuration = flag.Duration("duration", 3*time.Second, "length of each measurement")
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

// call returns how many of its items succeeded.
type call func() int

// gateway is one gateway as one identity calls it.
type gateway struct {
	options  client.Options
	settings *tls.Config
	// ctx has the identity's token.
	ctx                  context.Context
	address, grpcAddress string
}

func getAccountID(index int) string { return fmt.Sprint("account-", index%accountCount) }

func buildTransfers(count int) *kaldenv1.BatchPostTransfersRequest {
	batch := &kaldenv1.BatchPostTransfersRequest{}
	for range count {
		index := rand.IntN(accountCount)
		batch.Transfers = append(batch.Transfers, &kaldenv1.TransferRequest{RequestKey: fmt.Sprintf("%032x", rand.Uint64()), Postings: []*kaldenv1.Posting{{
			DebitAccountId: getAccountID(index), CreditAccountId: getAccountID(index + 1 + rand.IntN(accountCount-1)), Amount: 2500, Currency: "EUR",
		}}})
	}
	return batch
}

// prepareCluster returns a cluster that has the accounts, and the identities admin and other.
func prepareCluster(b testing.TB, gatewayCount, gatewayCPUCount int, roundTrip time.Duration) provision.Layout {
	layout := provision.Layout(*directory)
	if layout == "" {
		resources := devcluster.Resources{GatewayCPUCount: gatewayCPUCount, NodeCPUCount: 4, MemoryMiB: 2048, TimeoutScale: 1}
		layout = devclustertest.Start(b, devcluster.Options{GatewayCount: gatewayCount, Resources: resources, RoundTrip: roundTrip}).GetLayout()
	}
	prepareLedger(b, layout)
	return layout
}

func prepareLedger(b testing.TB, layout provision.Layout) {
	if _, err := layout.ReadGrant(otherIdentity); err != nil {
		require.NoError(b, layout.Update(func(directory *provision.Directory) error {
			return directory.CreateCredential(otherIdentity, otherIdentity, []config.Role{config.RolePost, config.RoleRead}, false)
		}))
	}
	g := findGateway(b, layout, 0, provision.AdminCredential)
	ledger, accounts := g.openClient(b).Ledger, &kaldenv1.BatchOpenAccountsRequest{}
	for index := range accountCount {
		accounts.Accounts = append(accounts.Accounts, &kaldenv1.OpenAccountRequest{Id: getAccountID(index), Currency: "EUR", AllowNegative: true})
		if len(accounts.Accounts) == maxBatchSize {
			_, err := ledger.BatchOpenAccounts(b.Context(), accounts)
			require.NoError(b, err)
			accounts.Accounts = nil
		}
	}
}

func findGateway(b testing.TB, layout provision.Layout, gatewayIndex int, identity string) *gateway {
	options, err := client.LoadOptions(layout.GetClusterFile(identity))
	require.NoError(b, err)
	authorities, err := config.LoadCertificatePool(options.CAFile)
	require.NoError(b, err)
	topology, err := layout.ReadTopology()
	require.NoError(b, err)
	member := topology.Gateways[gatewayIndex]
	options.URLs = options.URLs[gatewayIndex : gatewayIndex+1]
	return &gateway{
		options: options, settings: &tls.Config{RootCAs: authorities}, address: member.Address, grpcAddress: member.GRPCListenAddress,
		ctx: metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+options.Token),
	}
}

func (g *gateway) openClient(b testing.TB) *client.Client {
	opened, err := client.New(g.options)
	require.NoError(b, err)
	b.Cleanup(func() { _ = opened.Close() })
	return opened
}

var cpuMetric = regexp.MustCompile(`\nprocess_cpu_seconds_total (\S+)`)

func (g *gateway) readCPUSeconds(b testing.TB) float64 {
	transport := &http.Transport{TLSClientConfig: g.settings.Clone(), DisableKeepAlives: true}
	body, err := g.sendHTTP(transport, http.MethodGet, "/metrics", nil)
	require.NoError(b, err)
	seconds, err := strconv.ParseFloat(string(cpuMetric.FindSubmatch(body)[1]), 64)
	require.NoError(b, err)
	return seconds
}

func (g *gateway) buildHTTPRequest(method, path string, body []byte) *http.Request {
	request, _ := http.NewRequestWithContext(g.ctx, method, g.options.URLs[0]+path, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+g.options.Token)
	return request
}

func (g *gateway) sendHTTP(transport *http.Transport, method, path string, body []byte) ([]byte, error) {
	response, err := transport.RoundTrip(g.buildHTTPRequest(method, path, body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (g *gateway) dialGRPC(b testing.TB, address string) kaldenv1.LedgerClient {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(g.settings)))
	require.NoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	return kaldenv1.NewLedgerClient(connection)
}

func countCommitted(results ...*kaldenv1.TransferResult) int {
	return len(slices.DeleteFunc(results, func(result *kaldenv1.TransferResult) bool { return result.GetOutcome() != kaldenv1.Outcome_COMMITTED }))
}

func newLedgerCall(ctx context.Context, batchSize int, ledgers ...kaldenv1.LedgerClient) call {
	return func() int {
		ledger, batch := ledgers[rand.IntN(len(ledgers))], buildTransfers(batchSize)
		if batchSize == 1 {
			result, _ := ledger.PostTransfer(ctx, batch.Transfers[0])
			return countCommitted(result)
		}
		response, _ := ledger.BatchPostTransfers(ctx, batch)
		return countCommitted(response.GetResults()...)
	}
}

func (g *gateway) dialConnections(b testing.TB, address string) (ledgers []kaldenv1.LedgerClient) {
	for range connectionCount {
		ledgers = append(ledgers, g.dialGRPC(b, address))
	}
	return ledgers
}

func (g *gateway) newGRPCCall(b testing.TB, address string, batchSize int) call {
	return newLedgerCall(g.ctx, batchSize, g.dialConnections(b, address)...)
}

func (g *gateway) newClientCall(b testing.TB, batchSize int) call {
	return newLedgerCall(g.ctx, batchSize, g.openClient(b).Ledger)
}

func (g *gateway) openTransports(b testing.TB, isHTTP2 bool) (transports []*http.Transport) {
	for range connectionCount {
		transport := &http.Transport{TLSClientConfig: g.settings.Clone(), ForceAttemptHTTP2: isHTTP2, MaxIdleConnsPerHost: 40, MaxConnsPerHost: 40}
		b.Cleanup(transport.CloseIdleConnections)
		transports = append(transports, transport)
	}
	return transports
}

func (g *gateway) newJSONCall(b testing.TB, isHTTP2 bool, batchSize int) call {
	transports := g.openTransports(b, isHTTP2)
	return func() int {
		batch := buildTransfers(batchSize)
		path, message := "/v1/transfers:batch", proto.Message(batch)
		if batchSize == 1 {
			path, message = "/v1/transfers", batch.Transfers[0]
		}
		body, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
		body, _ = g.sendHTTP(transports[rand.IntN(connectionCount)], http.MethodPost, path, body)
		return bytes.Count(body, []byte(`"COMMITTED"`))
	}
}

// clientKind is one way to send transfers.
type clientKind struct {
	name      string
	batchSize int
	newCall   func(b testing.TB) call
}

func (g *gateway) listClientKinds() []clientKind {
	return []clientKind{
		{"grpc-only", 1, func(b testing.TB) call { return g.newGRPCCall(b, g.grpcAddress, 1) }},
		{"grpc-shared", 1, func(b testing.TB) call { return g.newGRPCCall(b, g.address, 1) }},
		{"http1", 1, func(b testing.TB) call { return g.newJSONCall(b, false, 1) }},
		{"http2", 1, func(b testing.TB) call { return g.newJSONCall(b, true, 1) }},
		{"json-batch", 100, func(b testing.TB) call { return g.newJSONCall(b, false, 100) }},
		{"grpc-batch", 100, func(b testing.TB) call { return g.newGRPCCall(b, g.grpcAddress, 100) }},
		{"client-batch", 100, func(b testing.TB) call { return g.newClientCall(b, 100) }},
		{"client-single", 1, func(b testing.TB) call { return g.newClientCall(b, 1) }},
	}
}
