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
			cache.putSlot(getTestID(cache, lineage, index), []byte{1}, head{sequenceNumber: lineage, balance: int64(index)})
		}
	}
	countHits := func(lineage uint64) (hitCount int) {
		for index := range accountCount {
			if slot, found := cache.getSlot(getTestID(cache, lineage, index)); found {
				require.Equal(t, head{sequenceNumber: lineage, balance: int64(index)}, slot.head)
				hitCount++
			}
		}
		return hitCount
	}
	fill(1)
	require.Greater(t, countHits(1), accountCount*99/100)
	var group sync.WaitGroup
	for lineage := range uint64(6) {
		group.Go(func() { fill(lineage + 2) })
	}
	group.Wait()
	require.Less(t, countHits(1), accountCount*35/1000) // Within one epoch the replacement is random, and leaves 3%.
	usedBytes := 0
	for index := range cache.shards {
		usedBytes += len(cache.shards[index].slots) * cacheSlotBytes
	}
	require.LessOrEqual(t, usedBytes, budgetBytes)
}

func TestSnapshotNeverStoresAnOutdatedAccount(t *testing.T) {
	const accountCount = 100_000
	// The small cache evicts most of the changed accounts before the snapshot's rows arrive.
	for _, budgetBytes := range []int64{1 << 20, 64 << 20} {
		cache := NewCache(budgetBytes)
		for index := range accountCount {
			cache.putSlot(getTestID(cache, 9, index), []byte{1}, head{})
		}
		epoch := cache.beginEpoch()
		for index := range accountCount / 10 {
			cache.putSlot(getTestID(cache, 1, index), []byte{1}, head{balance: 2})
		}
		for index := range accountCount / 10 {
			cache.putSlot(getTestID(cache, 2, index), []byte{1}, head{})
		}
		cache.beginEpoch()
		for index := range accountCount / 10 {
			cache.storeSlot(getTestID(cache, 1, index), []byte{1}, head{balance: 1}, epoch)
			if slot, found := cache.getSlot(getTestID(cache, 1, index)); found {
				require.EqualValues(t, 2, slot.head.balance)
			}
		}
	}
}

// The slots that an account can use may hold older epochs although its own slot was evicted.
func TestSnapshotDoesNotRestoreAnEvictedAccount(t *testing.T) {
	const slotCount, changedCount = 1 << 17, 1 << 13
	cache := NewCache(slotCount * cacheSlotBytes)
	putAccounts := func(lineage uint64, count int) {
		for index := range count {
			cache.putSlot(getTestID(cache, lineage, index), []byte{1}, head{balance: 2})
		}
	}
	putAccounts(9, 2*slotCount)
	epoch := cache.beginEpoch()
	putAccounts(1, changedCount)
	cache.beginEpoch()
	putAccounts(2, slotCount-changedCount)
	evictedCount := 0
	for index := range changedCount {
		id := getTestID(cache, 1, index)
		cache.storeSlot(id, []byte{1}, head{balance: 1}, epoch)
		if slot, found := cache.getSlot(id); found {
			require.EqualValues(t, 2, slot.head.balance, "index=%d", index)
		} else {
			evictedCount++
		}
	}
	require.Positive(t, evictedCount)
}

func TestPreloadStoresNewestEntryOfEachAccountInAFullCache(t *testing.T) {
	cache := NewCache(1 << 20)
	for index := range 100_000 {
		cache.putSlot(getTestID(cache, 9, index), []byte{1}, head{})
	}
	loader := preloader{cache: cache, lineage: 1, epoch: cache.beginEpoch()}
	visitEntries := func(index, count int) {
		for sequenceNumber := uint64(count); sequenceNumber > 0; sequenceNumber-- {
			entry := Entry{SequenceNumber: sequenceNumber, StartTimestamp: 1, CommitTimestamp: 10 * sequenceNumber, Balance: int64(index)}
			loader.visitRow(keyspace.AppendDescending(keyspace.AppendAccountKey(nil, strconv.Itoa(index)), entry.CommitTimestamp), entry.appendRow(nil))
		}
	}
	visitEntries(0, 2) // The older history of an account whose row is in the preceding range.
	expected := map[int]head{1: {}, 2: {30, 3, 2}, 3: {10, 1, 3}, 4: {}}
	for index := 1; index <= len(expected); index++ {
		loader.visitRow(keyspace.AppendAccountKey(nil, strconv.Itoa(index)), []byte{byte(index)})
		visitEntries(index, int(expected[index].sequenceNumber))
	}
	loader.storeAccount(head{})
	for index := range len(expected) + 1 {
		slot, found := cache.getSlot(getTestID(cache, 1, index))
		require.Equal(t, index > 0, found, "index=%d", index)
		require.Equal(t, expected[index], slot.head)
		require.EqualValues(t, index, slot.row[0])
	}
}
