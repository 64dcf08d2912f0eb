package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

func (t *accountTable) scanRows(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	scan, isValid := t.decodeScan(key, reader)
	if !isValid {
		return appendStatus(result, StatusMalformed)
	}
	if wait.blockOnQueue(t.queue.getNewestPrewrite()) || wait.blockOnList(t.locks, lockFilter{scope: scopeRange, maxStart: scan.MaxTimestamp}) {
		return result
	}
	return t.newScanner(scan, result, t.selectRow).scanStoredRows()
}

func (t *accountTable) selectRow(s *scanner, key, row []byte) bool {
	accountKey, suffix, _ := keyspace.CutAccountKey(key)
	switch {
	case len(suffix) == 0 && s.Kind == ScanAccounts:
		s.result = append(codec.AppendBytes(s.result, key), 0)
	case len(suffix) == 0:
		t.addUnnumberedEntries(s, key)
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
func (t *accountTable) addUnnumberedEntries(s *scanner, accountKey []byte) {
	locked := t.accounts.findObject(hashKey(accountKey), accountKey)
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
