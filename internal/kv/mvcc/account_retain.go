package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// getKeyAfterAccount relies on the zero byte at the end of an account key.
func getKeyAfterAccount(accountKey []byte) []byte {
	return append(bytes.Clone(accountKey[:len(accountKey)-1]), 1)
}

// retainedPage holds the state, at the end of a frozen period, of the accounts whose keys are in a page.
// It depends only on frozen rows, so it has nothing for an account that the period has not changed.
type retainedPage struct {
	pageID
	// rows has the length-prefixed key and state of each account.
	rows []byte
}

// retentionCollector builds retainedPage.rows from a scan of the frozen rows.
type retentionCollector struct {
	startKey, rows []byte
	// These describe the current account.
	accountKey, profile, terms, state []byte
	newest                            head
}

// addRow reports whether it needs the next row, which can be beyond endKey.
func (c *retentionCollector) addRow(key, row, endKey []byte) (needsMore bool) {
	if c.newest.commitTimestamp != 0 && bytes.HasPrefix(key, c.accountKey) {
		return bytes.Compare(key, endKey) < 0
	}
	accountKey, suffix, _ := keyspace.CutAccountKey(key)
	if !bytes.Equal(accountKey, c.accountKey) {
		if c.finishAccount(); bytes.Compare(accountKey, c.startKey) < 0 || keyspace.IsInCellShard(key) || bytes.Compare(accountKey, endKey) >= 0 {
			return bytes.Compare(key, endKey) < 0
		}
		c.accountKey = append(c.accountKey, accountKey...)
	}
	if len(suffix) == 0 {
		c.profile = upgradeProfile(c.profile, key, row)
		return true
	}
	entry, tail := decodeStoredEntry(key, row)
	entryProfile, entryTerms := cutTerms(tail)
	c.newest, c.profile, c.terms = entry.getHead(), append(c.profile, entryProfile...), append(c.terms, entryTerms...)
	return bytes.Compare(key, endKey) < 0
}

func (c *retentionCollector) finishAccount() {
	if len(c.accountKey) == 0 {
		return
	}
	if len(c.profile) == 0 {
		invariant.Failf("account key=%x has an entry at commit_timestamp=%d, but no profile", c.accountKey, c.newest.commitTimestamp)
	}
	c.state = append(appendAccountState(c.state[:0], c.newest, c.profile), c.terms...)
	c.rows = codec.AppendBytes(codec.AppendBytes(c.rows, c.accountKey), c.state)
	c.accountKey, c.profile, c.terms, c.newest = c.accountKey[:0], c.profile[:0], c.terms[:0], head{}
}

// scanPage implements archivedTable. A scan in retainRows takes about 10 ms, for which transfers would wait.
func (t *accountTable) scanPage(frozen *storage.Snapshot, periodID uint64, startKey []byte, getEndKey func() []byte, visit func(key, row []byte) bool) {
	collector, isInPage := retentionCollector{startKey: startKey}, true
	frozen.Scan(func(key, row []byte) bool {
		isInPage = isInPage && visit(key, row)
		return collector.addRow(key, row, getEndKey()) || isInPage
	})
	collector.finishAccount()
	t.preparedPages[t.preparedPageCount.Add(1)%uint32(len(t.preparedPages))].Store(&retainedPage{newPageID(periodID, startKey, getEndKey()), collector.rows})
}

func (t *accountTable) collectRetainedRows(periodID uint64, startKey, endKey []byte) []byte {
	for index := range t.preparedPages {
		if page := t.preparedPages[index].Load(); page != nil && page.pageID == newPageID(periodID, startKey, endKey) {
			t.preparedPages[index].CompareAndSwap(page, nil)
			return page.rows
		}
	}
	collector := retentionCollector{startKey: startKey}
	t.rows.Scan(getPeriodColumn(t.periods.PurgedCount), startKey, nil, func(key, row []byte) bool { return collector.addRow(key, row, endKey) })
	collector.finishAccount()
	return collector.rows
}

// retainRows implements archivedTable.
func (t *accountTable) retainRows(periodID uint64, startKey, endKey []byte) {
	for rows := codec.NewReader(t.collectRetainedRows(periodID, startKey, endKey)); rows.Len() > 0; {
		t.rows.Set(storage.ColumnRetained, rows.ReadBytes(), rows.ReadBytes())
	}
}
