package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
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
	inferred := inferTailChanges(keyspace.TailSchedule{InitialCount: 1, Changes: lost[:1]}, 0, listKeys(lost), nil)
	require.Len(t, inferred, len(lost))
	require.Equal(t, listKeys(lost), listKeys(inferred))
}

// Only every 51st record of the lost tail is known.
func TestSamplesPutEveryRecordOfTheLostTailThere(t *testing.T) {
	for name, test := range map[string]struct {
		lostIndex                 byte
		initialCount, missedCount int
	}{"decrease": {0, 2, 1}, "increase": {1, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			known := keyspace.TailSchedule{InitialCount: test.initialCount}
			missed := keyspace.TailSchedule{InitialCount: test.initialCount, Changes: []keyspace.TailChange{
				{MinTimestamp: 1000, TailCount: test.missedCount}, {MinTimestamp: 5000, TailCount: test.initialCount},
			}}
			getKey := func(schedule keyspace.TailSchedule, timestamp uint64) []byte {
				return keyspace.AppendEvidenceKey(nil, keyspace.GetTailIndex(timestamp, schedule.GetMaxCount(timestamp, timestamp)), timestamp)
			}
			var keys [][]byte
			var sampleIDs []uint64
			for timestamp := uint64(1); timestamp < 8000; timestamp++ {
				if key := getKey(missed, timestamp); key[1] != test.lostIndex {
					keys = append(keys, key)
				} else if timestamp%51 == 0 {
					sampleIDs = append(sampleIDs, timestamp)
				}
			}
			table := byte(keyspace.TableEvidence)
			lost := rangeSet{{Descriptor: &protocol.Descriptor{StartKey: []byte{table, test.lostIndex}, EndKey: []byte{table, test.lostIndex + 1}}}}
			known.Changes = inferTailChanges(known, 0, keys, lost.listSampleHints(sampleIDs, 0, keys))
			for timestamp := uint64(1); timestamp < 8000; timestamp++ {
				require.Equal(t, getKey(missed, timestamp), getKey(known, timestamp))
			}
		})
	}
}

func TestStoredTailChangesOfReplacedHistoryAreIgnored(t *testing.T) {
	known, later := []keyspace.TailChange{{MinTimestamp: 5, TailCount: 2}}, keyspace.TailChange{MinTimestamp: 9, TailCount: 3}
	continued := []keyspace.TailChange{known[0], later}
	require.Equal(t, continued, extendTailChanges(known, 8, continued))
	require.Equal(t, known, extendTailChanges(known, 9, continued))
	require.Equal(t, known, extendTailChanges(known, 8, []keyspace.TailChange{{MinTimestamp: 6, TailCount: 2}, later}))
	require.Equal(t, known, extendTailChanges(known, 8, nil))
}
