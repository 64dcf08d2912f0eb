package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// After a restart, the replay of the log and then each transfer would read their accounts at random. A replica that misses a cache
// with free slots therefore scans its range once, in the background, which reads hundreds of accounts per block (journal/decisions/cache-warming.md).

const (
	// warmingMissCount misses that need storage start the scan, so that an idle or a cached range has none.
	warmingMissCount = 256
	// The scan fills up to warmingPercent of the slots. Beyond that, many probes find no free slot.
	warmingPercent = 80
)

// recordAccountLookup must run in the round. needsStorage is false for a miss that the leader's outcome covers.
func (t *accountTable) recordAccountLookup(isHit, needsStorage bool) {
	if t.recordLookup(isHit); isHit || !needsStorage {
		return
	}
	// The entries of period 0 lack the profile of their account. A range that cannot start tries again after twice the misses.
	t.storageMissCount++
	if count := t.storageMissCount; !t.isWarmed && count >= warmingMissCount && count&(count-1) == 0 && t.periods.PurgedCount > 0 && t.cache.hasRoomToWarm() {
		t.isWarmed = true
		t.rows.ScanColumnsInBackground(t.newCacheWarmer())
	}
}

func (c *Cache) hasRoomToWarm() bool {
	statistics := c.GetStatistics()
	return 100*statistics.UsedSlotCount < warmingPercent*statistics.SlotCount
}

// newCacheWarmer returns the columns from the newest to the oldest, so the first row that visit meets of each account is its state.
func (t *accountTable) newCacheWarmer() (columns []storage.Column, visit func(column storage.Column, key, value []byte) bool) {
	w := &cacheWarmer{cache: t.cache, lineage: t.id, startKey: t.span.StartKey, isLeader: t.isLeader}
	for index := range t.cache.shards {
		shard := &t.cache.shards[index]
		shard.mutex.Lock()
		w.lossCounts[index] = shard.lossCounts
		shard.mutex.Unlock()
	}
	columns = []storage.Column{t.periods.getActiveColumn(), storage.ColumnRetained}
	if frozenColumn, hasFrozen := t.periods.getFrozenColumn(); hasFrozen {
		columns = []storage.Column{columns[0], frozenColumn, storage.ColumnRetained}
	}
	return columns, w.visitRow
}

type cacheWarmer struct {
	cache    *Cache
	lineage  uint64
	startKey []byte
	isLeader bool
	// lossCounts are those of the shards at the snapshot.
	lossCounts   [1 << shardBits][lossStripeCount]uint32
	previousKey  []byte
	accountCount int
}

func (w *cacheWarmer) visitRow(column storage.Column, key, value []byte) (needsMore bool) {
	accountKey, _, isAccount := keyspace.CutAccountKey(key)
	// The range before this one has the row and the newer entries of an account that precedes startKey.
	if !isAccount || keyspace.IsInCellShard(key) || bytes.Equal(accountKey, w.previousKey) || bytes.Compare(accountKey, w.startKey) < 0 {
		return true
	}
	w.previousKey = append(w.previousKey[:0], accountKey...)
	var newest head
	reader := codec.NewReader(value)
	if column == storage.ColumnRetained {
		newest = readHead(&reader)
	} else if isAccountKey(key, timestampSize) {
		entry := readEntry(&reader, getDescending(key))
		newest = entry.getHead()
	}
	row := reader.ReadRest()
	if reader.Err() != nil || column != storage.ColumnRetained && (!isAccountKey(key, timestampSize) || !hasProfile(row)) || len(row) == 0 {
		row = make([]byte, uncachedRowSize) // The range's own read decides what that row means.
	}
	w.addAccount(w.cache.computeID(w.lineage, accountKey), row, newest)
	w.accountCount++
	return w.accountCount%(1<<16) != 0 || w.cache.hasRoomToWarm()
}

// addAccount is fillSlot that evicts nothing.
func (w *cacheWarmer) addAccount(id cacheID, row []byte, newest head) {
	shardIndex := getShardIndex(id.position)
	shard, expected := &w.cache.shards[shardIndex], &w.lossCounts[shardIndex][id.getStripe()]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	switch slot := w.cache.growShard(id); {
	case shard.lossCounts[id.getStripe()] != *expected:
	case slot == nil:
		*expected-- // An older column must not add this account later.
	case slot.rowSize == 0:
		w.cache.writeSlot(id, row, newest, w.isLeader)
	}
}
