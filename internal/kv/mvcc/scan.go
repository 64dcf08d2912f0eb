package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Limits of one scan operation, which delays the writes of its store while it runs.
const (
	maxScannedRowCount = 4096
	maxScanResultBytes = 1 << 20
	// maxSkippedRowCount is the number of consecutive entries after which a seek to the next
	// account is cheaper than stepping. A seek counts as that many rows.
	maxSkippedRowCount = 16
)

// scanner builds the result of one Scan.
type scanner struct {
	Scan
	machine                       *Machine
	result                        []byte
	resultLimit                   int
	scannedRowCount, skippedCount int
	// seekKey restarts the scan within this operation; resumeKey ends the operation.
	seekKey, resumeKey []byte
}

// GetTable returns the table that the kind applies to, or 0 for an invalid kind.
func (k ScanKind) GetTable() keyspace.Table {
	switch k {
	case ScanAccounts, ScanEntries:
		return keyspace.TableAccount
	case ScanRequests, ScanUncommittedByDigest:
		return keyspace.TableRequest
	case ScanEvidence, ScanClosedEvidence, ScanUncommitted, ScanAttempts:
		return keyspace.TableEvidence
	default:
		return 0
	}
}

func (m *Machine) scanRows(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	scan := Scan{
		StartKey: key, Kind: ScanKind(reader.ReadUint8()), EndKey: reader.ReadBytes(),
		MinTimestamp: reader.ReadUint64(), MaxTimestamp: reader.ReadUint64(),
	}
	if reader.Finish() != nil || scan.Kind.GetTable() != m.table || bytes.Compare(key, scan.EndKey) >= 0 {
		return appendStatus(result, StatusMalformed)
	}
	if (scan.Kind == ScanClosedEvidence || scan.Kind == ScanAttempts) && m.closedBound < scan.MaxTimestamp {
		return appendStatus(result, StatusRejected)
	}
	filter := lockFilter{scope: scopeRange, maxStart: scan.MaxTimestamp}
	if m.table == keyspace.TableEvidence {
		filter.minStart = scan.MinTimestamp
	}
	var lockedKeys [][]byte
	if scan.Kind == ScanAttempts {
		lockedKeys = m.listLockedKeys(key, scan.EndKey)
	} else if wait.blockOnList(m.locks, filter) {
		return result
	}
	if m.table == keyspace.TableEvidence {
		// The sealer reads every record, which would take a third of the tail's only thread.
		rows := m.rows.NewScanSnapshot(key, scan.EndKey)
		m.detachedScan = func() []byte {
			defer rows.Close()
			s := scanner{Scan: scan, machine: m, result: appendStatus(nil, StatusOK), resultLimit: maxScanResultBytes}
			rows.Scan(s.visitRow)
			s.addLockedKeys(lockedKeys)
			return s.finishResult()
		}
		return result
	}
	s := scanner{Scan: scan, machine: m, result: appendStatus(result, StatusOK), resultLimit: len(result) + maxScanResultBytes, seekKey: key}
	if scan.Kind == ScanUncommittedByDigest && scan.MinTimestamp > m.highestUncommitted {
		return s.finishResult()
	}
	for s.seekKey != nil && bytes.Compare(s.seekKey, scan.EndKey) < 0 && m.span.ContainsKey(s.seekKey) {
		startKey := s.seekKey
		s.seekKey = nil
		m.rows.Scan(storage.ColumnData, startKey, scan.EndKey, s.visitRow)
	}
	return s.finishResult()
}

func (m *Machine) listLockedKeys(startKey, endKey []byte) (keys [][]byte) {
	for held := m.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		if bytes.Compare(startKey, held.key) <= 0 && bytes.Compare(held.key, endKey) < 0 {
			keys = append(keys, bytes.Clone(held.key))
		}
	}
	return keys
}

func (s *scanner) addLockedKeys(keys [][]byte) {
	for _, key := range keys {
		if s.resumeKey == nil || bytes.Compare(key, s.resumeKey) < 0 {
			s.addRow(GetEvidenceTimestamp(key), key, nil)
		}
	}
}

func (s *scanner) finishResult() []byte {
	if endKey := s.machine.span.EndKey; s.resumeKey == nil && bytes.Compare(endKey, s.EndKey) < 0 {
		s.resumeKey = endKey
	}
	return append(append(s.result, 0), s.resumeKey...)
}

func (s *scanner) visitRow(key, row []byte) bool {
	if s.scannedRowCount >= maxScannedRowCount || len(s.result) >= s.resultLimit {
		s.resumeKey = bytes.Clone(key)
		return false
	}
	s.scannedRowCount++
	switch s.machine.table {
	case keyspace.TableAccount:
		return s.visitAccountRow(key, row)
	case keyspace.TableRequest:
		request, err := DecodeRequest(row)
		assertRowDecoded(err, key)
		if request.State.IsFinal() && (s.Kind == ScanRequests || request.State != RequestCommitted) {
			s.addRow(request.Timestamp, key, row)
		}
	default:
		if s.Kind == ScanAttempts || isUncommittedRow(row) == (s.Kind == ScanUncommitted) {
			s.addRow(GetEvidenceTimestamp(key), key, row)
		}
	}
	return true
}

func (s *scanner) addRow(timestamp uint64, key, row []byte) {
	if s.MinTimestamp <= timestamp && timestamp <= s.MaxTimestamp {
		s.result = codec.AppendBytes(codec.AppendBytes(s.result, key), row)
	}
}

func (s *scanner) visitAccountRow(key, row []byte) bool {
	accountKey, suffix, _ := keyspace.CutAccountKey(key)
	switch {
	case len(suffix) == 0 && s.Kind == ScanAccounts:
		s.result = append(codec.AppendBytes(s.result, key), 0)
	case len(suffix) == 0:
		s.addUnnumberedEntries(key)
	case s.Kind == ScanEntries && getDescending(key) >= s.MinTimestamp:
		s.addRow(getDescending(key), key, row)
	case s.skippedCount < maxSkippedRowCount:
		s.skippedCount++
		return true
	default:
		// An account key ends in a zero byte, so this is the first key after the account's entries.
		s.seekKey = append(bytes.Clone(accountKey[:len(accountKey)-1]), 1)
		s.scannedRowCount += maxSkippedRowCount
	}
	s.skippedCount = 0
	return s.seekKey == nil
}

// addUnnumberedEntries ignores the limits: these entries have no row at which a scan could resume.
// Once numbered, they sort before the resume key.
func (s *scanner) addUnnumberedEntries(accountKey []byte) {
	locked := s.machine.accounts.findObject(hashKey(accountKey), accountKey)
	if locked == nil {
		return
	}
	var key, row []byte
	locked.visitUnnumbered(s.MinTimestamp, s.MaxTimestamp, true, func(entry Entry) bool {
		key, row = keyspace.AppendDescending(append(key[:0], accountKey...), entry.CommitTimestamp), entry.appendRow(row[:0])
		s.addRow(entry.CommitTimestamp, key, row)
		return true
	})
}
