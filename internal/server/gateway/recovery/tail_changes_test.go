package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func TestInferredTailChangesExplainEveryKey(t *testing.T) {
	listKeys := func(changes []keyspace.TailChange) (keys [][]byte) {
		for timestamp := uint64(1); timestamp < 4000; timestamp += 7 {
			tailCount := keyspace.TailSchedule{InitialCount: 1, Changes: changes}.GetMaxCount(timestamp, timestamp)
			keys = append(keys, keyspace.AppendEvidenceKey(nil, keyspace.GetTailIndex(timestamp, tailCount), timestamp))
		}
		return keys
	}
	lost := []keyspace.TailChange{{MinTimestamp: 500, TailCount: 3}, {MinTimestamp: 1000, TailCount: 256}, {MinTimestamp: 2000, TailCount: 1}, {MinTimestamp: 3000, TailCount: 5}}
	inferred := inferTailChanges(keyspace.TailSchedule{InitialCount: 1, Changes: lost[:1]}, listKeys(lost))
	require.Len(t, inferred, len(lost))
	require.Equal(t, listKeys(lost), listKeys(inferred))
}

func TestStoredTailChangesOfReplacedHistoryAreIgnored(t *testing.T) {
	known, later := []keyspace.TailChange{{MinTimestamp: 5, TailCount: 2}}, keyspace.TailChange{MinTimestamp: 9, TailCount: 3}
	continued := []keyspace.TailChange{known[0], later}
	require.Equal(t, continued, extendTailChanges(known, 8, continued))
	require.Equal(t, known, extendTailChanges(known, 9, continued))
	require.Equal(t, known, extendTailChanges(known, 8, []keyspace.TailChange{{MinTimestamp: 6, TailCount: 2}, later}))
	require.Equal(t, known, extendTailChanges(known, 8, nil))
}
