package unary

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kalden/kalden/internal/operations/provision"
)

// onlineRate is the rate of the transfers beside which reads run.
const onlineRate = 2000

var transferRate = flag.Int("rate", 12_500, "transfers per second of BenchmarkJSONTraffic")

func getP99Milliseconds(sortedLatencies []time.Duration) float64 {
	return sortedLatencies[len(sortedLatencies)*99/100].Seconds() * 1000
}

// BenchmarkPages reports the latency of one statement page at a time, and then the rate and the gateway's
// CPU time in a closed loop. Use -benchtime 1x.
func BenchmarkPages(b *testing.B) {
	g := findGateway(b, prepareCluster(b, 1, 4, 0), 0, provision.AdminCredential)
	g.postHistory(b)
	for _, pageSize := range []int{25, 100, historyLength} {
		runThrough := func(name string, run call) {
			b.Run(fmt.Sprint(pageSize, "/", name), func(b *testing.B) {
				measureLatency(b, 200, 1, warmupDuration/2, run)
				var pageCount atomic.Int64
				firstSeconds, stop := g.readCPUSeconds(b), repeatCalls(max(6400/pageSize, 16), run, &pageCount)
				b.ReportMetric(measureRate(&pageCount, 0), "pages/s")
				stop()
				b.ReportMetric((g.readCPUSeconds(b)-firstSeconds)*1e6/float64(pageCount.Load()), "cpu-µs")
			})
		}
		runThrough("http1", g.newJSONPageCall(b, pageSize))
		runThrough("grpc", g.newLedgerPageCall(pageSize, g.dialConnections(b, g.address)...))
		runThrough("stream", g.newLedgerPageCall(pageSize, g.openClient(b).Ledger))
	}
}

// BenchmarkJSONTraffic sends two gateways -rate transfers/s and twice as many reads, each as one call over HTTP/1.1.
// Three in ten transfers credit one account, and one in five reads is a statement page. Use -benchtime 1x.
func BenchmarkJSONTraffic(b *testing.B) {
	const gatewayCount = 2
	layout := prepareCluster(b, gatewayCount, 4, 0)
	var transferCalls, readCalls []call
	for index := range gatewayCount {
		g := findGateway(b, layout, index, provision.AdminCredential)
		transports := g.openTransports(b, false)
		transferCalls = append(transferCalls, func() int {
			debitIndex := 1 + rand.IntN(accountCount-2)
			body, _ := g.sendHTTP(transports[rand.IntN(connectionCount)], http.MethodPost, "/v1/transfers", fmt.Appendf(nil,
				`{"request_key":"%032x","postings":[{"debit_account_id":%q,"credit_account_id":%q,"amount":"2500","currency":"EUR"}]}`,
				rand.Uint64(), getAccountID(debitIndex), getAccountID((debitIndex+1)*countSuccess(rand.IntN(10) >= 3))))
			return bytes.Count(body, []byte(`"COMMITTED"`))
		})
		readCalls = append(readCalls, g.newGetCall(b, func() string {
			if rand.IntN(5) == 0 {
				return formatPagePath(getAccountID(rand.IntN(historyAccountCount)), 25)
			}
			return "/v1/accounts/" + getAccountID(rand.IntN(accountCount)*countSuccess(rand.IntN(20) > 0))
		}))
	}
	g := findGateway(b, layout, 0, provision.AdminCredential)
	g.postHistory(b)
	postTransfer, read := func() int { return transferCalls[rand.IntN(gatewayCount)]() }, func() int { return readCalls[rand.IntN(gatewayCount)]() }
	for _, duration := range []time.Duration{2 * warmupDuration, *loadDuration} {
		var reads sync.WaitGroup
		var readCount atomic.Int64
		var readLatencies []time.Duration
		firstSeconds := g.readCPUSeconds(b)
		reads.Go(func() { readLatencies = offerLoad(2**transferRate, 1, duration, read, &readCount) })
		measureLatency(b, *transferRate, 1, duration, postTransfer)
		reads.Wait()
		b.ReportMetric(getP99Milliseconds(readLatencies), "read-p99-ms")
		b.ReportMetric(float64(int64(len(readLatencies))-readCount.Load()), "read-failures")
		b.ReportMetric((g.readCPUSeconds(b)-firstSeconds)/duration.Seconds(), "gateway-cpus")
	}
}

// BenchmarkReadOverload finds the capacity for each kind of read in a closed loop, and reports the latency of transfers beside three
// times that rate: in its first overloadDelay, and afterwards. Both have one identity, and use one gateway or two. Use -benchtime 1x.
func BenchmarkReadOverload(b *testing.B) {
	layout := prepareCluster(b, 2, 4, 0)
	own := findGateway(b, layout, 0, provision.AdminCredential)
	postTransfer := own.newGRPCCall(b, own.grpcAddress, 1)
	for _, kind := range listReadKinds(own.postHistory(b)) {
		for gatewayIndex, location := range []string{"own", "remote"} {
			b.Run(kind.name+"/"+location, func(b *testing.B) {
				result := measureReadOverload(b, kind, findGateway(b, layout, gatewayIndex, provision.AdminCredential), onlineRate, postTransfer)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(result.capacity, "capacity/s")
				b.ReportMetric(100*result.goodput/result.capacity, "goodput-%")
				b.ReportMetric(result.usualP99, "usual-p99-ms")
				b.ReportMetric(result.onsetP99, "onset-p99-ms")
				b.ReportMetric(result.p99, "p99-ms")
				b.ReportMetric(float64(result.failedTransferCount), "failures")
				b.ReportMetric(result.readMedian.Seconds()*1000, "read-p50-ms")
			})
		}
	}
}

// readOverload has the rates of reads, and the latencies of transfers in milliseconds.
type readOverload struct {
	capacity, goodput       float64
	usualP99, onsetP99, p99 float64
	failedTransferCount     int
	// readMedian includes the refused reads.
	readMedian time.Duration
}

func measureReadOverload(b testing.TB, kind readKind, g *gateway, transfersPerSecond int, postTransfer call) (result readOverload) {
	measureTransfers := func(duration time.Duration) float64 {
		var committedCount atomic.Int64
		latencies := offerLoad(transfersPerSecond, 1, duration, postTransfer, &committedCount)
		result.failedTransferCount += len(latencies) - int(committedCount.Load())
		return getP99Milliseconds(latencies)
	}
	var readCount atomic.Int64
	read := kind.newCall(b, g)
	stop := repeatCalls(kind.clientCount, read, &readCount)
	result.capacity = measureRate(&readCount, warmupDuration/2)
	stop()
	result.usualP99 = measureTransfers(*loadDuration)
	var reads sync.WaitGroup
	reads.Go(func() {
		latencies := offerLoad(3*int(result.capacity), kind.batchSize, overloadDelay+*loadDuration, read, &readCount)
		result.readMedian = latencies[len(latencies)/2]
	})
	result.onsetP99 = measureTransfers(overloadDelay)
	firstCount := readCount.Load()
	result.p99 = measureTransfers(*loadDuration)
	result.goodput = float64(readCount.Load()-firstCount) / loadDuration.Seconds()
	reads.Wait()
	return result
}
