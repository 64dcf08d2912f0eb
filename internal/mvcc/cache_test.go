package mvcc

import (
	"strconv"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func getTestHash(machineID uint64, index int) accountHash {
	return computeAccountHash(machineID, []byte(strconv.Itoa(index)))
}

func TestCacheStaysWithinBudgetAndEvictsIdleRanges(t *testing.T) {
	const budgetBytes, accountCount = 4 << 20, 4 << 20 / 128
	require.EqualValues(t, cacheSlotBytes, unsafe.Sizeof(cacheSlot{}))
	cache := NewCache(budgetBytes)
	fill := func(machineID uint64) {
		for index := range accountCount {
			cache.putSlot(getTestHash(machineID, index), []byte{1}, head{sequenceNumber: machineID, balance: int64(index)})
		}
	}
	countHits := func(machineID uint64) (hitCount int) {
		for index := range accountCount {
			if slot, found := cache.getSlot(getTestHash(machineID, index)); found {
				require.Equal(t, head{sequenceNumber: machineID, balance: int64(index)}, slot.head)
				hitCount++
			}
		}
		return hitCount
	}
	fill(1)
	require.Greater(t, countHits(1), accountCount*97/100)
	var group sync.WaitGroup
	for machineID := range uint64(6) {
		group.Go(func() { fill(machineID + 2) })
	}
	group.Wait()
	require.Less(t, countHits(1), accountCount/100)
	usedBytes := 0
	for index := range cache.shards {
		usedBytes += len(cache.shards[index].sets) * cacheWayCount * cacheSlotBytes
	}
	require.LessOrEqual(t, usedBytes, budgetBytes)
}
