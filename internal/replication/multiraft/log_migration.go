package multiraft

import (
	"fmt"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
)

// convertedBatchBytes is the size up to which a migration merges batches, each of which costs a sync.
const convertedBatchBytes = 1 << 20

// format1Converter implements raftlog.Converter. A batch of format 1 has the same header, and then
// records of range ID, replica ID, term, vote, commit index, reset flag and entries.
type format1Converter struct {
	// header is that of the last buffered batch, or zero if none is buffered.
	header           batchHeader
	observedCounters *liveness.ObservedCounters
	records          recordBuffer
	// latest holds the summary of the latest record of each range.
	latest map[protocol.RangeID]recordSummary
}

func newFormat1Converter() *format1Converter {
	return &format1Converter{observedCounters: liveness.NewObservedCounters(), latest: map[protocol.RangeID]recordSummary{}}
}

func (c *format1Converter) ConvertBatch(payload []byte, target *raftlog.Log) error {
	reader := codec.NewReader(payload)
	for c.header = readBatchHeader(&reader, c.observedCounters); reader.Len() > 0; {
		summary := recordSummary{
			rangeID: protocol.RangeID(reader.ReadUvarint()), replicaID: protocol.ReplicaID(reader.ReadUvarint()),
			term: reader.ReadUvarint(), vote: reader.ReadUvarint(), commit: reader.ReadUvarint(), isReset: reader.ReadBool(),
		}
		entries := readEntries(&reader)
		if count := len(entries); count > 0 {
			summary.last = position{Index: entries[count-1].GetIndex(), Term: entries[count-1].GetTerm()}
		} else if previous := c.latest[summary.rangeID]; previous.replicaID == summary.replicaID && !summary.isReset {
			summary.last = previous.last
		}
		c.latest[summary.rangeID] = summary
		c.records.appendRecord(summary, entries)
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: log batch: %w", errInconsistent, err)
	}
	if c.records.countBytes() < convertedBatchBytes {
		return nil
	}
	return c.FlushBatches(target)
}

func (c *format1Converter) FlushBatches(target *raftlog.Log) error {
	if c.header == (batchHeader{}) {
		return nil
	}
	// The counters of other stores reveal their old copies, and show that they belong to this cluster.
	c.observedCounters.MarkAllChanged()
	err := target.Append([][]byte{c.header.encodeWithCounters(c.observedCounters), c.records.summaries}, [][]byte{c.records.body})
	c.header = batchHeader{}
	c.records.clearRecords()
	return err
}
