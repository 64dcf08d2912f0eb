package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/replication/storage"
)

// The methods of this file give an empty, unreplicated range the state of a snapshot, before its first operation.

// StartAfterHistory makes the range lack all outcomes up to bound. A hot range has purged them as period 0, whose ID is
// bound. Its purged bound stays zero, because an attempt that commits later can have started earlier.
func (m *Machine) StartAfterHistory(bound uint64) {
	switch t := m.table.(type) {
	case archivedTable:
		m.periods = Periods{Active: 1, PurgedCount: 1, History: keyindex.History{}.AddPeriod(bound)}
		return
	case *archiveTable:
		t.coverage = t.coverage.raiseID(m.span.StartKey, m.span.EndKey, bound).clipTo(m.span)
	case *evidenceTable:
		m.highestEvidence = bound
	}
	m.missing.Bound = bound
}

// AccountSeed is the state of an account whose entries are all purged.
type AccountSeed struct {
	Account
	// ChangeTimestamp is the commit timestamp of the newest entry or hidden version, or zero.
	ChangeTimestamp uint64
	// OriginalTime is the highest Modifiers.OriginalTime, or zero if some entry has none.
	OriginalTime uint64
}

// SeedAccount stores an account in an account range.
func (m *Machine) SeedAccount(key []byte, seed *AccountSeed) {
	terms, opening := seed.Terms, profile{openTimestamp: seed.OpenTimestamp, minimum: seed.Minimum, guard: seed.Guard}
	terms.originalTime = seed.OriginalTime
	newest := head{commitTimestamp: seed.ChangeTimestamp, sequenceNumber: seed.EntryCount, balance: seed.Balance}
	m.valueBuffer = terms.appendTo(opening.appendTo(appendAccountState(m.valueBuffer[:0], newest, nil)))
	m.rows.Set(storage.ColumnRetained, key, m.valueBuffer)
}

// SeedOpenCell stores a cell that is not final in an account range.
func (m *Machine) SeedOpenCell(key []byte, cell Cell) {
	value := append(codec.AppendBool(nil, false), cell.Value...)
	m.rows.Set(storage.ColumnRetained, key, appendCellRow(nil, cell.StartTimestamp, cell.CommitTimestamp, value))
}

// SeedRequest stores a final request row in a cold range.
func (m *Machine) SeedRequest(digest Digest, request *Request) {
	m.rows.Set(storage.ColumnData, keyspace.AppendRequestKey(keyspace.GetArchiveStartKey(), digest), request.appendTo(nil))
}

// SeedEvidence stores a committed record in an evidence range.
func (m *Machine) SeedEvidence(key []byte, record Evidence) {
	row := append(codec.AppendUvarint(nil, record.CommitTimestamp-record.StartTimestamp), record.Value...)
	m.rows.Set(storage.ColumnData, key, row)
}
