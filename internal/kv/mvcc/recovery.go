package mvcc

import (
	"bytes"
	"encoding/json"
	"math"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A range that continues from a lagging replica is incomplete (docs/operations/range-recovery.md). It answers
// StatusIncomplete to every operation but those of its recovery, and reads of the archive, which coverage protects.

// measuredRowCount bounds the rows that the watermark of an account range is taken from. Any of them gives a valid bound.
const measuredRowCount = 1 << 16

// AppendPrivileged encodes operation, a read or a write, such that an incomplete range executes it too.
// A read of the archive then yields the rows that the range has, whatever its coverage.
func AppendPrivileged(buffer, operation []byte) []byte {
	operationCode, key, arguments := cutOperation(operation)
	if reader := codec.NewReader(arguments); operationCode == codeReadArchived {
		reader.ReadUvarint()
		return AppendReadArchived(buffer, reader.ReadRest(), 0)
	}
	return append(beginOperation(buffer, codePrivileged, key), operation...)
}

// IsArchiveRead reports whether operation is a result of AppendReadArchived.
func IsArchiveRead(operation []byte) bool { return code(operation[0]) == codeReadArchived }

// admitOperation is cutOperation that unwraps a privileged operation. It returns false if the range must not execute it.
func (m *Machine) admitOperation(operation []byte) (operationCode code, key, arguments []byte, isAdmitted bool) {
	if operationCode, key, arguments = cutOperation(operation); operationCode == codePrivileged {
		operationCode, key, arguments = cutOperation(arguments)
		return operationCode, key, arguments, true
	}
	operationCode &^= flagRefusable
	return operationCode, key, arguments, operationCode == codeReadArchived || !m.host.GetDescriptor().IsIncomplete()
}

// RejectWrites implements multiraft.IncompleteRejecter.
func (*Machine) RejectWrites(operations []byte) (results []byte) {
	for reader := codec.NewReader(operations); reader.Len() > 0; {
		if operationCode, _, _ := cutOperation(reader.ReadBytes()); operationCode == codePrivileged {
			return nil
		}
		results = codec.AppendBytes(results, []byte{byte(StatusIncomplete)})
	}
	return results
}

// Survey is what a recovery needs to know of a range.
type Survey struct {
	StartKey, EndKey []byte
	ClosedBound      uint64
	Missing          MissingHistory
	// Generation is that of the descriptor that the answering replica has applied.
	Generation uint64
	// PrimaryLocks has the oldest locks of a request range, and EvidenceLock that of the surveyed evidence key, or nil.
	PrimaryLocks []Attempt
	EvidenceLock *SurveyedLock
	// AccountLocks has the locks of the accounts and cells, if the source is lockSurveySource.
	AccountLocks      []KeyLock `json:",omitempty"`
	ListsAccountLocks bool      `json:",omitempty"`
	// The archive must have the period PurgedID of a hot range, and FrozenID below Cursor.
	PurgedID, FrozenID, PurgedBound uint64
	Cursor                          []byte
	// PurgedCount is zero in the answer of a release up to b2df62df.
	PurgedCount uint64
	// CoveredID is the lowest coverage of the surveyed keys of a cold range, and FirstRow the first row among them.
	// An account range has a FirstRow too, in the form in which it will archive that.
	CoveredID uint64
	FirstRow  Row
	// CoveredWatermark is a Machine.MeasurePeriodWatermark up to which the cold range has all rows of those keys.
	CoveredWatermark uint64
}

// SurveyedLock is a lock with its value.
type SurveyedLock struct {
	Attempt
	Value []byte
}

// KeyLock is a lock with its key.
type KeyLock struct {
	Attempt
	Key []byte
}

// lockSurveySource is the TraceSource of the survey with which a gateway of cluster version 5 finds the locks that it must roll back.
const lockSurveySource = 1

// AppendSurvey encodes a read of the Survey of the range that contains key. It yields StatusOK with JSON.
// endKey applies only to a cold range or an account range.
func AppendSurvey(buffer, key, endKey []byte) []byte {
	return append(append(beginOperation(buffer, codeSurvey, key), 0), endKey...)
}

// ReadForSurvey implements multiraft.SurveyReader for the operations of AppendSurvey and AppendScanTraces.
func (m *Machine) ReadForSurvey(operation []byte) []byte {
	if operationCode, key, arguments := cutOperation(operation); operationCode == codeSurvey && m.span.ContainsKey(key) {
		return m.surveyRange(key, arguments, nil)
	}
	return nil
}

func (m *Machine) surveyRange(key, arguments, result []byte) []byte {
	reader := codec.NewReader(arguments)
	source := TraceSource(reader.ReadUint8())
	if source >= TracesInPeriods {
		return m.scanTraces(key, source, &reader, result)
	}
	endKey := reader.ReadRest()
	survey := Survey{
		EndKey: m.span.EndKey, ClosedBound: m.closedBound, PurgedID: m.periods.GetPurgedID(), PurgedBound: m.periods.PurgedBound,
		Generation: m.host.GetDescriptor().Generation, StartKey: m.span.StartKey, Missing: m.missing, PurgedCount: m.periods.PurgedCount,
		ListsAccountLocks: source == lockSurveySource,
	}
	if m.periods.HasFrozen() {
		survey.FrozenID, survey.Cursor = m.periods.GetFreezeTimestamp(), m.periods.Cursor
	}
	if cold, isCold := m.table.(*archiveTable); isCold && bytes.Compare(key, endKey) < 0 {
		survey.CoveredID, survey.FirstRow = cold.coverage.getLowestID(key, endKey), cold.findFirstRow(key, endKey)
		survey.CoveredWatermark = cold.watermarks.getLowestID(key, endKey)
	}
	if hot, isAccount := m.table.(*accountTable); isAccount && bytes.Compare(key, endKey) < 0 {
		m.scanPeriods(key, getLowerKey(endKey, m.span.EndKey), func(key, row []byte) bool {
			if archived := hot.getArchivedRow(key, row, new([]byte)); archived != nil {
				survey.FirstRow = Row{bytes.Clone(key), bytes.Clone(archived)}
			}
			return survey.FirstRow.Key == nil
		})
	}
	for held := m.locks.oldest; held != nil && held.kind == lockPrimary && len(survey.PrimaryLocks) < MaxScannedRowCount; held = held.links[scopeRange].newer {
		survey.PrimaryLocks = append(survey.PrimaryLocks, held.Attempt)
	}
	for held := m.locks.oldest; held != nil && source == lockSurveySource && m.tableID == keyspace.TableAccount; held = held.links[scopeRange].newer {
		if held.kind != lockReservation && held.kind != lockSpill {
			survey.AccountLocks = append(survey.AccountLocks, KeyLock{held.Attempt, held.key})
		}
	}
	if held := m.findSecondaryLock(key, GetEvidenceTimestamp(key)); held != nil && m.tableID == keyspace.TableEvidence {
		survey.EvidenceLock = &SurveyedLock{held.Attempt, held.appendValue(nil)}
	}
	return append(appendStatus(result, StatusOK), protocol.EncodeJSON(survey)...)
}

// MeasureWatermark implements multiraft.WatermarkMeasurer. It uses no clock.
//
//   - An evidence range rejects new locks up to its closed bound, and a request range new locks and cancellations up to
//     its purged bound. Any later entry thus concerns an attempt that started above that bound, or that holds a lock.
//   - An attempt gets its commit timestamp after its prewrites are queued. If an account range lacks one of them, that
//     timestamp exceeds each one in the range's entries.
func (m *Machine) MeasureWatermark() uint64 {
	belowLocks := m.getTimestampBelowLocks()
	switch {
	case m.tableID == keyspace.TableEvidence:
		return min(belowLocks, m.closedBound)
	case m.tableID != keyspace.TableAccount:
		return min(belowLocks, m.periods.PurgedBound)
	case m.locks.oldest != nil:
		return belowLocks
	}
	highest, rowCount := max(m.periods.PurgedBound, m.periods.GetFreezeTimestamp()), 0
	m.scanPeriods(m.span.StartKey, m.span.EndKey, func(key, row []byte) bool {
		highest, rowCount = max(highest, decodeTrace(key, row, TracesInPeriods).Timestamp), rowCount+1
		return rowCount < measuredRowCount
	})
	return highest
}

// MeasurePeriodWatermark returns a timestamp such that the periods up to the active one have every entry and final cell that
// committed by it, and every request row that started by it. It is zero while a period is frozen. See MeasureWatermark.
func (m *Machine) MeasurePeriodWatermark() uint64 {
	if m.periods.HasFrozen() {
		return 0
	}
	return min(m.getTimestampBelowLocks(), m.periods.PurgedBound)
}

// getTimestampBelowLocks returns the highest timestamp below the start of all locks and unnumbered entries.
func (m *Machine) getTimestampBelowLocks() uint64 {
	belowLocks := uint64(math.MaxUint64)
	for held := m.locks.oldest; held != nil; held = held.links[scopeRange].newer {
		if belowLocks = min(belowLocks, held.StartTimestamp-1); held.account != nil && held.account.locks.oldest == held {
			for _, entry := range held.account.getUnnumbered() {
				belowLocks = min(belowLocks, entry.StartTimestamp-1)
			}
			m.table.(*accountTable).visitSpilled(held.account, 0, maxTimestamp, false, func(entry recentEntry) bool {
				belowLocks = min(belowLocks, entry.StartTimestamp-1)
				return true
			})
		}
	}
	return belowLocks
}

// advanceJournals raises the version of each head above those of the lost history, which gateways may have cached.
func (t *journalTable) advanceJournals() {
	const versionGap = 1 << 32
	for journalID := range math.MaxUint8 {
		if key := keyspace.AppendJournalKey(nil, byte(journalID)); t.span.ContainsKey(key) && !keyspace.IsDerivedKey(key) {
			if stored, _ := t.loadJournalHead(key); stored.Version > 0 {
				stored.Version += versionGap
				t.setPeriodRow(key, stored.appendRow(nil, 0))
			}
		}
	}
}

// appendHeads appends the heads of the range's journals, for DecodeJournalHeads.
func (t *journalTable) appendHeads(buffer []byte) []byte {
	heads := map[byte]JournalHead{}
	for journalID := range byte(math.MaxUint8) {
		if key := keyspace.AppendJournalKey(nil, journalID); t.span.ContainsKey(key) && !keyspace.IsDerivedKey(key) {
			if stored, _ := t.loadJournalHead(key); stored.Version > 0 {
				stored.Value = bytes.Clone(stored.Value)
				heads[journalID] = stored
			}
		}
	}
	return append(buffer, protocol.EncodeJSON(heads)...)
}

// DecodeJournalHeads returns the heads in the result of DescribeState of a journal range, by journal ID.
func DecodeJournalHeads(state []byte) (heads map[byte]JournalHead, err error) {
	reader := codec.NewReader(state)
	reader.ReadBool()
	err = json.Unmarshal(reader.ReadRest(), &heads)
	return heads, err
}
