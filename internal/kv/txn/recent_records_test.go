package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
)

func TestRecentRecordsAreBoundedAndStoppedTailKeepsItsOwn(t *testing.T) {
	const recordCount = 100_000
	client, stored := &Client{}, make([]byte, 1000)
	client.recentRecords.addRecord(1, 1, stored)
	for timestamp := uint64(2); timestamp <= recordCount; timestamp++ {
		client.recentRecords.addRecord(0, timestamp, stored)
	}
	leaves := client.ListRecentLeaves()
	require.InEpsilon(t, maxRecentChunkCount*recentChunkBytes/len(stored), len(leaves), 0.03)
	require.Equal(t, evidence.AppendLeaf(nil, 1, stored), leaves[len(leaves)-1])
	for index, leaf := range leaves[:len(leaves)-1] {
		require.Equal(t, evidence.AppendLeaf(nil, uint64(recordCount+2-len(leaves)+index), stored), leaf)
	}
}

func BenchmarkRecentRecords(b *testing.B) {
	var records recentRecords
	for stored := make([]byte, 250); b.Loop(); {
		records.addRecord(0, 1, stored)
	}
}
