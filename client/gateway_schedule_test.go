package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// runPeriods returns the ticks that each gateway gets in the last period. latencies are in ms; zero finishes no call.
func runPeriods(schedule *gatewaySchedule, periodCount int, latencies []int64) (tickCounts []int) {
	periodTickCount := uint64(ticksPerGateway * len(latencies))
	for range periodCount {
		tickCounts = make([]int, len(latencies))
		firstTick := (schedule.periodNumber + 1) * periodTickCount
		for offset := range periodTickCount {
			index, isAssigned := schedule.getGatewayIndex(firstTick + offset)
			if isAssigned {
				tickCounts[index]++
			} else {
				index = int(offset) % len(latencies)
			}
			schedule.recordTick(index, latencies[index], 10*min(latencies[index], 1))
		}
	}
	return tickCounts
}

func TestSlowGatewaysGetOneTickPerPeriod(t *testing.T) {
	for _, test := range []struct {
		latencies          []int64
		expectedTickCounts []int
	}{
		{[]int64{20}, []int{16}},
		{[]int64{20, 90}, []int{16, 16}},
		{[]int64{20, 21, 19, 21}, []int{16, 16, 16, 16}},
		{[]int64{30, 20, 30, 10}, []int{1, 31, 1, 31}},
		{[]int64{20, 20, 0, 20}, []int{21, 21, 1, 21}},
		{[]int64{0, 0, 0}, []int{0, 0, 0}},
		{[]int64{5, 6, 30}, []int{23, 24, 1}},
		{[]int64{5, 6, 9}, []int{16, 16, 16}},
	} {
		schedule := newGatewaySchedule(len(test.latencies))
		require.Equal(t, test.expectedTickCounts, runPeriods(schedule, 3, test.latencies), "latencies=%v", test.latencies)
	}
}

func TestRecoveredGatewayGetsItsShareAgain(t *testing.T) {
	schedule := newGatewaySchedule(4)
	require.Equal(t, []int{1, 31, 1, 31}, runPeriods(schedule, 3, []int64{40, 20, 0, 20}))
	require.Equal(t, []int{16, 16, 16, 16}, runPeriods(schedule, 12, []int64{20, 20, 20, 20}))
}
