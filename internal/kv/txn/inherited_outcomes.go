package txn

import (
	"fmt"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// A process passes its recent outcomes on to its successor. They extend no coverage, because nothing shows that no
// other process has run in between.

// AppendRecentOutcomes appends the argument of InheritOutcomes.
func (c *Client) AppendRecentOutcomes(buffer []byte) []byte {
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
func (c *Client) InheritOutcomes(encoded []byte) error {
	logs := c.recentRecords.listLogs()
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		logIndex, index, chunk := int(reader.ReadUint8()), reader.ReadUvarint(), codec.NewReader(reader.ReadBytes())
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

// GetInheritedTimestamp returns the highest timestamp of an inherited outcome, or 0.
func (c *Client) GetInheritedTimestamp() uint64 { return c.recentRecords.inheritedTimestamp }
