package mvcc

import (
	"bytes"
	"math"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// PeriodState is what the plan of a recovery needs to know of a replica, which serves no read before its force.
type PeriodState struct {
	// LacksHistory is set for a cold range with a MissingHistory.
	LacksHistory bool
	span         *protocol.Descriptor
	// periods has, by archive key, the newest period that a cold range has, or that a hot range has archived.
	periods coverage
}

// DescribeState implements multiraft.StateDescriber. The result has periods only if the range is hot or cold.
func (m *Machine) DescribeState() []byte {
	switch t := m.table.(type) {
	case *archiveTable:
		return t.coverage.appendTo(codec.AppendBool(nil, m.missing.Bound != 0))
	case *journalTable:
		return t.appendHeads(codec.AppendBool(nil, m.missing.Bound != 0))
	case archivedTable:
		startKey := keyspace.AppendArchiveKey(nil, m.span.StartKey)
		periods := coverage{}.raiseID(startKey, keyspace.AppendArchiveKey(nil, m.span.EndKey), m.periods.GetPurgedID())
		if m.periods.HasFrozen() && bytes.Compare(m.periods.Cursor, m.span.StartKey) > 0 {
			periods = periods.raiseID(startKey, keyspace.AppendArchiveKey(nil, getLowerKey(m.periods.Cursor, m.span.EndKey)), m.periods.GetFreezeTimestamp())
		}
		return periods.appendTo(codec.AppendBool(nil, false))
	}
	return codec.AppendBool(nil, m.missing.Bound != 0)
}

// LacksHistory reports whether the replica whose DescribeState has returned encoded has a MissingHistory.
func LacksHistory(encoded []byte) bool { return new(codec.NewReader(encoded)).ReadBool() }

// DecodePeriodState decodes the result of DescribeState of a replica with descriptor. An empty one has no periods.
func DecodePeriodState(encoded []byte, descriptor *protocol.Descriptor) PeriodState {
	reader, span := codec.NewReader(encoded), descriptor
	if !keyspace.IsArchiveKey(span.StartKey) {
		span = &protocol.Descriptor{StartKey: keyspace.AppendArchiveKey(nil, span.StartKey), EndKey: keyspace.AppendArchiveKey(nil, span.EndKey)}
	}
	return PeriodState{LacksHistory: reader.ReadBool(), span: span, periods: readCoverage(&reader, span)}
}

// CompletePass makes s, that of a hot range, the state after its archive pass in progress, if that has moved its cursor.
func (s *PeriodState) CompletePass() {
	if len(s.periods) > 0 {
		s.periods = s.periods.raiseID(s.span.StartKey, s.span.EndKey, s.periods[0].periodID)
	}
}

// LacksPeriodOf reports whether s, that of a cold range, lacks a period that the hot range has archived.
func (s *PeriodState) LacksPeriodOf(hot *PeriodState) bool {
	return s.LacksPeriodUpTo(hot, math.MaxUint64)
}

// LacksPeriodUpTo is LacksPeriodOf for the periods up to the first whose ID is at least maxID.
func (s *PeriodState) LacksPeriodUpTo(hot *PeriodState, maxID uint64) bool {
	for index, step := range hot.periods {
		endKey := hot.span.EndKey
		if index+1 < len(hot.periods) {
			endKey = hot.periods[index+1].startKey
		}
		startKey, endKey := getHigherKey(step.startKey, s.span.StartKey), getLowerKey(endKey, s.span.EndKey)
		if bytes.Compare(startKey, endKey) < 0 && s.periods.getLowestID(startKey, endKey) < min(step.periodID, maxID) {
			return true
		}
	}
	return false
}
