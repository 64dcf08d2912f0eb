package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// The writes of a range wait for its round, so a read of an account or of its entries reads no file there. If the buffers do not
// suffice, the round copies all that determines the answer, and a job completes it from a snapshot. See docs/internals/reads.md.

// acquireForRead is acquireAccount without file reads. Unless isLoaded, target is empty and the account has no lock.
func (t *accountTable) acquireForRead(key []byte) (target *account, isLoaded bool) {
	hash := hashKey(key)
	if t.accounts.findObject(hash, key) != nil || t.prepared.findObject(hash, key) != nil {
		return t.acquireWithOutcome(hash, key, nil, false), true
	}
	target = t.newAccount(hash, key)
	t.recordAccountLookup(target.isCached, true)
	if isLoaded = target.isCached || t.rows.TryInMemory(func() { t.getAccountRows(t.rows).loadAccount(target, false) }); !isLoaded {
		target.row, target.head, target.profile, target.terms = target.row[:0], head{}, profile{}, Terms{}
	} else if !target.isCached {
		t.cache.loadCount.Add(1)
	}
	target.resetTotals()
	return target, isLoaded
}

// detachRead answers the current query with the result of compute. That gets the numbered state of target, which is nil if its
// row is in another range. compute may read no more entries than read does.
func (t *accountTable) detachRead(read entryRead, target *account, isLoaded, isPage bool, compute func(stored accountRows, target *account) []byte) {
	var copied *account
	if target != nil {
		copied = &account{cacheID: target.cacheID, head: target.head}
		if copied.key = bytes.Clone(target.key); target.isPresent() {
			copied.setRow(target.row)
		}
	}
	startKey, endKey := t.findBufferedBounds(read, isLoaded)
	snapshot, periods := t.rows.NewAccountSnapshot(read.accountKey, startKey, endKey), t.periods
	cache, isLeader := t.cache, t.isLeader
	var lossCount uint32
	if !isLoaded {
		lossCount = cache.getLossCount(copied.cacheID)
	}
	endKeyOfSpan := t.span.EndKey
	t.detached = multiraft.DetachedRead{Rows: snapshot, IsShort: read.limit <= maxShortEntryCount, Compute: func() []byte {
		stored := accountRows{snapshot.GetRows(), &periods, endKeyOfSpan}
		if !isLoaded {
			cache.loadCount.Add(1)
			if stored.loadAccount(copied, false); copied.isPresent() {
				cache.fillSlot(copied.cacheID, copied.row, copied.head, isLeader, lossCount)
			}
		}
		if copied != nil {
			copied.resetTotals()
		}
		result := compute(stored, copied)
		if isPage {
			cache.pageFileReadCount.Add(snapshot.CountFileReads())
		}
		return result
	}}
}

// findBufferedBounds returns an interval with all buffered rows that read can reach. A busy account has far more.
func (t *accountTable) findBufferedBounds(read entryRead, isLoaded bool) (startKey, endKey []byte) {
	if !isLoaded {
		return read.accountKey, append(keyspace.AppendDescending(bytes.Clone(read.accountKey), 0), 0)
	}
	low, high := read.low, read.high
	t.rows.TryInMemory(func() {
		t.getAccountRows(t.rows).scanEntries(read.accountKey, read.low, read.high, read.isDescending, func(entry Entry, _ []byte) bool {
			_, needsMore := read.countEntry(&entry)
			if !needsMore && read.isDescending {
				low = entry.CommitTimestamp
			} else if !needsMore {
				high = entry.CommitTimestamp
			}
			return needsMore
		})
	})
	return getEntryBounds(read.accountKey, low, high)
}
