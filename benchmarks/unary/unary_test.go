package unary

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/provision"
)

const (
	// maxPendingItemCount bounds the memory of the generator, which drops the calls beyond it.
	maxPendingItemCount = 40_000
	// overloadDelay is the time in which a gateway detects an overload.
	overloadDelay = 3 * time.Second
)

// offerLoad makes calls at Poisson arrival times, and adds their successful items to itemCount. Latencies are
// sorted, and count from the time at which a call was due.
func offerLoad(itemRate, batchSize int, duration time.Duration, run call, itemCount *atomic.Int64) (latencies []time.Duration) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	var pendingCount atomic.Int64
	startTime, meanInterval := time.Now(), float64(time.Second)*float64(batchSize)/float64(itemRate)
	for offset := time.Duration(0); offset < duration; offset += time.Duration(rand.ExpFloat64() * meanInterval) {
		if time.Sleep(offset - time.Since(startTime)); int(pendingCount.Load())*batchSize >= maxPendingItemCount {
			continue
		}
		pendingCount.Add(1)
		calls.Go(func() {
			itemCount.Add(int64(run()))
			pendingCount.Add(-1)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(startTime)-offset)
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

// repeatCalls runs clientCount closed loops of run until stop is called.
func repeatCalls(clientCount int, run call, itemCount *atomic.Int64) (stop func()) {
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for !isStopped.Load() {
				itemCount.Add(int64(run()))
			}
		})
	}
	return func() {
		isStopped.Store(true)
		clients.Wait()
	}
}

// measureRate returns the increase of itemCount per second during loadDuration, after delay.
func measureRate(itemCount *atomic.Int64, delay time.Duration) float64 {
	time.Sleep(delay)
	firstCount := itemCount.Load()
	time.Sleep(*loadDuration)
	return float64(itemCount.Load()-firstCount) / loadDuration.Seconds()
}

func measureLatency(b *testing.B, itemRate, batchSize int, duration time.Duration, run call) (committedCount int64) {
	var itemCount atomic.Int64
	latencies := offerLoad(itemRate, batchSize, duration, run, &itemCount)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(int64(batchSize*len(latencies))-itemCount.Load()), "failures")
	return itemCount.Load()
}

// BenchmarkCost reports the gateway's CPU time per transfer at 20,000/s. Use -benchtime 1x.
func BenchmarkCost(b *testing.B) {
	const rate = 20_000
	g := findGateway(b, prepareCluster(b, 1, 4, 0), 0, provision.AdminCredential)
	for _, kind := range g.listClientKinds() {
		b.Run(kind.name, func(b *testing.B) {
			run := kind.newCall(b)
			offerLoad(rate, kind.batchSize, warmupDuration, run, new(atomic.Int64))
			firstSeconds := g.readCPUSeconds(b)
			committedCount := measureLatency(b, rate, kind.batchSize, *loadDuration, run)
			b.ReportMetric((g.readCPUSeconds(b)-firstSeconds)*1e6/float64(committedCount), "cpu-µs")
		})
	}
}

// BenchmarkOverload finds the capacity of a gateway of one CPU in a closed loop, and reports its goodput
// at three times that rate. Use -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	g := findGateway(b, prepareCluster(b, 1, 1, 0), 0, provision.AdminCredential)
	for _, kind := range g.listClientKinds() {
		b.Run(kind.name, func(b *testing.B) {
			var itemCount atomic.Int64
			run := kind.newCall(b)
			stop := repeatCalls(max(1024/kind.batchSize, 32), run, &itemCount)
			capacity := measureRate(&itemCount, warmupDuration)
			stop()
			var load sync.WaitGroup
			load.Go(func() { offerLoad(3*int(capacity), kind.batchSize, overloadDelay+*loadDuration, run, &itemCount) })
			b.ReportMetric(100*measureRate(&itemCount, overloadDelay)/capacity, "goodput-%")
			b.ReportMetric(capacity, "capacity/s")
			b.ReportMetric(0, "ns/op")
			load.Wait()
		})
	}
}

// BenchmarkIsolation reports the latency of 1,000 transfers/s beside three clients that repeat a large
// call, at a round trip of 5 ms to the nodes. Both loads start together. Use -benchtime 1x.
func BenchmarkIsolation(b *testing.B) {
	layout := prepareCluster(b, 2, 4, 5*time.Millisecond)
	own, other, remote := findGateway(b, layout, 0, provision.AdminCredential), findGateway(b, layout, 0, otherIdentity), findGateway(b, layout, 1, otherIdentity)
	online := own.newGRPCCall(b, own.grpcAddress, 1)
	runBeside := func(name string, hasOnlineCalls bool, clientCount int, bulk call) {
		b.Run(name, func(b *testing.B) {
			var itemCount atomic.Int64
			if hasOnlineCalls {
				offerLoad(1000, 1, warmupDuration, online, new(atomic.Int64))
			} else {
				stop := repeatCalls(clientCount, bulk, new(atomic.Int64))
				time.Sleep(warmupDuration)
				stop()
			}
			startTime, stop := time.Now(), repeatCalls(clientCount, bulk, &itemCount)
			if hasOnlineCalls {
				measureLatency(b, 1000, 1, *loadDuration, online)
			} else {
				time.Sleep(*loadDuration)
			}
			stop()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(itemCount.Load())/time.Since(startTime).Seconds(), "bulk-items/s")
		})
	}
	ledger, balances := other.dialGRPC(b, other.grpcAddress), &kaldenv1.ReadBalancesRequest{}
	for index := range maxBatchSize {
		balances.AccountIds = append(balances.AccountIds, getAccountID(index))
	}
	readBalances := func() int {
		response, _ := ledger.ReadBalances(other.ctx, balances)
		return len(response.GetBalances())
	}
	runBeside("only-batches", false, 3, other.newGRPCCall(b, other.grpcAddress, maxBatchSize))
	runBeside("only-balances", false, 3, readBalances)
	runBeside("only-online", true, 0, nil)
	runBeside("own-batches", true, 3, own.newGRPCCall(b, own.grpcAddress, maxBatchSize))
	runBeside("own-client-batches", true, 3, own.newClientCall(b, maxBatchSize))
	runBeside("other-batches", true, 3, other.newGRPCCall(b, other.grpcAddress, maxBatchSize))
	runBeside("other-balances", true, 3, readBalances)
	runBeside("remote-batches", true, 3, remote.newGRPCCall(b, remote.grpcAddress, maxBatchSize))
	// Batches of 100 are online calls, which yield only once their backlog has lasted.
	for index, heavy := range []*gateway{other, remote} {
		b.Run([]string{"other-online", "remote-online"}[index], func(b *testing.B) {
			var itemCount atomic.Int64
			defer repeatCalls(300, heavy.newGRPCCall(b, heavy.grpcAddress, 100), &itemCount)()
			offerLoad(1000, 1, 2*overloadDelay, online, new(atomic.Int64))
			firstCount := itemCount.Load()
			measureLatency(b, 1000, 1, *loadDuration, online)
			b.ReportMetric(float64(itemCount.Load()-firstCount)/loadDuration.Seconds(), "bulk-items/s")
		})
	}
}
