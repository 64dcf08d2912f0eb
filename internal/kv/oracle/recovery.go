package oracle

import (
	"math"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// EncodeRecovery returns the write for an oracle that continues from a replica that may lag. It raises the
// limit to at least limit, and adopts changes if it has fewer.
func EncodeRecovery(limit uint64, changes []keyspace.TailChange) []byte {
	return appendTailChanges(codec.AppendUint64([]byte{operationRecover}, min(limit, math.MaxInt64)), changes)
}

func (m *stateMachine) applyRecovery(limit uint64, reader *codec.Reader) {
	if changes := readTailChanges(reader); reader.Err() == nil && len(changes) > len(m.tailChanges) {
		m.tailChanges = changes
	}
	m.limit = max(m.limit, limit)
}
