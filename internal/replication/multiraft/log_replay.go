package multiraft

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
)

// maxSegmentBytes limits the filler that a new log writes beyond the entries that it keeps.
const maxSegmentBytes = 64 << 20

// logReplay rebuilds the logs of all replicas from the batches of the shared log.
//
// Invariant: after each record, a log is a prefix of the one that wrote the record. A record that is
// damaged therefore still removes the entries that it replaced, and entries after a gap are ignored.
type logReplay struct {
	// stored is what the rows record of the store, and flushedIndexes of each range.
	stored         storeMetadata
	flushedIndexes map[protocol.RangeID]uint64

	logs map[protocol.RangeID]*rangeLog
	// lastPositions holds the position at which each log would end if nothing were lost.
	lastPositions     map[*rangeLog]position
	observedCounters  *liveness.ObservedCounters
	counter           uint64
	damagedBatchCount int
}

func (p *logReplay) replayBatch(batch raftlog.Batch) error {
	reader := codec.NewReader(batch.Manifest)
	header := readBatchHeader(&reader, p.observedCounters)
	if header.storeID != p.stored.id || header.flushSequence > p.stored.flushSequence {
		return fmt.Errorf("%w: log belongs to store %d at flush %d, but rows to store %d at flush %d",
			errInconsistent, header.storeID, header.flushSequence, p.stored.id, p.stored.flushSequence)
	}
	if p.counter = header.counter; batch.IsDamaged() {
		p.damagedBatchCount++
	}
	for offset := 0; reader.Len() > 0; {
		summary := readRecordSummary(&reader)
		if summary.bodyBytes > uint64(batch.GetBodyBytes()-offset) || summary.entryCount > summary.last.Index {
			return fmt.Errorf("%w: log record %+v at offset=%d of a body of size=%d", errInconsistent, summary, offset, batch.GetBodyBytes())
		}
		body, _ := batch.ReadBody(offset, int(summary.bodyBytes))
		if err := p.replayRecord(summary, body); err != nil {
			return err
		}
		offset += int(summary.bodyBytes)
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: log batch: %w", errInconsistent, err)
	}
	return nil
}

// replayRecord takes an empty body if the record has no entries or has lost them.
func (p *logReplay) replayRecord(summary recordSummary, body []byte) error {
	log := getRangeLog(p.logs, summary.rangeID, summary.replicaID)
	log.term, log.vote, log.commit, log.durableFloor = summary.term, summary.vote, summary.commit, summary.durableFloor
	if p.lastPositions[log] = summary.last; summary.isReset {
		log.resetTo(position{})
	}
	switch previousIndex := summary.last.Index - summary.entryCount; {
	case previousIndex >= log.base.Index && previousIndex <= log.getLastIndex():
		log.truncateAfter(previousIndex)
	case previousIndex <= max(p.flushedIndexes[log.rangeID], initialPosition.Index):
		log.resetTo(position{Index: previousIndex}) // The rows cover the gap.
	default:
		return nil
	}
	if len(body) == 0 {
		return nil
	}
	reader := codec.NewReader(body)
	entries := readEntries(&reader)
	if count := len(entries); reader.Finish() != nil || count == 0 || uint64(count) != summary.entryCount || entries[count-1].GetIndex() != summary.last.Index {
		return fmt.Errorf("%w: the entries of log record %+v do not match it", errInconsistent, summary)
	}
	log.appendEntries(entries)
	return nil
}

// replayLog opens the log. It writes no batch: until a later record holds the floor and the term that
// follow from a loss, each replay derives them again from the same damage.
func (w *logWriter) replayLog(directory dataDirectory, stored storeMetadata) (err error) {
	s := w.store
	replay := logReplay{
		stored: stored, flushedIndexes: map[protocol.RangeID]uint64{},
		logs: s.logs, lastPositions: map[*rangeLog]position{}, observedCounters: w.observedCounters,
	}
	for _, metadata := range s.recovered {
		replay.flushedIndexes[metadata.descriptor.ID] = metadata.applied.Index
	}
	options := raftlog.Options{FS: s.options.FS, Directory: directory.getPath(storeName, logName), SegmentBytes: int64(min(s.options.BufferBytes, maxSegmentBytes))}
	if err := raftlog.MigrateFormat1(options, newFormat1Converter()); err != nil {
		return err
	}
	if w.log, err = raftlog.Open(options, replay.replayBatch); err != nil {
		return fmt.Errorf("open log: %w", err)
	}
	if w.counter = replay.counter; w.counter < stored.counter {
		return fmt.Errorf("%w: log ends at sync counter %d, but rows were flushed at %d", errInconsistent, w.counter, stored.counter)
	}
	if replay.damagedBatchCount > 0 {
		s.options.Logger.Warn("raft log has damaged sectors; check the disk", "batch_count", replay.damagedBatchCount)
	}
	maps.DeleteFunc(s.logs, func(rangeID protocol.RangeID, log *rangeLog) bool { return log.replicaID <= s.tombstones[rangeID] })
	for _, metadata := range s.recovered {
		self, _ := metadata.descriptor.FindStore(s.id)
		log := getRangeLog(s.logs, metadata.descriptor.ID, self.ID)
		if err := log.reconcileWithRows(metadata.applied); err != nil {
			return fmt.Errorf("%w: %w", errInconsistent, err)
		}
		log.flushedIndex = metadata.applied.Index
	}
	w.segment = w.log.GetSegment()
	w.markSegment = w.segment
	for _, rangeID := range slices.Sorted(maps.Keys(s.logs)) {
		log := s.logs[rangeID]
		log.markIndex = log.getLastIndex()
		if formerLast := replay.lastPositions[log]; log.getLastIndex() < formerLast.Index && log.getLastPosition().IsBefore(formerLast) {
			log.recordLoss(formerLast)
			s.options.Logger.Error("replica lost log entries; it will get them from its leader",
				"range_id", rangeID, "first_index", log.getLastIndex()+1, "last_index", formerLast.Index)
		}
	}
	return nil
}
