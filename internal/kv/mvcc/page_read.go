package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
)

// pageRead is an entryRead of a hot range. It uses no state of the range, so a job can complete it.
type pageRead struct {
	entryRead
	// The range has purged a prefix of the account's entries in its span, so those can only lie below the ones that it visits.
	next      Continuation
	purgedID  uint64
	needsMore bool
	// cached and isCachedCurrent are the results of getPage in the round. A later page could lack entries that were purged after purgedID.
	cached          cachedPage
	isCachedCurrent bool
}

// readEntries relies on the rule for split keys: a range that holds an entry key of the account
// but not its row holds only timestamps below the newest numbered entry, where nothing can commit.
func (t *accountTable) readEntries(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	page, policy := pageRead{entryRead: decodeEntryRead(key, reader), purgedID: t.periods.GetPurgedID(), needsMore: true}, readWaitPolicy(reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	page.next = Continuation{
		ArchivedLow: max(page.low, getHistorySplit(t.span.EndKey, page.accountKey)+1), ArchivedHigh: min(page.high, t.periods.PurgedBound),
		ResumeTimestamp: t.getNextRangeTimestamp(&page.entryRead),
	}
	var target *account
	isLoaded := true
	switch {
	case t.span.ContainsKey(page.accountKey):
		target, isLoaded = t.acquireForRead(page.accountKey)
		defer t.releaseAccount(target)
		if t.blockOnAccount(wait, target, page.high, 0, policy.bound) {
			return policy.deferRead(result, wait)
		}
		page.cached, page.isCachedCurrent = t.cache.getPage(target.cacheID)
	case policy.isSpeculative:
		return policy.deferRead(result, wait)
	default:
		page.next.ArchivedHigh = min(page.next.ArchivedHigh, getHistorySplit(t.span.StartKey, page.accountKey))
	}
	t.cache.pageCount.Add(1)
	page.beginResult(result)
	visitUnnumbered := func(entry Entry) bool { return page.visitEntry(entry, nil) }
	if page.isDescending {
		t.visitUnnumbered(&page.entryRead, target, visitUnnumbered)
	}
	var newest cachedPage
	if unread := page; !isLoaded || !t.rows.TryInMemory(func() { newest = page.visitNumbered(t.getAccountRows(t.rows), target) }) {
		t.detachPage(unread, target, isLoaded, policy)
		return result
	}
	if page.needsMore && !page.isDescending {
		t.visitUnnumbered(&page.entryRead, target, visitUnnumbered)
	}
	if newest.sequenceNumber > 0 {
		t.cache.putPage(target.cacheID, newest)
	}
	return policy.finishResult(page.finishPage(), target)
}

// visitUnnumbered visits the entries that read selects and that have no row yet. target is nil if its row is in another range.
func (t *accountTable) visitUnnumbered(read *entryRead, target *account, visit func(Entry) bool) {
	if target != nil && target.visitUnnumbered(read.low, read.high, read.isDescending, visit) {
		t.visitSpilled(target, read.low, read.high, read.isDescending, func(entry recentEntry) bool { return visit(entry.Entry) })
	}
}

// detachPage takes a page that has visited no numbered entry.
func (t *accountTable) detachPage(page pageRead, target *account, isLoaded bool, policy waitPolicy) {
	page.accountKey = bytes.Clone(page.accountKey)
	page.result, page.continuationOffset = bytes.Clone(page.result[page.continuationOffset-1:]), 1
	var unnumbered []Entry
	if counted := page.entryRead; !page.isDescending {
		t.visitUnnumbered(&counted, target, func(entry Entry) bool {
			unnumbered = append(unnumbered, entry)
			unnumbered[len(unnumbered)-1].Details = bytes.Clone(entry.Details)
			_, needsMore := counted.countEntry(&entry)
			return needsMore
		})
	}
	cache, speculation := t.cache, policy.finishResult(nil, target)
	t.detachRead(page.entryRead, target, isLoaded, true, func(stored accountRows, target *account) []byte {
		if newest := page.visitNumbered(stored, target); newest.sequenceNumber > 0 {
			cache.putPage(target.cacheID, newest)
		}
		for index := 0; index < len(unnumbered) && page.needsMore; index++ {
			page.visitEntry(unnumbered[index], nil)
		}
		if !isLoaded {
			speculation = policy.finishResult(nil, target)
		}
		return append(page.finishPage(), speculation...)
	})
}

// visitNumbered returns the page that the cache should keep, or the zero value.
func (p *pageRead) visitNumbered(stored accountRows, target *account) cachedPage {
	if target != nil {
		p.next.ArchivedLow, p.next.ArchivedHigh = max(p.next.ArchivedLow, target.openTimestamp), min(p.next.ArchivedHigh, target.head.commitTimestamp)
	}
	if p.needsMore && p.canUseCache(target) {
		return p.visitNewestEntries(stored, target.head.sequenceNumber)
	} else if p.needsMore {
		stored.scanEntries(p.accountKey, p.low, p.high, p.isDescending, p.visitEntry)
	}
	return cachedPage{}
}

func (p *pageRead) visitEntry(entry Entry, tail []byte) (needsMore bool) {
	next := &p.next
	if next.ArchivedHigh = min(next.ArchivedHigh, entry.CommitTimestamp-1); p.isFirst(&entry) {
		next.ArchivedHigh = 0
	}
	p.needsMore = (p.isDescending || next.ArchivedLow > next.ArchivedHigh) && p.addEntry(entry, tail)
	return p.needsMore
}

func (p *pageRead) finishPage() []byte {
	next := p.next
	if next.ArchivedLow <= next.ArchivedHigh {
		if next.PurgedID = p.purgedID; !p.isDescending {
			next.ResumeTimestamp = next.ArchivedHigh + 1
		}
	}
	return p.finishResult(next)
}
