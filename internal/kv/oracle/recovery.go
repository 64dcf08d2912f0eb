package oracle

import (
	"math"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// EncodeRecovery returns the write for an oracle that continues from a replica that may lag. It raises the
// limit to at least limit, and adopts changes if it has fewer. It also raises Revocations.FloorTimestamp.
func EncodeRecovery(limit uint64, changes []keyspace.TailChange) []byte {
	return appendTailChanges(codec.AppendUint64([]byte{operationRecoverWithRevocations}, min(limit, math.MaxInt64)), changes)
}

func (m *stateMachine) applyRecovery(limit uint64, reader *codec.Reader) {
	if changes := readTailChanges(reader); reader.Err() == nil && len(changes) > len(m.tailChanges) {
		m.tailChanges = changes
	}
	m.limit = max(m.limit, limit)
}

// DescribeState implements multiraft.StateDescriber.
func (m *stateMachine) DescribeState() []byte {
	return appendTailChanges(codec.AppendUint64(nil, m.limit), m.tailChanges)
}

// DecodeState decodes the result of DescribeState. changes has every one that applies to a timestamp up to limit.
func DecodeState(state []byte) (limit uint64, changes []keyspace.TailChange, err error) {
	reader := codec.NewReader(state)
	limit = reader.ReadUint64()
	changes = readTailChanges(&reader)
	return limit, changes, reader.Finish()
}
