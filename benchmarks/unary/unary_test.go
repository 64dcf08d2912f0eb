package unary

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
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
	warmupDuration  = time.Second
	loadDuration    = 3 * time.Second
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

// call returns how many of its items succeeded.
type call func() int

// gateway is the only gateway of a new cluster.
type gateway struct {
	cluster  *devcluster.Cluster
	options  client.Options
	settings *tls.Config
	// adminCtx and otherCtx have the tokens of two identities.
	adminCtx, otherCtx context.Context
	grpcAddress        string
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

func startGateway(b *testing.B, roundTrip time.Duration) *gateway {
	resources := devcluster.Resources{GatewayCPUCount: 4, NodeCPUCount: 4, MemoryMiB: 2048, TimeoutScale: 1}
	g := &gateway{cluster: devclustertest.Start(b, devcluster.Options{GatewayCount: 1, Resources: resources, RoundTrip: roundTrip})}
	layout := g.cluster.GetLayout()
	require.NoError(b, layout.Update(func(directory *provision.Directory) error {
		return directory.CreateCredential("other", "other", []config.Role{config.RolePost, config.RoleRead}, false)
	}))
	other, err := client.LoadOptions(layout.GetClusterFile("other"))
	require.NoError(b, err)
	g.options, err = client.LoadOptions(g.cluster.GetClusterFile())
	require.NoError(b, err)
	authorities, err := config.LoadCertificatePool(g.options.CAFile)
	require.NoError(b, err)
	topology, err := layout.ReadTopology()
	require.NoError(b, err)
	g.settings, g.grpcAddress = &tls.Config{RootCAs: authorities}, topology.Gateways[0].GRPCListenAddress
	g.adminCtx = metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+g.options.Token)
	g.otherCtx = metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+other.Token)
	ledger, accounts := g.dialGRPC(b, g.grpcAddress), &kaldenv1.BatchOpenAccountsRequest{}
	for index := range accountCount {
		accounts.Accounts = append(accounts.Accounts, &kaldenv1.OpenAccountRequest{Id: getAccountID(index), Currency: "EUR", AllowNegative: true})
		if len(accounts.Accounts) == maxBatchSize {
			_, err := ledger.BatchOpenAccounts(g.adminCtx, accounts)
			require.NoError(b, err)
			accounts.Accounts = nil
		}
	}
	return g
}

func (g *gateway) dialGRPC(b *testing.B, address string) kaldenv1.LedgerClient {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(g.settings)))
	require.NoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	return kaldenv1.NewLedgerClient(connection)
}

func countCommitted(results ...*kaldenv1.TransferResult) int {
	return len(slices.DeleteFunc(results, func(result *kaldenv1.TransferResult) bool { return result.GetOutcome() != kaldenv1.Outcome_COMMITTED }))
}

func (g *gateway) newGRPCCall(b *testing.B, address string) call {
	var ledgers []kaldenv1.LedgerClient
	for range connectionCount {
		ledgers = append(ledgers, g.dialGRPC(b, address))
	}
	return func() int {
		result, _ := ledgers[rand.IntN(connectionCount)].PostTransfer(g.adminCtx, buildTransfers(1).Transfers[0])
		return countCommitted(result)
	}
}

