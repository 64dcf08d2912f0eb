package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestRecentRecordsAreBoundedAndStoppedTailKeepsItsOwn(t *testing.T) {
	const recordCount = 100_000
	client, stored := &OutcomeCache{Session: new(Session), recentRecords: newRecentRecords()}, make([]byte, 1000)
	client.recentRecords.stored.addOutcome(1, recentCommit, 1, 2, stored)
	for timestamp := uint64(2); timestamp <= recordCount; timestamp++ {
		client.recentRecords.stored.addOutcome(0, recentCommit, timestamp, timestamp+1, stored)
	}
	outcomes := client.ListRecentOutcomes()
	records := outcomes.Committed
	require.InEpsilon(t, maxRecentBytes/len(stored), len(records), 0.03)
	require.Equal(t, Evidence{StartTimestamp: 1, CommitTimestamp: 2, Value: stored}, records[len(records)-1])
	for index, record := range records[:len(records)-1] {
		start := uint64(recordCount + 2 - len(records) + index)
		require.Equal(t, Evidence{StartTimestamp: start, CommitTimestamp: start + 1, Value: stored}, record)
	}
	require.Equal(t, []uint64{records[0].CommitTimestamp - 1, 0}, outcomes.EvictedTimestamps[:2])
}

func TestRecentRecordsOfAllTailsFitTogether(t *testing.T) {
	const recordCount = 100 * keyspace.MaxTailCount
	client, stored := &OutcomeCache{Session: new(Session), recentRecords: newRecentRecords()}, make([]byte, 250)
	for index := range recordCount {
		client.recentRecords.stored.addOutcome(index%keyspace.MaxTailCount, recentCommit, 1, 2, stored)
	}
	require.Equal(t, recordCount, len(client.ListRecentOutcomes().Committed)) //nolint:testifylint // Len would print all records.
}

type oracleWithoutTimestamps struct{ Oracle }

func (oracleWithoutTimestamps) GetTailChanges() ([]keyspace.TailChange, uint64) { return nil, 0 }

type finalRowSender struct{ protocol.QueueingSender }

func (finalRowSender) IsUnavailable([]byte) bool { return false }

func (finalRowSender) Send(_ protocol.Kind, _ time.Duration, operation protocol.Operation) {
	row := codec.AppendUint64([]byte{byte(mvcc.StatusFinal), byte(mvcc.RequestCommitted)}, uint64(1))
	operation.Complete(codec.AppendBytes(append(row, 1), make([]byte, 1000)), nil)
}

func TestLookupsEvictNoRecord(t *testing.T) {
	world := simworld.New(1)
	t.Cleanup(world.Close)
	client := NewClient(Options{Loop: world.NewProcess("gateway"), Sender: finalRowSender{}, Oracle: oracleWithoutTimestamps{}})
	client.recentRecords.stored.addOutcome(unknownTailIndex, recentCommit, 1, 2, nil)
	for range 2 * maxRecentBytes / 1000 {
		client.LookUpRequest(Digest{}, time.Hour, func(result Result, _ error) { require.Equal(t, OutcomeCommitted, result.Outcome) })
	}
	require.Len(t, client.ListRecentOutcomes().Committed, 1)
}

func BenchmarkRecentRecords(b *testing.B) {
	records := &newRecentRecords().stored
	for stored := make([]byte, 250); b.Loop(); {
		records.addOutcome(0, recentCommit, 1, 2, stored)
	}
}

func TestBackgroundReadsAndScansAreRemembered(t *testing.T) {
	client := NewClient(Options{})
	client.GetBackgroundClient().rememberRead([]byte("read"), 5)
	require.True(t, client.MayHaveRead([]byte("read"), 5))
	require.False(t, client.MayHaveRead([]byte("scanned"), 5))
	client.RememberScan(5)
	require.True(t, client.MayHaveRead([]byte("scanned"), 5))
	require.False(t, client.MayHaveRead([]byte("scanned"), 6))
}
