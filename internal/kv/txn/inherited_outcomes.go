package txn

import (
	"encoding/json"
	"fmt"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A process passes its recent outcomes on to its successor. They extend no coverage, because nothing shows that no
// other process has run in between.

// tailChangesIndex takes the place of a log's index before the JSON of the changes of the tails, which locate the records.
const tailChangesIndex = 255

// AppendRecentOutcomes appends the argument of InheritOutcomes.
func (c *OutcomeCache) AppendRecentOutcomes(buffer []byte) []byte {
	changes := c.GetInheritedTailChanges()
	if c.highestTimestamp > 0 {
		changes = c.GetTailSchedule().Changes
	}
	if len(changes) > 0 {
		buffer = codec.AppendBytes(append(buffer, tailChangesIndex, 0), protocol.EncodeJSON(changes))
	}
	for logIndex, log := range c.recentRecords.listLogs() {
		for index, queue := range log.queues {
			for _, chunk := range queue.chunks {
				buffer = codec.AppendBytes(codec.AppendUvarint(append(buffer, byte(logIndex)), index), chunk.content)
			}
		}
	}
	return buffer
}

// InheritOutcomes must precede the client's first call. encoded must have passed a checksum.
func (c *OutcomeCache) InheritOutcomes(encoded []byte) error {
	logs := c.recentRecords.listLogs()
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		logIndex, index, chunk := int(reader.ReadUint8()), reader.ReadUvarint(), codec.NewReader(reader.ReadBytes())
		if logIndex == tailChangesIndex {
			if err := json.Unmarshal(chunk.ReadRest(), &c.recentRecords.inheritedTailChanges); err != nil {
				return fmt.Errorf("changes of the tails: %w", err)
			}
		}
		for chunk.Len() > 0 && logIndex < len(logs) && index <= keyspace.MaxTailCount {
			if kind, row := readOutcome(&chunk); chunk.Err() == nil {
				logs[logIndex].addOutcome(int(index)+unknownTailIndex, kind, row.StartTimestamp, row.CommitTimestamp, row.Value)
				c.recentRecords.inheritedTimestamp = max(c.recentRecords.inheritedTimestamp, row.StartTimestamp, row.CommitTimestamp)
			}
		}
		if reader.Err() != nil || chunk.Finish() != nil {
			return fmt.Errorf("chunk of queue index=%d: %w", index, codec.ErrMalformed)
		}
	}
	return nil
}

// GetInheritedTailChanges returns those that an earlier process knew. The oracle may have lost or replaced them.
func (c *OutcomeCache) GetInheritedTailChanges() []keyspace.TailChange {
	return c.recentRecords.inheritedTailChanges
}

// GetInheritedTimestamp returns the highest timestamp of an inherited outcome, or 0.
func (c *OutcomeCache) GetInheritedTimestamp() uint64 { return c.recentRecords.inheritedTimestamp }
