package oracle

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The oracle replicates the changes of the number of evidence tails. A change applies only above the
// limit that precedes it in the log, so a leader has applied it before it can issue such a timestamp.
// Each allocation returns the changes if its client lacks one. A process that has received a timestamp
// therefore knows the final count of every timestamp up to it.

// MaxTailChangeCount bounds the saved state. The oracle ignores further changes.
const MaxTailChangeCount = 1024

// appendTailChanges puts a zero, which is no MinTimestamp, before each automatic change.
func appendTailChanges(buffer []byte, changes []keyspace.TailChange) []byte {
	for _, change := range changes {
		if change.IsAutomatic {
			buffer = codec.AppendUint64(buffer, uint64(0))
		}
		buffer = append(codec.AppendUint64(buffer, change.MinTimestamp), byte(change.TailCount-1))
	}
	return buffer
}

// readTailChanges consumes all of reader.
func readTailChanges(reader *codec.Reader) (changes []keyspace.TailChange) {
	for reader.Len() > 0 && reader.Err() == nil {
		change := keyspace.TailChange{MinTimestamp: reader.ReadUint64()}
		if change.IsAutomatic = change.MinTimestamp == 0; change.IsAutomatic {
			change.MinTimestamp = reader.ReadUint64()
		}
		change.TailCount = int(reader.ReadUint8()) + 1
		changes = append(changes, change)
	}
	return changes
}

// addTailChange applies an operationChangeTailCount. changeIndex makes a delayed duplicate harmless.
func (m *stateMachine) addTailChange(changeIndex uint64, tailCount int, isAutomatic bool) {
	if changeIndex == uint64(len(m.tailChanges)) && changeIndex < MaxTailChangeCount {
		m.tailChanges = append(m.tailChanges, keyspace.TailChange{MinTimestamp: m.limit + 1, TailCount: tailCount, IsAutomatic: isAutomatic})
	}
}

// appendUnknownChanges begins the result of an allocation whose client has knownCount changes.
func (m *stateMachine) appendUnknownChanges(result []byte, knownCount uint64) []byte {
	if knownCount >= uint64(len(m.tailChanges)) {
		return result
	}
	return codec.AppendBytes(append(result, resultTailChanges), appendTailChanges(nil, m.tailChanges))
}

// appendKnownCount begins an allocation.
func (c *Client) appendKnownCount(buffer []byte) []byte {
	if buffer = c.appendKnownRevision(buffer); len(c.tailChanges) == 0 {
		return buffer
	}
	return codec.AppendUvarint(append(buffer, operationKnownChanges), len(c.tailChanges))
}

// acceptAllocation is decodeAllocation, and records the changes that precede the timestamps in result.
func (c *Client) acceptAllocation(result []byte, sendErr error, count int, watches ...*Watch) (first uint64, err error) {
	if sendErr == nil {
		result, sendErr = c.acceptRevocations(result)
	}
	var changes []keyspace.TailChange
	if sendErr == nil && len(result) > 0 && result[0] == resultTailChanges {
		reader := codec.NewReader(result[1:])
		changeReader := codec.NewReader(reader.ReadBytes())
		if changes = readTailChanges(&changeReader); len(changes) == 0 || changeReader.Err() != nil {
			return 0, fmt.Errorf("get tail changes from the oracle: result=%.100x: %w", result, codec.ErrMalformed)
		}
		result = reader.ReadRest()
	}
	if first, err = decodeAllocation(result, sendErr, count, watches...); err != nil {
		return 0, err
	}
	if len(changes) > len(c.tailChanges) {
		c.tailChanges = slices.Clip(changes)
	}
	c.highestTimestamp = max(c.highestTimestamp, first+uint64(count)-1)
	return first, nil
}

// GetTailChanges returns the known changes, which include every one that applies to a timestamp up to
// knownTimestamp. That is at least each timestamp that the client has delivered.
func (c *Client) GetTailChanges() (changes []keyspace.TailChange, knownTimestamp uint64) {
	return c.tailChanges, c.highestTimestamp
}

// ProposeTailCount makes tailCount, from 1 to keyspace.MaxTailCount, the change with changeIndex, if that
// is the next index. GetTailChanges shows the outcome after the next timestamp.
func (c *Client) ProposeTailCount(task *eventloop.Task, changeIndex, tailCount int, isAutomatic bool, deadline time.Duration) error {
	operation := append(codec.AppendUint64([]byte{operationChangeTailCount}, uint64(changeIndex)), byte(tailCount-1))
	if isAutomatic {
		operation = append(operation, 1)
	}
	_, err := eventloop.Await(task, func(done func([]byte, error)) {
		c.sender.Send(protocol.KindWrite, deadline, &protocol.EncodedOperation{Key: oracleKey, Payload: operation, Done: done})
	})
	if err != nil {
		return fmt.Errorf("propose tail_count=%d to the oracle: %w", tailCount, err)
	}
	return nil
}
