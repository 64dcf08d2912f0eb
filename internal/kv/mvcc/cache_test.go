package mvcc

import (
	"strconv"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func getTestID(cache *Cache, lineage uint64, index int) cacheID {
	return cache.computeID(lineage, keyspace.AppendAccountKey(nil, strconv.Itoa(index)))
}

func TestCacheStaysWithinBudgetAndEvictsIdleRanges(t *testing.T) {
	const budgetBytes, accountCount = 4 << 20, 4 << 20 / 100
	require.EqualValues(t, cacheSlotBytes, unsafe.Sizeof(cacheSlot{}))
	cache := NewCache(budgetBytes)
	fill := func(lineage uint64) {
		for index := range accountCount {
			cache.putSlot(getTestID(cache, lineage, index), []byte{1}, head{sequenceNumber: lineage, balance: int64(index)}, false)
		}
	}
	countHits := func(lineage uint64) (hitCount int) {
		for index := range accountCount {
			if slot, found := cache.getSlot(getTestID(cache, lineage, index), false); found {
				require.Equal(t, head{sequenceNumber: lineage, balance: int64(index)}, slot.head)
				hitCount++
			}
		}
		return hitCount
	}
	fill(1)
	require.Greater(t, countHits(1), accountCount*99/100)
	var group sync.WaitGroup
	for lineage := range uint64(8) {
		group.Go(func() { fill(lineage + 2) })
	}
	group.Wait()
	require.Less(t, countHits(1), accountCount*35/1000)
	usedBytes := 0
	for index := range cache.shards {
		usedBytes += len(cache.shards[index].slots) * cacheSlotBytes
	}
	require.LessOrEqual(t, usedBytes, budgetBytes)
}

func TestCacheForgetsAnAccountWhoseRowOutgrowsItsSlot(t *testing.T) {
	const accountCount = 5000
	cache := NewCache(1 << 20)
	for index := range accountCount {
		cache.putSlot(getTestID(cache, 1, index), []byte{1}, head{}, false)
	}
	for index := 0; index < accountCount; index += 2 {
		cache.putSlot(getTestID(cache, 1, index), make([]byte, cachedRowCapacity+1), head{balance: 1}, false)
	}
	for index := range accountCount {
		_, found := cache.getSlot(getTestID(cache, 1, index), false)
		require.Equal(t, index%2 == 1, found, "index=%d", index)
	}
}

func TestCacheKeepsFrequentAccountsAmongRareOnes(t *testing.T) {
	const slotCount, frequentCount = 1 << 14, 1 << 12
	cache, hitCount := NewCache(slotCount*cacheSlotBytes), 0
	for index := range 10 * slotCount {
		cache.putSlot(getTestID(cache, 2, index), []byte{1}, head{}, false)
		frequent := getTestID(cache, 1, index%frequentCount)
		if _, found := cache.getSlot(frequent, false); found {
			hitCount++
		} else {
			cache.putSlot(frequent, []byte{1}, head{}, false)
		}
	}
	require.Greater(t, hitCount, 9*slotCount)
}

func TestShrunkCacheGrowsOnlyAfterItIsReplaced(t *testing.T) {
	const budgetBytes, slotCount = 1 << 20, 1 << 20 / cacheSlotBytes
	cache := NewCache(budgetBytes)
	putAccounts := func(lineage uint64, count int) (usedCount uint64) {
		for index := range count {
			cache.putSlot(getTestID(cache, lineage, index), []byte{1}, head{}, false)
		}
		return cache.GetStatistics().UsedSlotCount
	}
	putAccounts(1, 2*slotCount)
	cache.SetBudget(budgetBytes / 2)
	cache.SetBudget(budgetBytes)
	require.LessOrEqual(t, putAccounts(2, slotCount/8), uint64(slotCount/2))
	require.EqualValues(t, slotCount, putAccounts(3, 4*slotCount))
}

func TestFullCachePrefersTheAccountsOfLeaders(t *testing.T) {
	const slotCount, accountCount = 1 << 14, 3 << 12
	cache := NewCache(slotCount * cacheSlotBytes)
	// Each of three ranges has accountCount accounts, and the store leads that of ledLineage.
	measureHitRate := func(ledLineage uint64) float64 {
		hitCount := 0
		for index := range 3 * accountCount {
			lineage := uint64(index % 3)
			id, isLeader := getTestID(cache, lineage, index/3), lineage == ledLineage
			slot, found := cache.getSlot(id, isLeader)
			if found && isLeader {
				hitCount++
			}
			cache.putSlot(id, []byte{1}, head{sequenceNumber: slot.head.sequenceNumber + 1}, isLeader)
		}
		return float64(hitCount) / accountCount
	}
	for ledLineage := range uint64(2) {
		measureHitRate(ledLineage)
		require.Greater(t, measureHitRate(ledLineage), 0.98, "ledLineage=%d", ledLineage)
		cache.endLeaderTerm()
	}
	for index := range 2 * slotCount {
		cache.putSlot(getTestID(cache, 3, index), []byte{1}, head{}, true)
	}
	cache.endLeaderTerm()
	cache.putSlot(getTestID(cache, 4, 0), []byte{1}, head{}, false)
	_, found := cache.getSlot(getTestID(cache, 4, 0), false)
	require.True(t, found, "a follower must replace the accounts of a former leader")
}
