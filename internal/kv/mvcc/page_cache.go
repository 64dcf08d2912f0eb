package mvcc

import (
	"bytes"
	"sync"

	"github.com/kalden/kalden/internal/base/codec"
)

// The newest entries of an account are spread over many runs, and reading them delays the range's writes. A store
// therefore keeps the latest first page of each statement. Numbered entries never change within a lineage, so no
// write touches this cache: a read takes from storage only the entries above the page's sequence number.

const (
	// Pages take at most the budget of the Cache divided by pageCacheDivisor, in addition to it.
	pageCacheDivisor = 4
	// cachedPageOverheadBytes covers the element of a map.
	cachedPageOverheadBytes = 128
)

// cachedPage is immutable.
type cachedPage struct {
	// encoded has entryCount entries as a read returns them, from sequenceNumber down.
	encoded                    []byte
	sequenceNumber, entryCount uint64
	// isExhaustive means that the range has no older entry. The archive may have some.
	isExhaustive bool
}

// pageShard evicts by generations: once current has half of the budget it replaces previous, and a hit returns a page to it.
type pageShard struct {
	mutex             sync.Mutex
	current, previous map[cacheID]cachedPage
	currentBytes      int
}

func (s *pageShard) startGeneration() {
	s.current, s.previous, s.currentBytes = map[cacheID]cachedPage{}, s.current, 0
}

// evictPages frees the older generation.
func (c *Cache) evictPages() {
	for index := range c.pageShards {
		shard := &c.pageShards[index]
		shard.mutex.Lock()
		shard.startGeneration()
		shard.mutex.Unlock()
	}
}

// getPage returns the zero value after a miss. The caller keeps a page that is not isCurrent by calling putPage.
func (c *Cache) getPage(id cacheID) (page cachedPage, isCurrent bool) {
	shard := &c.pageShards[getShardIndex(id.position)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if page, isCurrent = shard.current[id]; !isCurrent {
		page = shard.previous[id]
	}
	return page, isCurrent
}

// putPage copies page.encoded.
func (c *Cache) putPage(id cacheID, page cachedPage) {
	generationBytes, pageBytes := int(c.maxSlotCount.Load())*cacheSlotBytes/pageCacheDivisor/2, len(page.encoded)+cachedPageOverheadBytes
	page.encoded = bytes.Clone(page.encoded)
	shard := &c.pageShards[getShardIndex(id.position)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if replaced, exists := shard.current[id]; exists {
		shard.currentBytes -= len(replaced.encoded) + cachedPageOverheadBytes
	}
	if shard.current == nil || shard.currentBytes+pageBytes > generationBytes {
		shard.startGeneration()
	}
	delete(shard.previous, id)
	shard.current[id] = page
	shard.currentBytes += pageBytes
}

// maxCachedEntryCount admits a page of the API's default size, and keeps exports from evicting the others.
const maxCachedEntryCount = 128

func (r *entryRead) hasCacheableForm() bool {
	return r.isDescending && r.includesDetails && !r.includesHidden && r.limit <= maxCachedEntryCount && r.low == 0
}

// isCacheable reports whether read is a short page of the newest entries, which no other hot range continues.
func (t *accountTable) isCacheable(read *entryRead, target *account) bool {
	return target != nil && target.head.sequenceNumber > 0 && read.hasCacheableForm() && read.high >= target.head.commitTimestamp && t.getNextRangeTimestamp(read) == 0
}

// excludeCachedEntries narrows a read ahead to the entries above the account's cached page.
func (t *accountTable) excludeCachedEntries(read *entryRead) {
	page, _ := t.cache.getPage(t.cache.computeID(t.id, read.accountKey))
	cached := codec.NewReader(page.encoded)
	if newestTimestamp := cached.ReadUint64(); read.hasCacheableForm() && read.high > newestTimestamp && (page.isExhaustive || page.entryCount >= read.limit) {
		read.low = newestTimestamp + 1
	}
}

// visitNewestEntries is scanEntries for a read that isCacheable. visit must add each entry to read.
func (t *accountTable) visitNewestEntries(read *entryRead, target *account, visit func(entry Entry, tail []byte) bool) {
	offset, limit, newestNumber := len(read.result), read.limit, target.head.sequenceNumber
	page, isCurrent := t.cache.getPage(target.cacheID)
	if !page.isExhaustive && newestNumber-page.sequenceNumber+page.entryCount < limit {
		page = cachedPage{}
	}
	// The scan ends before it hasReachedPage if the entries in between have been purged.
	needsMore, hasReachedPage := true, page.sequenceNumber == newestNumber
	if !hasReachedPage {
		t.scanEntries(t.rows, read.accountKey, read.low, read.high, true, func(entry Entry, tail []byte) bool {
			needsMore, hasReachedPage = visit(entry, tail), entry.SequenceNumber+entry.countHidden() == page.sequenceNumber+1
			return needsMore && !hasReachedPage
		})
	}
	for cached := codec.NewReader(page.encoded); needsMore && hasReachedPage && cached.Len() > 0; {
		needsMore = visit(readEntry(&cached, cached.ReadUint64()), nil)
	}
	if read.stopTimestamp == 0 && (!isCurrent || page.sequenceNumber != newestNumber) {
		t.cache.putPage(target.cacheID, cachedPage{read.result[offset:], newestNumber, limit - read.limit, needsMore})
	}
}
