package evidence_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
)

func TestReceiptAgainstAKeptCheckpoint(t *testing.T) {
	hashes := evidence.HashLeaves([][]byte{{0}, {1}, {2}, {3}})
	newCheckpoint := func(treeSize, timestamp uint64) evidence.Checkpoint {
		return evidence.Checkpoint{TreeSize: treeSize, RootHash: evidence.ComputeRoot(hashes[:treeSize]), Timestamp: timestamp}
	}
	receipt := evidence.Receipt{Index: 1, Leaf: evidence.Leaf{CommitTimestamp: 15}, Checkpoint: newCheckpoint(2, 20)}
	fromOlder, toNewer := tlog.TreeProof{hashes[1]}, tlog.TreeProof{evidence.ComputeRoot(hashes[2:])}
	require.NoError(t, receipt.CheckAgainst(newCheckpoint(0, 0), nil))
	require.NoError(t, receipt.CheckAgainst(newCheckpoint(1, 10), fromOlder))
	require.NoError(t, receipt.CheckAgainst(newCheckpoint(2, 25), nil))
	require.NoError(t, receipt.CheckAgainst(newCheckpoint(4, 40), toNewer))

	require.ErrorContains(t, receipt.CheckAgainst(newCheckpoint(1, 15), fromOlder), "record 1 is backdated")
	require.ErrorContains(t, receipt.CheckAgainst(newCheckpoint(2, 14), nil), "after that of the kept checkpoint")
	require.ErrorContains(t, receipt.CheckAgainst(newCheckpoint(4, 20), toNewer), "records are backdated")
	hashes[0][0]++
	for treeSize, proof := range map[uint64]tlog.TreeProof{1: fromOlder, 2: nil, 4: toNewer} {
		require.ErrorContains(t, receipt.CheckAgainst(newCheckpoint(treeSize, 10*treeSize), proof), "history was rewritten")
	}
}
