package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// AppendReadLeaves encodes the read of the committed records with startTimestamps, in any order, from one tail. key is that
// of the first. It needs versions.BatchedLeafReads, and waits for no lock.
//
// It yields StatusOK and a length-prefixed log entry for each of a prefix of startTimestamps, which ends once it has
// maxBytes or 1 MiB. An entry is empty if the range has no committed row for it. AppendReadEvidence tells why.
func AppendReadLeaves(buffer, key []byte, startTimestamps []uint64, maxBytes int) []byte {
	buffer = codec.AppendUvarint(beginOperation(buffer, codeReadLeaves, key), maxBytes)
	for index := 1; index < len(startTimestamps); index++ {
		buffer = binary.AppendVarint(buffer, int64(startTimestamps[index]-startTimestamps[index-1]))
	}
	return buffer
}

// leafReader builds the result of AppendReadLeaves on any thread.
type leafReader struct {
	rows *storage.Snapshot
	// The range has the keys of tailIndex in [startKey, endKey).
	tailIndex        byte
	startKey, endKey []byte
	// remaining holds the start timestamps that have no entry in result yet.
	remaining         []uint64
	result, memberRow []byte
	maxBytes          int
}

func (t *evidenceTable) readLeaves(key []byte, reader *codec.Reader, result []byte) []byte {
	r := &leafReader{tailIndex: key[1], remaining: []uint64{GetEvidenceTimestamp(key)}, maxBytes: int(min(reader.ReadUvarint(), maxScanResultBytes))}
	for reader.Len() > 0 && len(r.remaining) < MaxScannedRowCount {
		r.remaining = append(r.remaining, r.remaining[len(r.remaining)-1]+uint64(reader.ReadVarint()))
	}
	if reader.Finish() != nil || slices.Max(r.remaining) >= maxTimestamp {
		return appendStatus(result, StatusMalformed)
	}
	r.startKey = bytes.Clone(getHigherKey(t.span.StartKey, keyspace.AppendEvidenceKey(nil, r.tailIndex, slices.Min(r.remaining))))
	r.endKey = bytes.Clone(getLowerKey(t.span.EndKey, keyspace.AppendEvidenceKey(nil, r.tailIndex, slices.Max(r.remaining)+1)))
	r.rows = t.attempts.newScan(r.startKey, r.endKey, false).snapshot
	t.detached.Rows, t.detached.Compute = r.rows, r.buildResult
	return result
}

func (r *leafReader) isDone() bool {
	return len(r.remaining) == 0 || len(r.result) > max(r.maxBytes, 1)
}

func (r *leafReader) buildResult() []byte {
	const typicalLeafBytes = 448
	r.result = appendStatus(make([]byte, 0, min(r.maxBytes, len(r.remaining)*typicalLeafBytes)), StatusOK)
	for !r.isDone() {
		key, remainingCount := keyspace.AppendEvidenceKey(nil, r.tailIndex, r.remaining[0]), len(r.remaining)
		if bytes.Compare(r.startKey, key) <= 0 && bytes.Compare(key, r.endKey) < 0 {
			r.readAscendingRun(key)
		}
		if len(r.remaining) == remainingCount {
			r.addRow(nil)
		}
	}
	return r.result
}

// readAscendingRun seeks to startKey, and steps forward while that is cheaper than another seek. The order of the log
// is nearly that of the start timestamps, so one run covers many records.
func (r *leafReader) readAscendingRun(startKey []byte) {
	skippedCount := 0
	r.rows.ScanFrom(startKey, func(key, row []byte) bool {
		// A row has the key of its last record.
		lastTimestamp := GetEvidenceTimestamp(key)
		switch {
		case lastTimestamp < r.remaining[0]:
			skippedCount++
			return skippedCount < maxSkippedRowCount
		case isGroupRow(row):
			r.addMembers(decodeGroupRow(key, row))
		case lastTimestamp == r.remaining[0]:
			r.addRow(row)
		}
		skippedCount = 0
		return !r.isDone() && r.remaining[0] > lastTimestamp
	})
}

func (r *leafReader) addMembers(group *recordGroup) {
	defer recordGroups.Put(group)
	for !r.isDone() {
		index, isPresent := group.findMember(r.remaining[0])
		if !isPresent {
			return
		}
		r.memberRow = group.appendMemberRow(r.memberRow[:0], index, false)
		r.addRow(r.memberRow)
	}
}

// addRow answers the first remaining start timestamp.
func (r *leafReader) addRow(row []byte) {
	startTimestamp := r.remaining[0]
	if r.remaining = r.remaining[1:]; len(row) == 0 || isUncommittedRow(row) {
		r.result = codec.AppendBytes(r.result, "")
		return
	}
	var keyBuffer [evidenceKeySize]byte
	key := keyspace.AppendEvidenceKey(keyBuffer[:0], r.tailIndex, startTimestamp)
	record, err := DecodeEvidence(key, row)
	assertRowDecoded(err, key)
	r.result = evidence.AppendLeaf(codec.AppendUvarint(r.result, timestampSize+len(record.Value)), record.CommitTimestamp, record.Value)
}
