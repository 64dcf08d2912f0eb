package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// runIdleRounds runs one round per second of the ledger's time, each of which must release its checkpoint.
func (c *mockCluster) runIdleRounds(t *testing.T, writer *backup.Writer, count int) {
	for range count {
		c.timestamp += uint64(time.Second)
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		require.Equal(t, string(c.signCheckpoint()), c.releasedCheckpoint)
	}
}

func TestIdleBackupWritesTwoFilesPerMinute(t *testing.T) {
	cluster := newMockCluster(300)
	store := cluster.writeBackup(t)
	var paths []string
	writer := cluster.newWriter(hookedStore{store, func(path string) error {
		paths = append(paths, path)
		return nil
	}})
	cluster.runIdleRounds(t, writer, 70)
	paths = nil
	cluster.runIdleRounds(t, writer, 122)
	require.Equal(t, []string{"checkpoint", "manifest", "checkpoint", "manifest"}, paths)

	for _, change := range []func(){func() { cluster.addTransfers(1) }, func() { cluster.addCancellation("key") }} {
		change()
		cluster.runIdleRounds(t, writer, 1)
		status, err := backup.ReadStatus(store)
		require.NoError(t, err)
		require.Equal(t, cluster.timestamp, status.Timestamp)
	}
}

func TestRestoreStartsAboveCheckpointsThatWereNotStored(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	writer := cluster.newWriter(store)
	writer.GetWallTime = func() time.Time { return time.Now().Add(-time.Hour) }
	cluster.runIdleRounds(t, writer, 100)
	options := cluster.newRestoreOptions(t, store)
	options.StartTime = time.Now() // Long before the ledger's time, so only the backup bounds the start.
	report, err := runRestore(t.Context(), options)
	require.NoError(t, err)
	require.Less(t, report.SealedTimestamp, cluster.timestamp)
	require.GreaterOrEqual(t, report.StartTimestamp, cluster.timestamp)
}

func TestRestoreIsRefusedBesideAnIdleWriter(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	writer := cluster.newWriter(store)
	cluster.runIdleRounds(t, writer, 2)
	options, result := cluster.newRestoreOptions(t, store), make(chan error)
	hasReadManifest := make(chan struct{}, 1)
	options.Store = readNotifyingStore{store, hasReadManifest}
	go func() {
		_, err := runRestore(t.Context(), options)
		result <- err
	}()
	<-hasReadManifest
	cluster.runIdleRounds(t, writer, 2)
	require.ErrorContains(t, <-result, "still running")
	cluster.runIdleRounds(t, writer, 1)
}

type readNotifyingStore struct {
	objectstore.Store
	hasRead chan struct{}
}

func (s readNotifyingStore) ReadFile(path string) ([]byte, error) {
	content, err := s.Store.ReadFile(path)
	select {
	case s.hasRead <- struct{}{}:
	default:
	}
	return content, err
}

func TestSealingStallAfterAnIdlePeriodIsNoticed(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	writer := cluster.newWriter(store)
	cluster.runIdleRounds(t, writer, 20)
	stalled := &stalledCluster{mockCluster: cluster, signedCheckpoint: cluster.signCheckpoint()}
	cluster.addTransfers(5)
	writer.Service, stalled.unsealedLeaves = stalled, cluster.leaves[len(cluster.leaves)-5:]
	cluster.timestamp += uint64(4 * time.Second)
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	report, err := backup.Verify(t.Context(), cluster.newVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	require.EqualValues(t, 5, report.TransferCount)
}
