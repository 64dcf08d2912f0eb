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
	sampleCount = 31
)

func newTransfer(key string, sampleIndex int, debitAccount, creditAccount string, amount int64) proto.Message {
	return &kaldenv1.TransferRequest{RequestKey: fmt.Sprint(key, sampleIndex), Postings: []*kaldenv1.Posting{
		{DebitAccountId: debitAccount, CreditAccountId: creditAccount, Amount: amount, Currency: "EUR"},
	}}
}

// countedCalls run in this order on an otherwise idle cluster. The round trips include the client's.
var countedCalls = []struct {
	name                      string
	roundTripCount, syncCount float64
	outcome                   kaldenv1.Outcome
	buildRequest              func(sampleIndex int) proto.Message
}{
	{"transfer", 5, 2, kaldenv1.Outcome_COMMITTED, func(index int) proto.Message { return newTransfer("pay", index, "bank", "alice", 1) }},
	{"refusal", 5, 2, kaldenv1.Outcome_REFUSED, func(index int) proto.Message { return newTransfer("overdraw", index, "alice", "bank", 1000) }},
	{"retry", 3, 1, kaldenv1.Outcome_COMMITTED, func(index int) proto.Message { return newTransfer("pay", index, "bank", "alice", 1) }},

	{"lookup", 2, 0, kaldenv1.Outcome_COMMITTED, func(index int) proto.Message {
		return &kaldenv1.GetRequestRequest{RequestKey: fmt.Sprint("pay", index)}
	}},
	{"balance", 2, 0, 0, func(int) proto.Message { return &kaldenv1.ReadBalancesRequest{AccountIds: []string{"alice"}} }},
	{"statement", 2, 0, 0, func(int) proto.Message {
		return &kaldenv1.ListEntriesRequest{Id: "alice", PageSize: 10, Descending: true, AmountsOnly: true}
	}},
	{"statement_with_details", 2, 0, 0, func(int) proto.Message {
		return &kaldenv1.ListEntriesRequest{Id: "alice", PageSize: 10, Descending: true}
	}},
}

// countSteps returns the sorted latencies of each of countedCalls in units of stepTime, rounded down to a half.
func countSteps(t *testing.T, options Options) (counts [][]float64) {
	t.Helper()
	options.NodeCount, options.GatewayCount, options.AccountCount = 9, 1, 100
	bench := startBench(t, options)
	for _, id := range []string{"bank", "alice"} {
		_, _, err := bench.MeasureCall(&kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: id == "bank"})
		require.NoError(t, err)
	}
	for _, call := range countedCalls {
		var samples []float64
		for index := range sampleCount {
			bench.World.RunFor(bench.World.DrawDuration(8*stepTime, 9*stepTime))
			response, latency, err := bench.MeasureCall(call.buildRequest(index))
			require.NoError(t, err, call.name)
			result, _ := response.(*kaldenv1.TransferResult)
			require.Equal(t, call.outcome, result.GetOutcome(), call.name)
			samples = append(samples, math.Floor(2*float64(latency)/float64(stepTime))/2)
		}
		slices.Sort(samples)
		t.Logf("%s: %v", call.name, samples)
		counts = append(counts, samples)
	}
	return counts
}

func TestSequentialRoundTrips(t *testing.T) {
	t.Parallel()
	for index, samples := range countSteps(t, Options{Hardware: Hardware{RoundTrip: stepTime}}) {
		assert.InDelta(t, countedCalls[index].roundTripCount, samples[sampleCount/2], 0, countedCalls[index].name)
	}
}

func TestColocatedGatewaySavesTwoRoundTripsPerTransfer(t *testing.T) {
	t.Parallel()
	samples := countSteps(t, Options{Hardware: Hardware{RoundTrip: stepTime}, ColocatesGateways: true})[0]
	assert.InDelta(t, countedCalls[0].roundTripCount-2, samples[sampleCount/2], 0)
}

// An entry also waits for a sync that has already begun, which about half of the transfers meet in their own
// prewrites. That only adds time, so the minimum is the protocol's count, and a call below it has skipped a sync.
func TestSequentialSyncs(t *testing.T) {
	t.Parallel()
	for index, samples := range countSteps(t, Options{Hardware: Hardware{SyncTime: stepTime}}) {
		call := countedCalls[index]
		assert.InDelta(t, call.syncCount, samples[0], 0, call.name)
		assert.LessOrEqual(t, samples[sampleCount/2], math.Floor(1.5*call.syncCount), call.name)
	}
}
