package simbench

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/transport"
)

func startBankBench(t *testing.T) *Bench { return startSeededBankBench(t, 0, false) }

func startSeededBankBench(t *testing.T, seed uint64, omitsIndexer bool) *Bench {
	bench := startBench(t, Options{Hardware: VirtualMachines, Seed: seed, NodeCount: 3, GatewayCount: 2, AccountCount: 100, OmitsIndexer: omitsIndexer})
	for _, id := range []string{"bank", "merchant"} {
		_, _, err := bench.MeasureCall(&kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: id == "bank"})
		require.NoError(t, err)
	}
	return bench
}

// postTimed appends the latency of an operation that must commit.
func (b *Bench) postTimed(t *testing.T, operation kaldenv1.Operation, latencies *[]time.Duration) {
	startTime := b.World.Now()
	sendCall(b.client, operation, func(result *kaldenv1.TransferResult, err error) {
		require.NoError(t, err)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, "%v", result)
		*latencies = append(*latencies, b.World.Now()-startTime)
	})
}

func getQuantile(latencies []time.Duration, quantile float64) time.Duration {
	return slices.Sorted(slices.Values(latencies))[int(quantile*float64(len(latencies)-1))]
}

func TestUpdatesOfABusyAccountAreNotStarved(t *testing.T) {
	t.Parallel()
	bench := startBankBench(t)
	var transfers, updates []time.Duration
	for index := range 6000 {
		accounts := [...]string{"bank", "merchant", "bank"}
		if index%3 == 2 && index > 300 {
			accounts = [...]string{"merchant", "bank", ""}
		}
		bench.postTimed(t, newTransfer("pay", index, accounts[0], accounts[1], 1).(kaldenv1.Operation), &transfers)
		if bench.World.RunFor(time.Second / 3000); index%1000 == 500 {
			bench.postTimed(t, &kaldenv1.UpdateAccountRequest{RequestKey: fmt.Sprint("limit", index), Id: "merchant", OverdraftLimit: new(int64(index))}, &updates)
		}
	}
	require.NoError(t, bench.waitForResults())
	t.Logf("transfers: p50=%s max=%s; updates: %s", getQuantile(transfers, 0.5), getQuantile(transfers, 1), updates)
	require.Less(t, getQuantile(updates, 1), 4*getQuantile(transfers, 0.5))
	require.Less(t, getQuantile(transfers, 1), 6*getQuantile(transfers, 0.5))
}

// Each of two gateways scans a shard once per lookahead of 30 s, and again if its leader has moved. Without the lookahead, they scan it 90 times a minute.
func TestIdleClusterDoesNotScanForExpiriesEverySecond(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		bench := startSeededBankBench(t, seed, false)
		bench.World.RunFor(20 * time.Second)
		var scanCounts [keyspace.CellShardCount]int
		transmitFrame := bench.World.Transmit
		bench.World.Transmit = func(from, to string, frame []byte, deliver func()) {
			for shard := range scanCounts {
				// A bound begins with its shard and the leading digits of its timestamp.
				if !transport.IsNode(from) && bytes.Contains(frame, keyspace.AppendCellBound(nil, shard, uint64(bench.World.GetTrueTime().UnixNano()))[:8]) {
					scanCounts[shard]++
				}
			}
			transmitFrame(from, to, frame, deliver)
		}
		bench.World.RunFor(time.Minute)
		require.Positive(t, slices.Min(scanCounts[:]), "seed=%d scanCounts=%v", seed, scanCounts)
		require.LessOrEqual(t, slices.Max(scanCounts[:]), 9, "seed=%d scanCounts=%v", seed, scanCounts)
	}
}

// The polls of the indexer would add 220 frames a second, and hide a new periodic request of any other task.
func TestIdleGatewaysSendFewFramesWithoutTheIndexer(t *testing.T) {
	t.Parallel()
	const seedCount = 10
	var frameRates []float64
	meanFrameRate := 0.0
	for seed := range uint64(seedCount) {
		bench := startSeededBankBench(t, seed, true)
		bench.World.RunFor(20 * time.Second)
		frameCount := bench.network.gatewayFrameCount
		bench.World.RunFor(time.Minute)
		frameRate := float64(bench.network.gatewayFrameCount-frameCount) / 60
		frameRates, meanFrameRate = append(frameRates, frameRate), meanFrameRate+frameRate/seedCount
	}
	require.Less(t, slices.Min(frameRates), 95.0, "frameRates=%v", frameRates)
	require.Less(t, meanFrameRate, 96.0, "frameRates=%v", frameRates)
	require.Less(t, slices.Max(frameRates), 105.0, "frameRates=%v", frameRates)
}

// The holds are due faster than a million in a minute, all on the account that the transfers use.
func TestExpiriesKeepUpBesideTransfers(t *testing.T) {
	t.Parallel()
	const holdCount = 20_000
	bench := startBankBench(t)
	var holds, before, during []time.Duration
	for index := range holdCount {
		bench.postTimed(t, &kaldenv1.CreateHoldRequest{
			RequestKey: fmt.Sprint("hold", index), DebitAccountId: "bank", CreditAccountId: "merchant", Amount: 1, Currency: "EUR", TimeoutSeconds: 2,
		}, &holds)
		bench.World.RunFor(time.Second / holdCount)
	}
	require.NoError(t, bench.waitForResults())
	for index := range 700 {
		latencies := &during
		if index < 200 {
			latencies = &before
		}
		bench.postTimed(t, newTransfer("pay", index, "bank", "merchant", 1).(kaldenv1.Operation), latencies)
		bench.World.RunFor(5 * time.Millisecond)
	}
	response, _, err := bench.MeasureCall(&kaldenv1.GetAccountRequest{Id: "bank"})
	require.NoError(t, err)
	require.Zero(t, response.(*kaldenv1.Account).Held)
	t.Logf("p99 of transfers: before=%s during=%s", getQuantile(before, 0.99), getQuantile(during, 0.99))
	require.Less(t, getQuantile(during, 0.99), 3*getQuantile(before, 0.99)/2)
}
