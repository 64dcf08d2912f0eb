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

// retainedPage holds the state, at the end of a frozen period, of the accounts whose keys are in [startKey, endKey).
// It depends only on frozen rows, so it has nothing for an account that the period has not changed.
type retainedPage struct {
	periodID         uint64
	startKey, endKey []byte
	// rows has the length-prefixed key and state of each account.
	rows []byte
}

// collectRows takes a scan of the frozen rows from a key to the end of the range.
func (p *retainedPage) collectRows(scanFrom func(startKey []byte, visit func(key, row []byte) bool)) {
	startKey := p.startKey
	if accountKey, suffix, _ := keyspace.CutAccountKey(startKey); len(suffix) > 0 {
		startKey = getKeyAfterAccount(accountKey)
	}
	var currentKey, profile, terms, state []byte
	var newest head
	finishAccount := func() {
		if len(currentKey) == 0 {
			return
		}
		if len(profile) == 0 {
			invariant.Failf("account key=%x has an entry at commit_timestamp=%d, but no profile", currentKey, newest.commitTimestamp)
		}
		state = append(appendAccountState(state[:0], newest, profile), terms...)
		p.rows = codec.AppendBytes(codec.AppendBytes(p.rows, currentKey), state)
	}
	scanFrom(startKey, func(key, row []byte) bool {
		accountKey, suffix, _ := keyspace.CutAccountKey(key)
		if !bytes.Equal(accountKey, currentKey) {
			if bytes.Compare(accountKey, p.endKey) >= 0 {
				return false
			}
			finishAccount()
			if currentKey, profile, terms, newest = currentKey[:0], profile[:0], terms[:0], (head{}); keyspace.IsInCellShard(key) {
				return true
			}
			currentKey = append(currentKey, accountKey...)
		}
		switch {
		case len(suffix) == 0:
			profile = upgradeProfile(profile[:0], key, row)
			return true
		case newest.commitTimestamp == 0:
			entry, tail := decodeStoredEntry(key, row)
			entryProfile, entryTerms := cutTerms(tail)
			newest, profile, terms = entry.getHead(), append(profile, entryProfile...), append(terms, entryTerms...)
		}
		return bytes.Compare(key, p.endKey) < 0
	})
	finishAccount()
}

// prepareRetention implements archivedTable. The scan takes about 10 ms, for which transfers would wait on the leader.
func (t *accountTable) prepareRetention(frozen *storage.Snapshot, periodID uint64, startKey, endKey []byte) {
	page := &retainedPage{periodID: periodID, startKey: startKey, endKey: endKey}
	page.collectRows(frozen.ScanFrom)
	t.preparedPage.Store(page)
}

// retainRows implements archivedTable.
func (t *accountTable) retainRows(periodID uint64, startKey, endKey []byte) {
	page := t.preparedPage.Swap(nil)
	if page == nil || page.periodID != periodID || !bytes.Equal(page.startKey, startKey) || !bytes.Equal(page.endKey, endKey) {
		page = &retainedPage{startKey: startKey, endKey: endKey}
		page.collectRows(func(startKey []byte, visit func(key, row []byte) bool) {
			t.rows.Scan(getPeriodColumn(t.periods.PurgedCount), startKey, nil, visit)
		})
	}
	for rows := codec.NewReader(page.rows); rows.Len() > 0; {
		t.rows.Set(storage.ColumnRetained, rows.ReadBytes(), rows.ReadBytes())
	}
}
