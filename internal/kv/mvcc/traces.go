package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Trace is what one row shows of the attempt that wrote it. A range recovery compares the traces with the evidence table.
type Trace struct {
	// Key is a hot key, also for a row of the archive.
	Key []byte
	// StartTimestamp is zero for the opening of an account, whose row does not name its attempt.
	StartTimestamp uint64
	// Timestamp is that of the commit, refusal or cancellation. In an evidence range it is StartTimestamp.
	Timestamp uint64
	// IsUncommitted marks a refusal or a cancellation in the request table.
	IsUncommitted bool `json:",omitempty"`
	// IsEntry marks a visible entry, which has the other fields. An unnumbered one has only Amount.
	IsEntry         bool   `json:",omitempty"`
	Amount, Balance int64  `json:",omitempty"`
	SequenceNumber  uint64 `json:",omitempty"`
}

// TracePage is the result of AppendScanTraces.
type TracePage struct {
	// Traces has the stored rows in key order, and then the unnumbered entries or the evidence locks.
	Traces []Trace
	// EndKey is the key below which the page is complete.
	EndKey []byte `json:"PageEndKey"`
}

// TraceSource selects the rows of a scan of traces. Lower values select a Survey.
type TraceSource uint8

const (
	// TracesInPeriods selects all rows but those of TracesRetained.
	TracesInPeriods TraceSource = iota + 2
	// TracesRetained selects the account rows and the open cells that no purge drops.
	TracesRetained
	// TracesArchived selects those account rows too. Each has only the Timestamp of the account's newest archived commit.
	TracesArchived
)

// AppendScanTraces encodes a read of the traces in [key, endKey) whose Timestamp is at least minTimestamp. It waits for
// no lock, ignores the coverage of a cold range, and yields StatusOK with a TracePage in JSON.
func AppendScanTraces(buffer, key, endKey []byte, source TraceSource, minTimestamp uint64) []byte {
	return append(codec.AppendUint64(append(beginOperation(buffer, codeSurvey, key), byte(source)), minTimestamp), endKey...)
}

func (m *Machine) scanTraces(startKey []byte, source TraceSource, reader *codec.Reader, result []byte) []byte {
	minTimestamp, rowCount := max(reader.ReadUint64(), 1), 0
	page := TracePage{EndKey: getLowerKey(reader.ReadRest(), m.span.EndKey)}
	if reader.Err() != nil || source > TracesArchived || bytes.Compare(startKey, page.EndKey) >= 0 {
		return appendStatus(result, StatusMalformed)
	}
	addTrace := func(key, row []byte) {
		if trace := decodeTrace(key, row, source); trace.Timestamp >= minTimestamp && bytes.Compare(key, page.EndKey) < 0 {
			trace.Key = bytes.Clone(trace.Key)
			page.Traces = append(page.Traces, trace)
		}
	}
	visitRow := func(key, row []byte) bool {
		if rowCount++; rowCount > MaxScannedRowCount {
			page.EndKey = bytes.Clone(key)
			return false
		}
		addTrace(key, row)
		return true
	}
	if source >= TracesRetained {
		m.rows.Scan(storage.ColumnRetained, startKey, page.EndKey, visitRow)
		return append(appendStatus(result, StatusOK), protocol.EncodeJSON(page)...)
	}
	if t, isEvidence := m.table.(*evidenceTable); isEvidence {
		scan := t.attempts.newScan(startKey, page.EndKey, true)
		defer scan.snapshot.Close()
		scan.visitRows(visitRow)
	} else {
		m.scanPeriods(startKey, page.EndKey, visitRow)
	}
	switch t := m.table.(type) {
	case *accountTable:
		for locked := range t.iterateLockedAccounts {
			locked.visitUnnumbered(minTimestamp, maxTimestamp, true, func(entry Entry) bool {
				if key := keyspace.AppendDescending(bytes.Clone(locked.key), entry.CommitTimestamp); bytes.Compare(key, startKey) >= 0 {
					addTrace(key, entry.appendRow(nil))
				}
				return true
			})
			if locked.isSpilled() {
				t.addSpilledTraces(&page, locked, startKey, minTimestamp)
			}
		}
	case *evidenceTable:
		for _, key := range t.listLockedKeys(startKey, page.EndKey) {
			addTrace(key, nil)
		}
	}
	return append(appendStatus(result, StatusOK), protocol.EncodeJSON(page)...)
}

// decodeTrace leaves Timestamp zero for a row without an outcome. The result aliases key.
func decodeTrace(key, row []byte, source TraceSource) Trace {
	if keyspace.IsArchiveKey(key) {
		key = keyspace.GetHotKey(key)
	}
	switch table := keyspace.GetTable(key); {
	case table == keyspace.TableEvidence:
		return Trace{Key: key, StartTimestamp: GetEvidenceTimestamp(key), Timestamp: GetEvidenceTimestamp(key)}
	case table == keyspace.TableRequest:
		request, err := DecodeRequest(row)
		assertRowDecoded(err, key)
		return Trace{Key: key, StartTimestamp: request.StartTimestamp, Timestamp: request.Timestamp, IsUncommitted: request.State != RequestCommitted}
	case table != keyspace.TableAccount:
		return Trace{}
	case source == TracesArchived && keyspace.IsInCellShard(key):
		return Trace{}
	case source == TracesArchived:
		reader := codec.NewReader(row)
		return Trace{Key: key, Timestamp: readHead(&reader).commitTimestamp}
	case keyspace.IsInCellShard(key):
		cell, err := DecodeCell(row)
		assertRowDecoded(err, key)
		return Trace{Key: key, StartTimestamp: cell.StartTimestamp, Timestamp: cell.CommitTimestamp}
	case isAccountKey(key, 0):
		reader := codec.NewReader(row)
		if source == TracesRetained {
			readHead(&reader)
		}
		return Trace{Key: key, Timestamp: reader.ReadUint64()}
	}
	entry, _ := decodeStoredEntry(key, row)
	return Trace{
		Key: key, StartTimestamp: entry.StartTimestamp, Timestamp: entry.CommitTimestamp,
		IsEntry: !entry.IsHidden, Amount: entry.Amount, Balance: entry.Balance, SequenceNumber: entry.SequenceNumber,
	}
}
