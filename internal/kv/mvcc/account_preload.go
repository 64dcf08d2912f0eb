package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// A range preloads its accounts after minCacheMissCount misses, and one for each
// storedBytesPerCacheMiss of its size. The misses have by then cost a tenth as much as the scan will.
const (
	minCacheMissCount       = 16
	storedBytesPerCacheMiss = 128 << 10
)

// recordCacheMiss counts an account that was loaded from storage, and preloads all of them, once,
// when that pays: a scan reads each block once, where each miss reads one from every level.
func (t *accountTable) recordCacheMiss() {
	if t.cacheMissCount < 0 {
		return
	}
	t.cacheMissCount++
	if count := t.cacheMissCount; count < minCacheMissCount || count&(count-1) != 0 || int64(count)*storedBytesPerCacheMiss < t.rows.EstimateBytes() {
		return
	}
	t.cacheMissCount = -1
	if loader := (preloader{cache: t.cache, lineage: t.id, epoch: t.cache.beginEpoch()}); loader.epoch != 0 {
		t.rows.ScanInBackground(loader.visitRow, func() { loader.storeAccount(head{}) })
	}
}

// preloader stores the accounts of a snapshot in the cache.
type preloader struct {
	cache   *Cache
	lineage uint64
	epoch   uint16
	// key and row are those of the latest account. row is empty once it is stored.
	key, row []byte
}

// visitRow relies on the order of rows: an account's newest entry directly follows it, in its range.
func (p *preloader) visitRow(key, row []byte) {
	if len(key) == len(p.key)+timestampSize && string(key[:len(p.key)]) == string(p.key) {
		if len(p.row) > 0 {
			reader := codec.NewReader(row)
			entry := readEntry(&reader, getDescending(key))
			assertRowDecoded(reader.Finish(), key)
			p.storeAccount(entry.getHead())
		}
	} else if _, suffix, _ := keyspace.CutAccountKey(key); len(suffix) == 0 {
		p.storeAccount(head{})
		p.key, p.row = append(p.key[:0], key...), append(p.row, row...)
	}
}

func (p *preloader) storeAccount(newest head) {
	if len(p.row) > 0 {
		p.cache.storeSlot(p.cache.computeID(p.lineage, p.key), p.row, newest, p.epoch)
		p.row = p.row[:0]
	}
}
