package backup_test

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

// delayedCluster calls scanRefusals before each scan, and readLeaves before each read of records. Either may be nil.
type delayedCluster struct {
	*backuptest.Cluster
	scanRefusals, readLeaves func(ctx context.Context) error
}

func (c delayedCluster) ScanUncommittedRequests(
	ctx context.Context, scan *kaldenv1.ScanUncommittedRequestsRequest, _ ...grpc.CallOption,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	if c.scanRefusals != nil {
		if err := c.scanRefusals(ctx); err != nil {
			return nil, err
		}
	}
	return c.Cluster.ScanUncommittedRequests(ctx, scan)
}

func (c delayedCluster) ReadBackupLeaves(ctx context.Context, request *kaldenv1.ReadBackupLeavesRequest, _ ...grpc.CallOption) (*kaldenv1.ReadBackupLeavesResponse, error) {
	if c.readLeaves != nil {
		if err := c.readLeaves(ctx); err != nil {
			return nil, err
		}
	}
	return c.Cluster.ReadBackupLeaves(ctx, request)
}

func requireFile(t *testing.T, store objectstore.Store, path string, isExpected bool) {
	t.Helper()
	_, err := store.ReadFile(path)
	require.Equal(t, isExpected, err == nil, "path=%s error=%v", path, err)
}

func TestNewBackupStoresRecordsAndReportsWhileItScansForRefusals(t *testing.T) {
	for _, scanErr := range []error{nil, status.Error(codes.Internal, "the scan has failed")} {
		synctest.Test(t, func(t *testing.T) {
			cluster, store := backuptest.NewCluster(3), new(objectstoretest.Bucket).OpenStore(t)
			cluster.AddTransfers(1000)
			var reportCount atomic.Int64
			writer := cluster.NewWriter(store)
			writer.Logger = slog.New(backuptest.LogHook(func(record slog.Record) {
				if record.Message == "backup is catching up" {
					reportCount.Add(1)
				}
			}))
			writer.Service = delayedCluster{Cluster: cluster, scanRefusals: func(context.Context) error {
				time.Sleep(11 * time.Second)
				requireFile(t, store, "tile/entries/002", true)
				requireFile(t, store, tiles.CheckpointPath, false)
				return scanErr
			}}
			_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
			require.ErrorIs(t, err, scanErr)
			require.EqualValues(t, 2, reportCount.Load())
			requireFile(t, store, tiles.CheckpointPath, scanErr == nil)
			requireFile(t, store, objectstore.ManifestPath, scanErr == nil)
		})
	}
}

func TestFailedExportEndsTheScanForRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, readErr := backuptest.NewCluster(3), status.Error(codes.Internal, "the read has failed")
		writer := cluster.NewWriter(new(objectstoretest.Bucket).OpenStore(t))
		writer.Service = delayedCluster{cluster, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}, func(context.Context) error { return readErr }}
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.ErrorIs(t, err, readErr)
	})
}

func TestLongRoundOutlastsAnOutageAndAttachesOnlyOnceItHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, startTime := backuptest.NewCluster(3), time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var messages []string
		writer := cluster.NewWriter(new(objectstoretest.Bucket).OpenStore(t))
		writer.Logger = slog.New(backuptest.LogHook(func(record slog.Record) {
			if record.Message != "backup is catching up" {
				messages = append(messages, time.Since(startTime).Truncate(10*time.Second).String()+" "+record.Message)
				cancel()
			}
		}))
		// The first round takes 80 s, with an outage from 60 s on. The next ones take 20 s and 1 s.
		durations := []time.Duration{time.Minute, 0, 20 * time.Second, time.Second, 0}
		writer.Service = delayedCluster{Cluster: cluster, scanRefusals: func(context.Context) error {
			if cluster.IssueTimestamp(); len(durations) != 3 || time.Since(startTime) >= 80*time.Second {
				time.Sleep(durations[0])
				durations = durations[1:]
			}
			if time.Since(startTime) < 80*time.Second {
				return status.Error(codes.Unavailable, "outage")
			}
			return nil
		}}
		require.NoError(t, writer.Run(ctx, time.Second, 1<<20))
		require.Equal(t, []string{"1m40s backup is current"}, messages)
	})
}

func TestRoundAndRestartTakeFewRequestsInSequence(t *testing.T) {
	const latency = 30 * time.Millisecond
	cluster := backuptest.NewCluster(3)
	cluster.AddTransfers(70_000)
	synctest.Test(t, func(t *testing.T) {
		bucket := new(objectstoretest.Bucket)
		cluster.AttachBackup(t, bucket.OpenStore(t))
		bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
			time.Sleep(latency)
			bucket.ServeHTTP(response, request)
		})
		require.NoError(t, objectstore.RunAsOnlyWriter(bucket.OpenStore(t), func(locked objectstore.Store) error {
			writer := cluster.NewWriter(locked)
			writer.ExportWorkerCount, writer.FetchBundleCount = 128, 8
			measureRound := func(transferCount int) (requestCount int) {
				cluster.AddTransfers(transferCount)
				startTime := time.Now()
				_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
				require.NoError(t, err)
				return int(time.Since(startTime) / latency)
			}
			restartCount, smallCount, largeCount := measureRound(1), measureRound(1), measureRound(10_000)
			t.Logf("restart=%d small=%d large=%d", restartCount, smallCount, largeCount)
			require.LessOrEqual(t, restartCount, 45)
			require.LessOrEqual(t, smallCount, 10)
			require.LessOrEqual(t, largeCount, 10)
			return nil
		}))
	})
}

// slowlyRemovingStore takes 8 s for each removal.
type slowlyRemovingStore struct {
	objectstore.Store
	removalCount *atomic.Int64
}

func (s slowlyRemovingStore) RemoveAll(string) error {
	time.Sleep(8 * time.Second)
	s.removalCount.Add(1)
	return nil
}

func TestRemovalsDelayNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
		store := bucket.OpenStore(t)
		cluster.AttachBackup(t, store)
		cluster.AddTransfers(300)
		var removalCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		writer, startTime := cluster.NewWriter(slowlyRemovingStore{store, &removalCount}), time.Now()
		writer.Logger = slog.New(backuptest.LogHook(func(record slog.Record) {
			require.Equal(t, "backup is current", record.Message)
			require.Less(t, time.Since(startTime), time.Second)
			cancel()
		}))
		require.NoError(t, writer.Run(ctx, time.Second, 1<<20))
		require.EqualValues(t, 2, removalCount.Load())
	})
}
