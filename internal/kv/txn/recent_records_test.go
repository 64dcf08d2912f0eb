package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

func TestRecentRecordsAreBoundedAndStoppedTailKeepsItsOwn(t *testing.T) {
	const recordCount = 100_000
	client, stored := &Client{}, make([]byte, 1000)
	client.recentRecords.addOutcome(1, recentCommit, 1, 2, stored)
	for timestamp := uint64(2); timestamp <= recordCount; timestamp++ {
		client.recentRecords.addOutcome(0, recentCommit, timestamp, timestamp+1, stored)
	}
	outcomes := client.ListRecentOutcomes()
	records := outcomes.Committed
	require.InEpsilon(t, maxRecentBytes/len(stored), len(records), 0.03)
	require.Equal(t, Evidence{StartTimestamp: 1, CommitTimestamp: 2, Value: stored}, records[len(records)-1])
	for index, record := range records[:len(records)-1] {
		start := uint64(recordCount + 2 - len(records) + index)
		require.Equal(t, Evidence{StartTimestamp: start, CommitTimestamp: start + 1, Value: stored}, record)
	}
	require.Equal(t, []uint64{records[0].StartTimestamp - 1, 0}, outcomes.EvictedTimestamps[:2])
}

func TestRecentRecordsOfAllTailsFitTogether(t *testing.T) {
	const recordCount = 100 * keyspace.MaxTailCount
	client, stored := &Client{}, make([]byte, 250)
	for index := range recordCount {
		client.recentRecords.addOutcome(index%keyspace.MaxTailCount, recentCommit, 1, 2, stored)
	}
	require.Equal(t, recordCount, len(client.ListRecentOutcomes().Committed)) //nolint:testifylint // Len would print all records.
}

func BenchmarkRecentRecords(b *testing.B) {
	var records recentRecords
	for stored := make([]byte, 250); b.Loop(); {
		records.addOutcome(0, recentCommit, 1, 2, stored)
	}
}
