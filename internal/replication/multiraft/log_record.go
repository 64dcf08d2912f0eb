package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
)

// batchHeader starts the manifest of a log batch. Changed observed counters and the summaries of the
// records follow it. The body of the batch holds the entries of those records, in the same order.
type batchHeader struct {
	storeID protocol.StoreID
	// counter is the sync counter, and flushSequence the sequence number of the last durable flush.
	counter, flushSequence uint64
}

func (h batchHeader) encodeWithCounters(observedCounters *liveness.ObservedCounters) []byte {
	buffer := codec.AppendUvarint(codec.AppendUint64(make([]byte, 0, 64), h.storeID), h.counter)
	return observedCounters.AppendChanges(codec.AppendUvarint(buffer, h.flushSequence))
}

func readBatchHeader(reader *codec.Reader, observedCounters *liveness.ObservedCounters) batchHeader {
	header := batchHeader{protocol.StoreID(reader.ReadUint64()), reader.ReadUvarint(), reader.ReadUvarint()}
	observedCounters.ReadChanges(reader)
	return header
}

// recordSummary is all of a record but its entries: what a replica must know to stay a safe voter
// when they are lost.
type recordSummary struct {
	rangeID            protocol.RangeID
	replicaID          protocol.ReplicaID
	term, vote, commit uint64
	durableFloor       position
	// last is the last position of the log. The record replaces its last entryCount entries.
	last                  position
	entryCount, bodyBytes uint64
	// isReset discards the entries of all earlier records.
	isReset bool
}

func readRecordSummary(reader *codec.Reader) recordSummary {
	return recordSummary{
		rangeID: protocol.RangeID(reader.ReadUvarint()), replicaID: protocol.ReplicaID(reader.ReadUvarint()),
		term: reader.ReadUvarint(), vote: reader.ReadUvarint(), commit: reader.ReadUvarint(),
		durableFloor: position{Index: reader.ReadUvarint(), Term: reader.ReadUvarint()}, last: position{Index: reader.ReadUvarint(), Term: reader.ReadUvarint()},
		entryCount: reader.ReadUvarint(), bodyBytes: reader.ReadUvarint(), isReset: reader.ReadBool(),
	}
}

// takeSummary returns the summary of the log's next record, without the fields that appendRecord sets.
func (l *rangeLog) takeSummary() recordSummary {
	isReset := l.needsReset
	l.needsReset, l.recordedCommit = false, l.commit
	return recordSummary{
		rangeID: l.rangeID, replicaID: l.replicaID, term: l.term, vote: l.vote, commit: l.commit,
		durableFloor: l.durableFloor, last: l.getLastPosition(), isReset: isReset,
	}
}

// recordBuffer holds encoded records.
type recordBuffer struct{ summaries, body []byte }

func (b *recordBuffer) countBytes() int { return len(b.summaries) + len(b.body) }

func (b *recordBuffer) clearRecords() { b.summaries, b.body = b.summaries[:0], b.body[:0] }

// appendRecord takes entries that end at s.last.
func (b *recordBuffer) appendRecord(s recordSummary, entries []*raftpb.Entry) {
	bodyOffset := len(b.body)
	if len(entries) > 0 {
		b.body = appendEntries(b.body, entries)
	}
	for _, value := range [...]uint64{
		uint64(s.rangeID), uint64(s.replicaID), s.term, s.vote, s.commit, s.durableFloor.Index, s.durableFloor.Term,
		s.last.Index, s.last.Term, uint64(len(entries)), uint64(len(b.body) - bodyOffset),
	} {
		b.summaries = codec.AppendUvarint(b.summaries, value)
	}
	b.summaries = codec.AppendBool(b.summaries, s.isReset)
}
