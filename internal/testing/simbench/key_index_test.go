package simbench

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/archive"
)

// Only an archived key waits for a cold range, whether the key index is in memory or on disk.
func TestNewKeysTakeNoFurtherRoundTripAfterArchiving(t *testing.T) {
	t.Parallel()
	const archiveDuration = 5 * time.Second
	for _, keyIndexBytes := range []int64{0, 1} {
		bench := startBench(t, Options{
			Hardware: Hardware{RoundTrip: stepTime}, NodeCount: 3, GatewayCount: 1, AccountCount: 100, KeyIndexBytes: keyIndexBytes,
			Archive: archive.Settings{PeriodBytes: 1, PurgeDelay: time.Second},
		})
		for _, id := range []string{"bank", "alice"} {
			_, _, err := bench.MeasureCall(&kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: true})
			require.NoError(t, err)
		}
		countRoundTrips := func(buildRequest func(index int) proto.Message) float64 {
			bench.World.RunFor(archiveDuration)
			var samples []float64
			for index := range 9 {
				bench.World.RunFor(8 * stepTime)
				_, latency, err := bench.MeasureCall(buildRequest(index))
				require.NoError(t, err)
				samples = append(samples, math.Floor(float64(latency)/float64(stepTime)))
			}
			slices.Sort(samples)
			return samples[len(samples)/2]
		}
		lookUp := func(key string) func(int) proto.Message {
			return func(index int) proto.Message { return &kaldenv1.GetRequestRequest{RequestKey: fmt.Sprint(key, index)} }
		}
		require.EqualValues(t, 5, countRoundTrips(func(index int) proto.Message { return newTransfer("pay", index, "bank", "alice", 1) }))
		require.EqualValues(t, 2, countRoundTrips(lookUp("unused")))
		require.Greater(t, countRoundTrips(lookUp("pay")), 2.0)
	}
}
