package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// HasFinalRows implements multiraft.Finalizer. An evidence row needs a lock first, so a part of one
// tail is final once it has its history and no lock, and is closed up to its end.
func (m *Machine) HasFinalRows() bool {
	endTimestamp := GetEvidenceTimestamp(m.span.EndKey)
	if m.tableID != keyspace.TableEvidence || endTimestamp == 0 || m.missing.Bound != 0 {
		return false
	}
	// The start key of the table lacks the index of the first tail.
	startKey := append(bytes.Clone(m.span.StartKey), 0)
	return startKey[1] == m.span.EndKey[1] && m.closedBound >= endTimestamp-1 && !m.IsBusy()
}

// isClosedUpTo reports whether the range rejects every new lock with a start timestamp up to timestamp.
func (t *evidenceTable) isClosedUpTo(timestamp uint64) bool {
	return t.closedBound >= timestamp || t.host.GetDescriptor().IsFinal
}
