package mvcc

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/prefetch"
)

// table is the part of a Machine that depends on the table of its range. An implementation embeds
// baseTable, which gives it the rows, the locks and the waiting reads, and a default for each method.
// To add a table, implement this interface in a file of its own and list it in newTable. To add an
// operation, add its code, its row of operationDescriptions, any row of fieldsByCode and a case to that table's applyWrite or executeQuery.
type table interface {
	// applyWrite appends the result of a write, or StatusMalformed if the table has no such write.
	applyWrite(w *write, result []byte) []byte
	// executeQuery is like applyWrite for a read. It appends nothing if it blocks on wait.
	executeQuery(operationCode code, key, arguments, result []byte, wait *lockWait) []byte
	// observeWrite shows a leader a write other than a prewrite, which is queued and may never be applied.
	observeWrite(w *write)
	// addUsedLines adds the cache lines that a write will use besides its lock.
	addUsedLines(lines *prefetch.List, w *write)
	// readAhead implements Machine.ReadAhead.
	readAhead(batches [][]byte)
	// alignSplitKey returns the valid split key that is closest to key.
	alignSplitKey(key []byte) []byte
	// saveMemory writes what the table keeps in memory besides locks to storage.ColumnLock.
	saveMemory()
	// restoreMemory rebuilds the locks, and what saveMemory wrote, from all rows of storage.ColumnLock.
	restoreMemory(rows []storedRow)
	// closeMemory returns the keys of the rows that saveMemory has written.
	closeMemory() (rowKeys [][]byte)
}

func newTable(m *Machine) table {
	switch base := (baseTable{m}); m.tableID {
	case keyspace.TableAccount:
		return &accountTable{baseTable: base}
	case keyspace.TableEvidence:
		return newEvidenceTable(base)
	case keyspace.TableRequest:
		return &requestTable{base}
	case keyspace.TableJournal:
		if keyspace.IsArchiveKey(m.span.StartKey) {
			return &archiveTable{baseTable: base}
		}
		if keyspace.IsIndexKey(m.span.StartKey) {
			return &indexTable{baseTable: base}
		}
		return &journalTable{base}
	default:
		return base
	}
}

// cutOperation splits a write or a read. key is nil if the header is malformed.
func cutOperation(operation []byte) (operationCode code, key, arguments []byte) {
	reader := codec.NewReader(operation)
	return code(reader.ReadUint8()), reader.ReadBytes(), reader.ReadRest()
}

// baseTable is a table without operations.
type baseTable struct{ *Machine }

func (baseTable) applyWrite(_ *write, result []byte) []byte {
	return appendStatus(result, StatusMalformed)
}

func (baseTable) executeQuery(_ code, _, _, result []byte, _ *lockWait) []byte {
	return appendStatus(result, StatusMalformed)
}

func (baseTable) observeWrite(*write) {}

func (baseTable) addUsedLines(*prefetch.List, *write) {}

func (baseTable) readAhead([][]byte) {}

func (baseTable) alignSplitKey(key []byte) []byte { return key }

func (baseTable) saveMemory() {}

func (t baseTable) restoreMemory(rows []storedRow) {
	for _, stored := range t.decodeLocks(rows) {
		t.restoreLock(stored, nil)
	}
}

func (baseTable) closeMemory() [][]byte { return nil }

func (t baseTable) closeRange(reader *codec.Reader) Status {
	bound := readTimestamp(reader)
	if reader.Finish() != nil {
		return StatusMalformed
	}
	t.closedBound = max(t.closedBound, bound)
	return StatusOK
}
