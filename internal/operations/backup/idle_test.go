package backup_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

func TestIdleBackupWritesTwoFilesPerMinute(t *testing.T) {
	cluster := backuptest.NewCluster(300)
	store := cluster.WriteBackup(t)
	var paths []string
	var pathsMutex sync.Mutex
	writer := cluster.NewWriter(backuptest.HookedStore{Store: store, BeforeWrite: func(path string) error {
		pathsMutex.Lock()
		defer pathsMutex.Unlock()
		paths = append(paths, path)
		return nil
	}})
	backuptest.RunIdleRounds(t, cluster, writer, 70)
	paths = nil
	backuptest.RunIdleRounds(t, cluster, writer, 122)
	require.Equal(t, []string{"checkpoint", "manifest", "checkpoint", "manifest"}, paths)

	for _, change := range []func(){func() { cluster.AddTransfers(1) }, func() { cluster.AddCancellation("key") }} {
		change()
		backuptest.RunIdleRounds(t, cluster, writer, 1)
		status, err := backupformat.ReadStatus(store)
		require.NoError(t, err)
		require.Equal(t, cluster.Timestamp, status.Timestamp)
	}
}

func TestRestoreStartsAboveCheckpointsThatWereNotStored(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	writer := cluster.NewWriter(store)
	writer.GetWallTime = func() time.Time { return time.Now().Add(-time.Hour) }
	backuptest.RunIdleRounds(t, cluster, writer, 100)
	options := cluster.NewRestoreOptions(t, store)
	options.StartTime = time.Now() // Long before the ledger's time, so only the backup bounds the start.
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.Less(t, report.SealedTimestamp, cluster.Timestamp)
	require.GreaterOrEqual(t, report.StartTimestamp, cluster.Timestamp)
}

func TestRestoreIsRefusedBesideAnIdleWriter(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	writer := cluster.NewWriter(store)
	backuptest.RunIdleRounds(t, cluster, writer, 2)
	options, result := cluster.NewRestoreOptions(t, store), make(chan error)
	hasReadManifest := make(chan struct{}, 1)
	options.Store = readNotifyingStore{store, hasReadManifest}
	go func() {
		_, err := backuptest.RunRestore(t.Context(), options)
		result <- err
	}()
	<-hasReadManifest
	backuptest.RunIdleRounds(t, cluster, writer, 2)
	require.ErrorContains(t, <-result, "still running")
	backuptest.RunIdleRounds(t, cluster, writer, 1)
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
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	writer := cluster.NewWriter(store)
	backuptest.RunIdleRounds(t, cluster, writer, 20)
	stalled := &backuptest.StalledCluster{Cluster: cluster, SignedCheckpoint: cluster.SignCheckpoint()}
	cluster.AddTransfers(5)
	writer.Service, stalled.UnsealedLeaves = stalled, cluster.Leaves[len(cluster.Leaves)-5:]
	cluster.Timestamp += uint64(4 * time.Second)
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	report, err := restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	require.EqualValues(t, 5, report.TransferCount)
}

// confirmationRecorder keeps the last request of ConfirmBackup.
type confirmationRecorder struct {
	*backuptest.Cluster
	lastRequest *kaldenv1.ConfirmBackupRequest
}

func (c *confirmationRecorder) ConfirmBackup(ctx context.Context, request *kaldenv1.ConfirmBackupRequest, _ ...grpc.CallOption) (*kaldenv1.ConfirmBackupResponse, error) {
	c.lastRequest = request
	return c.Cluster.ConfirmBackup(ctx, request)
}

func TestConfirmationNamesTheLastRoundThatAddedAnOutcome(t *testing.T) {
	cluster := &confirmationRecorder{Cluster: backuptest.NewCluster(3)}
	writer := cluster.NewWriter(cluster.WriteBackup(t))
	writer.Service = cluster
	backuptest.RunIdleRounds(t, cluster.Cluster, writer, 20)
	cluster.AddCancellation("key")
	backuptest.RunIdleRounds(t, cluster.Cluster, writer, 1)
	expected := cluster.Timestamp
	backuptest.RunIdleRounds(t, cluster.Cluster, writer, 20)
	require.Equal(t, expected, cluster.lastRequest.ChangeTimestamp)
}
