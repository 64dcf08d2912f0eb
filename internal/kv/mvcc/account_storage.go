package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// The newest row of an account is its whole state, so a miss of the cache reads one row. That is an entry
// in a period's column, which ends with the profile and the terms, or else the account's row in storage.ColumnRetained.
//
// Period 0 has the layout of storage format 1 instead: the account row precedes its entries, which have
// only terms. A replica may have applied the same log entries with the binary that wrote that format.

func (t *accountTable) storeOpening(target *account) {
	if t.periods.Active == 0 {
		t.valueBuffer = target.appendFormat1(t.valueBuffer[:0])
		t.setPeriodRow(target.key, t.valueBuffer)
		return
	}
	t.valueBuffer = appendAccountState(t.valueBuffer[:0], target.head, target.row)
	t.rows.Set(storage.ColumnRetained, target.key, t.valueBuffer)
}

func (t *accountTable) storeEntry(target *account, entry *Entry) {
	t.keyBuffer = keyspace.AppendDescending(append(t.keyBuffer[:0], target.key...), entry.CommitTimestamp)
	if t.valueBuffer = entry.appendRow(t.valueBuffer[:0]); t.periods.Active > 0 {
		t.valueBuffer = append(t.valueBuffer, target.row[:target.profileSize]...)
	}
	t.valueBuffer = append(t.valueBuffer, target.row[target.profileSize:]...)
	t.setPeriodRow(t.keyBuffer, t.valueBuffer)
}

// decodeStoredEntry returns a tail for cutTerms. That of a row of period 0 or of the archive has no profile.
func decodeStoredEntry(key, row []byte) (entry Entry, tail []byte) {
	reader := codec.NewReader(row)
	entry = readEntry(&reader, getDescending(key))
	assertRowDecoded(reader.Err(), key)
	return entry, reader.ReadRest()
}

func hasProfile(tail []byte) bool { return len(tail) > 0 && tail[0]&termsMarker == 0 }

func decodeTail(key, tail []byte) Terms {
	_, encoded := cutTerms(tail)
	reader := codec.NewReader(encoded)
	terms := readTerms(&reader)
	assertRowDecoded(reader.Finish(), key)
	return terms
}

// getEntryBounds returns the keys of an account's entries that committed in [low, high].
func getEntryBounds(accountKey []byte, low, high uint64) (startKey, endKey []byte) {
	startSize := len(accountKey) + timestampSize
	keys := keyspace.AppendDescending(append(make([]byte, 0, 2*startSize+1), accountKey...), high)
	keys = append(keyspace.AppendDescending(append(keys, accountKey...), low), 0)
	return keys[:startSize:startSize], keys[startSize:]
}

// accountRows reads the rows of an account range that ends at endKey, or those of a snapshot with its periods.
type accountRows struct {
	rows    *storage.Range
	periods *Periods
	endKey  []byte
}

func (t *accountTable) getAccountRows(rows *storage.Range) accountRows {
	return accountRows{rows, &t.periods, t.span.EndKey}
}

// scanEntries visits the range's entry rows of an account that committed in [low, high]. Entries are
// written in commit order, so the frozen ones precede the active ones.
func (s accountRows) scanEntries(accountKey []byte, low, high uint64, isDescending bool, visit func(entry Entry, tail []byte) bool) {
	startKey, endKey := getEntryBounds(accountKey, low, high)
	needsMore := true
	visitRow := func(key, row []byte) bool {
		needsMore = visit(decodeStoredEntry(key, row))
		return needsMore
	}
	for offset := uint64(0); needsMore && offset <= s.periods.Active-s.periods.PurgedCount; offset++ {
		if isDescending {
			s.rows.ScanPrepended(getPeriodColumn(s.periods.Active-offset), startKey, endKey, visitRow)
		} else {
			s.rows.ScanReverse(getPeriodColumn(s.periods.PurgedCount+offset), startKey, endKey, visitRow)
		}
	}
}

// loadAccount reads the state of target, and changes nothing else. Most accounts that are being
// opened do not exist, which their rows prove sooner than their entries.
func (s accountRows) loadAccount(target *account, isOpening bool) {
	if isOpening && !s.loadAccountRow(target) {
		return
	}
	var newest head
	var terms Terms
	s.scanEntries(target.key, 0, maxTimestamp, true, func(entry Entry, tail []byte) bool {
		if newest, terms = entry.getHead(), decodeTail(target.key, tail); hasProfile(tail) {
			target.setRow(tail)
		}
		return false
	})
	if !target.isPresent() {
		s.loadAccountRow(target)
	}
	if newest.commitTimestamp > target.head.commitTimestamp {
		target.head = newest
		target.setTerms(terms)
	}
}

// loadAccountRow sets the state of target to that at the start of the range's entries, or a later one.
func (s accountRows) loadAccountRow(target *account) (exists bool) {
	if s.periods.Active > 0 {
		if state, found := s.rows.Get(storage.ColumnRetained, target.key); found {
			target.setState(state)
			return true
		}
	}
	if s.periods.PurgedCount == 0 {
		if row, found := s.rows.Get(storage.ColumnData, target.key); found {
			target.setRow(upgradeProfile(nil, target.key, row))
		}
	}
	return target.isPresent()
}

// findStoredHead returns the newest entry of an account at timestamp, or the zero head if the range has none.
// With needsHistory, another range may have one.
func (s accountRows) findStoredHead(accountKey []byte, timestamp uint64) (newest head, terms Terms, needsHistory bool) {
	s.scanEntries(accountKey, 0, timestamp, true, func(entry Entry, tail []byte) bool {
		newest, terms = entry.getHead(), decodeTail(accountKey, tail)
		return false
	})
	splitTimestamp := getHistorySplit(s.endKey, accountKey)
	if newest.commitTimestamp > 0 || s.periods.PurgedCount == 0 {
		return newest, terms, newest.commitTimestamp == 0 && splitTimestamp != 0
	}
	state, isRetained := s.rows.Get(storage.ColumnRetained, accountKey)
	reader := codec.NewReader(state)
	// The entries that follow the retained one can be in the next range.
	retained := readHead(&reader)
	if splitTimestamp < retained.commitTimestamp && retained.commitTimestamp <= timestamp {
		return retained, decodeTail(accountKey, reader.ReadRest()), false
	}
	// A retained row without a head shows that no purged period has an entry.
	return head{}, Terms{}, !isRetained || retained.commitTimestamp != 0 || splitTimestamp != 0
}

// getArchivedRow implements archivedTable. It omits account rows, and the profiles of entries.
func (*accountTable) getArchivedRow(key, row []byte, scratch *[]byte) []byte {
	if keyspace.IsInCellShard(key) {
		return row
	} else if isAccountKey(key, 0) {
		return nil
	}
	_, tail := decodeStoredEntry(key, row)
	_, terms := cutTerms(tail)
	*scratch = append(append((*scratch)[:0], row[:len(row)-len(tail)]...), terms...)
	return *scratch
}
