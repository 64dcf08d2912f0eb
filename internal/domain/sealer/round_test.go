package sealer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

func FuzzDecodeBundle(f *testing.F) {
	_, items, _ := extendHead(&Head{}, computeLeaves(newRows(2*evidence.BundleSize)), 1<<62)
	f.Add(items[1])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeBundle(encoded); err == nil {
			again, err := decodeBundle(decoded.encodeBundle())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}

func TestRecordsOutOfTimestampOrderAreNotSealed(t *testing.T) {
	head, valid := &Head{Timestamp: 10}, txn.Leaf{StartTimestamp: 9, CommitTimestamp: 12}
	require.NoError(t, checkOrder(head, []txn.Leaf{valid}, 20))
	require.ErrorContains(t, checkOrder(head, nil, 9), "bound=9")
	for name, records := range map[string][]txn.Leaf{
		"duplicate":       {valid, valid},
		"already sealed":  {{StartTimestamp: 9, CommitTimestamp: 10}},
		"commit at start": {{StartTimestamp: 15, CommitTimestamp: 15}},
	} {
		require.Error(t, checkOrder(head, records, 20), name)
	}
}

// newRows returns rows of a typical size, whose commit order differs locally from their start order.
func newRows(count int) []txn.Evidence {
	rows := make([]txn.Evidence, count)
	for index := range rows {
		startTimestamp := uint64(1+index) * 2500
		rows[index] = txn.Evidence{StartTimestamp: startTimestamp, CommitTimestamp: startTimestamp + 1 + uint64(index*7919%4001)*2500, Value: make([]byte, 150)}
		rows[index].Value[0] = byte(evidence.SchemeEd25519)
	}
	return rows
}

func BenchmarkSealRecords(b *testing.B) {
	rows := newRows(100_000)
	for b.Loop() {
		extendHead(&Head{}, computeLeaves(rows), 1<<62)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(rows)), "ns/record")
}
