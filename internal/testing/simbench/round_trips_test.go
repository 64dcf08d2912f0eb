package simbench

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// stepTime is the round trip or the sync time. Computing takes a call less than half of it.
	stepTime    = 10 * time.Millisecond
	sampleCount = 15
)

func newTransfer(key string, sampleIndex int, debitAccount, creditAccount string, amount int64) proto.Message {
	return &kaldenv1.TransferRequest{RequestKey: fmt.Sprint(key, sampleIndex), Postings: []*kaldenv1.Posting{
		{DebitAccountId: debitAccount, CreditAccountId: creditAccount, Amount: amount, Currency: "EUR"},
	}}
}

// countedCalls run in this order on an otherwise idle cluster. The round trips include the client's.
// The prewrites take two syncs instead of one if a quorum needs a node that had begun to sync another of them.
var countedCalls = []struct {
	name                      string
	roundTripCount, syncCount float64
	outcome                   kaldenv1.Outcome
	buildRequest              func(sampleIndex int) proto.Message
}{
	{"transfer", 5, 3, kaldenv1.Outcome_COMMITTED, func(index int) proto.Message { return newTransfer("pay", index, "bank", "alice", 1) }},
	{"refusal", 5, 3, kaldenv1.Outcome_REFUSED, func(index int) proto.Message { return newTransfer("overdraw", index, "alice", "bank", 1000) }},
	{"retry", 3, 1, kaldenv1.Outcome_COMMITTED, func(index int) proto.Message { return newTransfer("pay", index, "bank", "alice", 1) }},

	{"lookup", 2, 0, kaldenv1.Outcome_COMMITTED, func(index int) proto.Message {
		return &kaldenv1.GetRequestRequest{RequestKey: fmt.Sprint("pay", index)}
	}},
	{"balance", 2, 0, 0, func(int) proto.Message { return &kaldenv1.ReadBalancesRequest{AccountIds: []string{"alice"}} }},
	{"statement", 2, 0, 0, func(int) proto.Message {
		return &kaldenv1.ListEntriesRequest{Id: "alice", PageSize: 10, Descending: true}
	}},
}

// countSteps returns the median latency of each of countedCalls in units of stepTime, rounded down to a half.
func countSteps(t *testing.T, hardware Hardware) (counts []float64) {
	t.Helper()
	bench := startBench(t, Options{Hardware: hardware, NodeCount: 9, GatewayCount: 1, AccountCount: 100})
	for _, id := range []string{"bank", "alice"} {
		_, _, err := bench.MeasureCall(&kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: id == "bank"})
		require.NoError(t, err)
	}
	for _, call := range countedCalls {
		var latencies []time.Duration
		for index := range sampleCount {
			bench.World.RunFor(bench.World.DrawDuration(8*stepTime, 9*stepTime))
			response, latency, err := bench.MeasureCall(call.buildRequest(index))
			require.NoError(t, err, call.name)
			result, _ := response.(*kaldenv1.TransferResult)
			require.Equal(t, call.outcome, result.GetOutcome(), call.name)
			latencies = append(latencies, latency)
		}
		slices.Sort(latencies)
		t.Logf("%s: median=%s maximum=%s", call.name, latencies[sampleCount/2], latencies[sampleCount-1])
		counts = append(counts, math.Floor(2*float64(latencies[sampleCount/2])/float64(stepTime))/2)
	}
	return counts
}

func TestSequentialRoundTrips(t *testing.T) {
	for index, count := range countSteps(t, Hardware{RoundTrip: stepTime}) {
		assert.InDelta(t, countedCalls[index].roundTripCount, count, 0, countedCalls[index].name)
	}
}

func TestSequentialSyncs(t *testing.T) {
	for index, count := range countSteps(t, Hardware{SyncTime: stepTime}) {
		call := countedCalls[index]
		assert.Contains(t, []float64{min(call.syncCount, 2), call.syncCount}, count, call.name)
	}
}
