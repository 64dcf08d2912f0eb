package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// HasFinalRows implements multiraft.Finalizer. An evidence row needs a lock first, so a part of one
// tail is final once it has its history and no lock, and is closed up to its end.
func (m *Machine) HasFinalRows() bool {
	return m.tableID == keyspace.TableEvidence && m.missing.Bound == 0 && IsClosedSpan(m.span, m.closedBound) && !m.IsBusy()
}

// IsClosedSpan reports whether the evidence range with span is a part of one tail that has only start timestamps up to bound.
func IsClosedSpan(span *protocol.Descriptor, bound uint64) bool {
	// The start key of the table lacks the index of the first tail.
	startKey, endTimestamp := append(bytes.Clone(span.StartKey), 0), GetEvidenceTimestamp(span.EndKey)
	return endTimestamp != 0 && startKey[1] == span.EndKey[1] && bound >= endTimestamp-1
}

// isClosedUpTo reports whether the range rejects every new lock with a start timestamp up to timestamp.
func (t *evidenceTable) isClosedUpTo(timestamp uint64) bool {
	return t.closedBound >= timestamp || t.host.GetDescriptor().IsFinal
}
