package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxListedAttemptCount bounds the rows of a protocol.ReplicaExtent. A tail is closed every second, so few follow its watermark.
const maxListedAttemptCount = 1 << 18

// ListAttempts implements multiraft.AttemptLister. Only an evidence range lists its attempts.
func (m *Machine) ListAttempts(extent *protocol.ReplicaExtent, minTimestamp uint64, operations []byte) {
	t, isEvidence := m.table.(*evidenceTable)
	if !isEvidence {
		return
	}
	var starts []uint64
	addKey := func(key, _ []byte) bool {
		starts = append(starts, GetEvidenceTimestamp(key))
		return len(starts) <= maxListedAttemptCount
	}
	for tailIndex := range keyspace.MaxTailCount {
		startKey := getHigherKey(m.span.StartKey, keyspace.AppendEvidenceKey(nil, byte(tailIndex), minTimestamp+1))
		if endKey := getLowerKey(m.span.EndKey, keyspace.AppendEvidenceKey(nil, byte(tailIndex), maxTimestamp)); bytes.Compare(startKey, endKey) < 0 {
			scan := t.attempts.newScan(startKey, endKey, true)
			scan.visitRows(addKey)
			scan.snapshot.Close()
		}
	}
	if len(starts) > maxListedAttemptCount {
		return
	}
	for _, key := range t.listLockedKeys(m.span.StartKey, m.span.EndKey) {
		addKey(key, nil)
	}
	for reader := codec.NewReader(operations); reader.Len() > 0; {
		starts = appendPrewrittenStarts(starts, reader.ReadBytes())
	}
	slices.Sort(starts)
	extent.StartTimestamps, extent.ListsAttempts = slices.Compact(starts), true
}

// appendPrewrittenStarts appends the start timestamps of the records that operation locks.
func appendPrewrittenStarts(starts []uint64, operation []byte) []uint64 {
	var w write
	if w.parseOperation(operation); w.isMalformed || len(w.key) != evidenceKeySize {
		return starts
	}
	if w.code == codePrewriteEvidence {
		return append(starts, w.StartTimestamp)
	}
	if w.code == codePrewriteGroup {
		if group, _ := decodePrewriteGroup(w.key, w.arguments); group != nil {
			for _, member := range group.members {
				starts = append(starts, member.startTimestamp)
			}
		}
	}
	return starts
}
