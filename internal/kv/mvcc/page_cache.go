package mvcc

import (
	"bytes"
	"sync"

	"github.com/kalden/kalden/internal/base/codec"
)

// The newest entries of an account are spread over many runs. A store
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

// putPage copies page.encoded. A detached read can put an older page than the present one, which is as valid.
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

// canUseCache reports whether the read is a short page of the newest entries, which no other hot range continues.
func (p *pageRead) canUseCache(target *account) bool {
	hasCacheableForm := p.isDescending && p.includesDetails && !p.includesHidden && p.limit <= maxShortEntryCount && p.low == 0
	return hasCacheableForm && target != nil && target.head.sequenceNumber > 0 && p.high >= target.head.commitTimestamp && p.next.ResumeTimestamp == 0
}

// visitNewestEntries is scanEntries for a read that canUseCache. It returns the page that replaces p.cached, if that is due.
func (p *pageRead) visitNewestEntries(stored accountRows, newestNumber uint64) (newest cachedPage) {
	offset, limit, page := len(p.result), p.limit, p.cached
	if !page.isExhaustive && newestNumber-page.sequenceNumber+page.entryCount < limit {
		page = cachedPage{}
	}
	// The scan ends before it hasReachedPage if the entries in between have been purged.
	hasReachedPage := page.sequenceNumber == newestNumber
	if !hasReachedPage {
		stored.scanEntries(p.accountKey, p.low, p.high, true, func(entry Entry, tail []byte) bool {
			hasReachedPage = entry.SequenceNumber+entry.countHidden() == page.sequenceNumber+1
			return p.visitEntry(entry, tail) && !hasReachedPage
		})
	}
	for cached := codec.NewReader(page.encoded); p.needsMore && hasReachedPage && cached.Len() > 0; {
		p.visitEntry(readEntry(&cached, cached.ReadUint64()), nil)
	}
	if p.stopTimestamp != 0 || p.isCachedCurrent && page.sequenceNumber == newestNumber {
		return cachedPage{}
	}
	return cachedPage{p.result[offset:], newestNumber, limit - p.limit, p.needsMore}
}