func (g *gateway) newJSONCall(b *testing.B, isHTTP2 bool, batchSize int) call {
	var transports []*http.Transport
	for range connectionCount {
		transport := &http.Transport{TLSClientConfig: g.settings.Clone(), ForceAttemptHTTP2: isHTTP2, MaxIdleConnsPerHost: 40, MaxConnsPerHost: 40}
		b.Cleanup(transport.CloseIdleConnections)
		transports = append(transports, transport)
	}
	return func() int {
		batch := buildTransfers(batchSize)
		path, message := "/v1/transfers:batch", proto.Message(batch)
		if batchSize == 1 {
			path, message = "/v1/transfers", batch.Transfers[0]
		}
		body, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
		request, _ := http.NewRequestWithContext(g.adminCtx, http.MethodPost, g.options.URLs[0]+path, bytes.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+g.options.Token)
		response, err := transports[rand.IntN(connectionCount)].RoundTrip(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		body, _ = io.ReadAll(response.Body)
		return bytes.Count(body, []byte(`"COMMITTED"`))
	}
}

// offerLoad makes calls at Poisson arrival times. Latencies are sorted, and count from the time at which a call was due.
func offerLoad(callRate int, duration time.Duration, run call) (latencies []time.Duration, itemCount int) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	startTime := time.Now()
	for offset := time.Duration(0); offset < duration; offset += time.Duration(rand.ExpFloat64() / float64(callRate) * float64(time.Second)) {
		time.Sleep(offset - time.Since(startTime))
		calls.Go(func() {
			count := run()
			mutex.Lock()
			defer mutex.Unlock()
			latencies, itemCount = append(latencies, time.Since(startTime)-offset), itemCount+count
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies, itemCount
}

func (g *gateway) measureLoad(b *testing.B, callRate, batchSize int, run call) {
	offerLoad(callRate, warmupDuration, run)
	before, err := g.cluster.ReadCPU()
	require.NoError(b, err)
	latencies, itemCount := offerLoad(callRate, loadDuration, run)
	after, err := g.cluster.ReadCPU()
	require.NoError(b, err)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64((after["gateways"]-before["gateways"]).Microseconds())/float64(itemCount), "cpu-µs")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(batchSize*len(latencies)-itemCount), "failures")
}

// BenchmarkCost reports the gateway's CPU time per transfer at 20,000/s. Use -benchtime 1x.
func BenchmarkCost(b *testing.B) {
	const rate = 20_000
	g := startGateway(b, 0)
	b.Run("grpc-only", func(b *testing.B) { g.measureLoad(b, rate, 1, g.newGRPCCall(b, g.grpcAddress)) })
	b.Run("grpc", func(b *testing.B) { g.measureLoad(b, rate, 1, g.newGRPCCall(b, g.cluster.Gateways[0].Address)) })
	b.Run("http1", func(b *testing.B) { g.measureLoad(b, rate, 1, g.newJSONCall(b, false, 1)) })
	b.Run("http2", func(b *testing.B) { g.measureLoad(b, rate, 1, g.newJSONCall(b, true, 1)) })
	b.Run("json-batch", func(b *testing.B) { g.measureLoad(b, rate/100, 100, g.newJSONCall(b, false, 100)) })
}

// BenchmarkIsolation reports the latency of 1,000 transfers/s beside two clients that repeat a large
// call, at a round trip of 5 ms to the nodes. Use -benchtime 1x.
func BenchmarkIsolation(b *testing.B) {
	g := startGateway(b, 5*time.Millisecond)
	ledger, online, balances := g.dialGRPC(b, g.grpcAddress), g.newGRPCCall(b, g.grpcAddress), &kaldenv1.ReadBalancesRequest{}
	for index := range maxBatchSize {
		balances.AccountIds = append(balances.AccountIds, getAccountID(index))
	}
	postBatch := func(ctx context.Context) int {
		response, _ := ledger.BatchPostTransfers(ctx, buildTransfers(maxBatchSize))
		return countCommitted(response.GetResults()...)
	}
	measureOnline := func(b *testing.B) { g.measureLoad(b, 1000, 1, online) }
	runBeside := func(name string, measure func(*testing.B), bulk call) {
		b.Run(name, func(b *testing.B) {
			var isStopped atomic.Bool
			var itemCount atomic.Int64
			var clients sync.WaitGroup
			startTime := time.Now()
			for range 2 {
				clients.Go(func() {
					for !isStopped.Load() {
						itemCount.Add(int64(bulk()))
					}
				})
			}
			measure(b)
			isStopped.Store(true)
			clients.Wait()
			b.ReportMetric(float64(itemCount.Load())/time.Since(startTime).Seconds(), "bulk-items/s")
		})
	}
	runBeside("only-batches", func(*testing.B) { time.Sleep(loadDuration) }, func() int { return postBatch(g.otherCtx) })
	b.Run("only-online", measureOnline)
	runBeside("own-batches", measureOnline, func() int { return postBatch(g.adminCtx) })
	runBeside("other-batches", measureOnline, func() int { return postBatch(g.otherCtx) })
	runBeside("other-balances", measureOnline, func() int {
		response, _ := ledger.ReadBalances(g.otherCtx, balances)
		return len(response.GetBalances())
	})
}
