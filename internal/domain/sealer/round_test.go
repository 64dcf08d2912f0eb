package sealer

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

func FuzzDecodeBundle(f *testing.F) {
	_, items, _ := extendHead(&Head{}, sortLeaves([][]txn.Leaf{computeLeaves(newRows(2 * evidence.BundleSize))}), 1<<62)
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

func TestParallelRoundsBuildTheTreeOfSingleAppends(t *testing.T) {
	leaves := computeLeaves(newRows(3*leavesPerThread + 1000))
	ordered := slices.SortedFunc(slices.Values(leaves), func(left, right txn.Leaf) int { return cmp.Compare(left.CommitTimestamp, right.CommitTimestamp) })
	ordered = slices.CompactFunc(ordered, func(left, right txn.Leaf) bool { return left.CommitTimestamp == right.CommitTimestamp })
	head, expectedTree := &Head{}, evidence.Tree{}
	for _, count := range []int{0, 1, 100, evidence.BundleSize - 101, evidence.BundleSize, 300, len(ordered) - 2*evidence.BundleSize - 300} {
		expected := ordered[head.Tree.Size:][:count]
		shuffled := slices.Clone(expected)
		slices.SortFunc(shuffled, func(left, right txn.Leaf) int { return bytes.Compare(left.Hash[:], right.Hash[:]) })
		records := sortLeaves(slices.Collect(slices.Chunk(shuffled, 1000)))
		require.True(t, slices.Equal(expected, records), "count=%d", count)

		var expectedHashes, hashes []tlog.Hash
		for _, leaf := range expected {
			expectedTree.AppendSubtree(0, leaf.Hash, func(height int, hash tlog.Hash) {
				if height >= evidence.BundleHeight {
					expectedHashes = append(expectedHashes, hash)
				}
			})
		}
		var items [][]byte
		head, items, _ = extendHead(head, records, 1<<62)
		for _, item := range items {
			decoded, err := decodeBundle(item)
			require.NoError(t, err)
			hashes = append(hashes, decoded.hashes...)
		}
		require.Equal(t, expectedHashes, hashes, "count=%d", count)
		require.Equal(t, expectedTree.ComputeRoot(nil), head.Tree.ComputeRoot(nil), "count=%d", count)
	}
}

func BenchmarkSealRecords(b *testing.B) {
	rows := newRows(300_000)
	pages := slices.Collect(slices.Chunk(computeLeaves(rows), targetRowCount))
	for b.Loop() {
		extendHead(&Head{}, sortLeaves(pages), 1<<62)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(rows)), "ns/record")
}
