package backup_test

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

// preparedHookCluster passes each response of PrepareBackup to changeResponse.
type preparedHookCluster struct {
	*backuptest.Cluster
	changeResponse func(*kaldenv1.PrepareBackupResponse)
}

func (c preparedHookCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	prepared, err := c.Cluster.PrepareBackup(ctx, request)
	c.changeResponse(prepared)
	return prepared, err
}

func TestWriterReportsThatAnotherBackupIsAttached(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	attached := cluster.WriteBackup(t)
	for _, test := range []struct {
		store         objectstore.Store
		neverAttaches bool
		expectedCount int
	}{{backuptest.NewStore(t), false, 1}, {backuptest.NewStore(t), true, 0}, {attached, false, 0}} {
		ctx, cancel := context.WithCancel(t.Context())
		var log strings.Builder
		writer, roundCount, attachedID := cluster.NewWriter(test.store), 0, cluster.AttachedID
		writer.Logger, writer.NeverAttaches = slog.New(slog.NewTextHandler(&log, nil)), test.neverAttaches
		writer.Service = preparedHookCluster{cluster, func(prepared *kaldenv1.PrepareBackupResponse) {
			cluster.AttachedID, prepared.AttachedBackupId = attachedID, attachedID
			if roundCount++; roundCount == 4 {
				cancel()
			}
		}}
		require.NoError(t, writer.Run(ctx, time.Millisecond, 1<<20))
		require.Equal(t, test.expectedCount, strings.Count(log.String(), `level=WARN msg="another backup is attached`), log.String())
	}
}

func TestWriterLeavesTheBackupOfTheFirstReleaseUnchanged(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	backuptest.ConvertToFormat1(t, store)
	cluster.AddTransfers(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	writer := cluster.NewWriter(backuptest.HookedStore{Store: store, BeforeWrite: func(path string) error {
		t.Errorf("the writer has changed path=%s", path)
		cancel()
		return backuptest.ErrInjected
	}})
	writer.Service = preparedHookCluster{cluster, func(prepared *kaldenv1.PrepareBackupResponse) {
		*prepared = kaldenv1.PrepareBackupResponse{Checkpoint: prepared.Checkpoint, AttachedBackupId: prepared.AttachedBackupId}
	}}
	require.ErrorContains(t, writer.Run(ctx, time.Millisecond, 1<<20), "the first release")
}

func TestWriterStartsAgainAfterItsS3LockWasDeleted(t *testing.T) {
	cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
	// The deleted lock is served by a second, empty bucket.
	var lockBucket atomic.Pointer[objectstoretest.Bucket]
	lockBucket.Store(bucket)
	bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/lock") {
			lockBucket.Load().ServeHTTP(response, request)
		} else {
			bucket.ServeHTTP(response, request)
		}
	})
	startCount := 0
	require.NoError(t, objectstore.RunAsOnlyWriter(bucket.OpenStore(t), func(store objectstore.Store) error {
		startCount++
		cluster.AttachBackup(t, store)
		if startCount == 1 {
			lockBucket.Store(new(objectstoretest.Bucket))
		}
		cluster.AddTransfers(1)
		_, err := cluster.NewWriter(store).RunRound(t.Context(), backup.RoundOptions{})
		return err
	}))
	require.Equal(t, 2, startCount)
	require.Equal(t, string(cluster.SignCheckpoint()), cluster.ReleasedCheckpoint)
}
