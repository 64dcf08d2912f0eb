package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadSlotsYieldOnlyIfReadsDelayTheLog(t *testing.T) {
	var slots readSlots
	var now time.Duration
	// runDisk keeps usedCount jobs running for 3 s. It returns the limit.
	runDisk := func(usedCount int, readDuration, writeDelayPerJob time.Duration) int {
		for range 3000 {
			now += time.Millisecond
			slots.usedCount = min(usedCount, slots.getLimit(0))
			slots.recordRead(readDuration)
			slots.recordLogWrite(now, time.Millisecond+time.Duration(slots.usedCount)*writeDelayPerJob)
		}
		return slots.getLimit(0)
	}
	require.Equal(t, maxReadSlotCount, runDisk(0, 0, 0))
	require.Equal(t, maxReadSlotCount, runDisk(maxReadSlotCount, 2*time.Millisecond, 0), "slow reads beside a fast log")
	require.Equal(t, maxReadSlotCount, runDisk(maxReadSlotCount, 20*time.Microsecond, time.Millisecond), "cached reads beside a slow log")
	require.LessOrEqual(t, runDisk(maxReadSlotCount, 2*time.Millisecond, 300*time.Microsecond), maxReadSlotCount/2)
	require.Equal(t, maxReadSlotCount, runDisk(maxReadSlotCount, 2*time.Millisecond, 0))
	require.Equal(t, minReadSlotCount, slots.getLimit(maxPrefetchJobCount))
}
