package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Limits of one scan operation, which delays the writes of its store while it runs.
const (
	MaxScannedRowCount = 4096
	maxScanResultBytes = 1 << 20
	// maxSkippedRowCount is the number of consecutive entries after which a seek to the next
	// account is cheaper than stepping. A seek counts as that many rows.
	maxSkippedRowCount = 16
)

// scanner builds the result of one Scan.
type scanner struct {
	Scan
	// selectRow adds a row of the table to the result if the scan covers it. It returns false after setting seekKey.
	selectRow                     func(s *scanner, key, row []byte) bool
	machine                       *Machine
	result                        []byte
	resultLimit, rowLimit         int
	scannedRowCount, skippedCount int
	// seekKey restarts the scan within this operation; resumeKey ends the operation.
	seekKey, resumeKey []byte
	// rowBuffer is reused between rows.
	rowBuffer []byte
}

// GetTable returns the table that the kind applies to, or 0 for an invalid kind.
func (k ScanKind) GetTable() keyspace.Table {
	switch k {
	case ScanAccounts, ScanEntries, ScanCells, ScanOpenCells:
		return keyspace.TableAccount
	case ScanRequests, ScanUncommittedByDigest:
		return keyspace.TableRequest
	case ScanEvidence, ScanClosedEvidence, ScanUncommitted, ScanAttempts:
		return keyspace.TableEvidence
	default:
		return 0
	}
}

// HasArchivedRows reports whether the archive can hold rows that the kind selects.
func (k ScanKind) HasArchivedRows() bool {
	return k == ScanEntries || k == ScanCells || k.GetTable() == keyspace.TableRequest
}

// decodeScan decodes the arguments of a scan that starts at key.
func (m *Machine) decodeScan(key []byte, reader *codec.Reader) (scan Scan, isValid bool) {
	scan = Scan{
		StartKey: key, Kind: ScanKind(reader.ReadUint8()), EndKey: reader.ReadBytes(),
		MinTimestamp: reader.ReadUint64(), MaxTimestamp: reader.ReadUint64(),
	}
	return scan, reader.Finish() == nil && m.acceptsScanKind(scan.Kind) && bytes.Compare(key, scan.EndKey) < 0
}

func (m *Machine) acceptsScanKind(kind ScanKind) bool {
	if keyspace.IsArchiveKey(m.span.StartKey) {
		return kind.HasArchivedRows()
	}
	return kind.GetTable() == m.tableID
}

func (m *Machine) newScanner(scan Scan, result []byte, selectRow func(s *scanner, key, row []byte) bool) *scanner {
	if result = appendStatus(result, StatusOK); scan.Kind.HasArchivedRows() {
		result = codec.AppendUvarint(result, m.periods.getPurgedIDSince(scan.MinTimestamp))
	}
	return &scanner{Scan: scan, selectRow: selectRow, machine: m, result: result, resultLimit: len(result) + maxScanResultBytes, rowLimit: MaxScannedRowCount}
}

// scanStoredRows completes the result from the range's current rows.
func (s *scanner) scanStoredRows() []byte {
	s.visitStoredRows(s.machine.scanPeriods)
	return s.finishResult()
}

func (s *scanner) visitStoredRows(scan func(startKey, endKey []byte, visit func(key, row []byte) bool)) {
	for s.seekKey = s.StartKey; s.seekKey != nil && bytes.Compare(s.seekKey, s.EndKey) < 0 && s.machine.span.ContainsKey(s.seekKey); {
		startKey := s.seekKey
		s.seekKey = nil
		scan(startKey, s.EndKey, s.visitRow)
	}
}

// detachScanner answers the current read with the rows of column from startKey on, outside the range's own work.
func (m *Machine) detachScanner(s *scanner, column storage.Column, startKey []byte) {
	rows := m.rows.NewScanSnapshot(column, startKey, s.EndKey)
	m.detached.Rows, m.detached.Compute = rows, func() []byte {
		rows.Scan(s.visitRow)
		return s.finishResult()
	}
}

// getPageEndKey returns the key below which a finished scan has visited the range's rows.
func (s *scanner) getPageEndKey() []byte {
	if s.resumeKey != nil {
		return s.resumeKey
	}
	return s.EndKey
}

func (s *scanner) finishResult() []byte {
	if endKey := s.machine.span.EndKey; s.resumeKey == nil && bytes.Compare(endKey, s.EndKey) < 0 {
		s.resumeKey = endKey
	}
	return append(append(s.result, 0), s.resumeKey...)
}

func (s *scanner) visitRow(key, row []byte) bool {
	if s.scannedRowCount >= s.rowLimit || len(s.result) >= s.resultLimit {
		s.resumeKey = bytes.Clone(key)
		return false
	}
	s.scannedRowCount++
	return s.selectRow(s, key, row)
}

func (s *scanner) addRow(timestamp uint64, key, row []byte) {
	if s.MinTimestamp <= timestamp && timestamp <= s.MaxTimestamp {
		s.result = codec.AppendBytes(codec.AppendBytes(s.result, key), row)
	}
}
