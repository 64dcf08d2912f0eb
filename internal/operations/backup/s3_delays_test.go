package backup_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

func isWriteOf(request *http.Request, path string) bool {
	return request.Method == http.MethodPut && request.URL.Path == "/bucket/"+path
}

// writeBackupWithRetriedProbe returns a backup in whose last round the writes of the clock probe failed for a minute.
// If isMirrored, its manifest is written again 10 s later.
func writeBackupWithRetriedProbe(t *testing.T, cluster *backuptest.Cluster, isMirrored bool) objectstore.Store {
	bucket := new(objectstoretest.Bucket)
	synctest.Test(t, func(t *testing.T) {
		store, faultEndTime := bucket.OpenStore(t), time.Now().Add(time.Minute)
		cluster.AttachBackup(t, store)
		bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
			if isWriteOf(request, objectstore.LockProbePath) && time.Now().Before(faultEndTime) {
				response.WriteHeader(http.StatusBadGateway)
			} else {
				bucket.ServeHTTP(response, request)
			}
		})
		_, err := cluster.NewWriter(store).RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		if isMirrored {
			manifest, err := store.ReadFile(objectstore.ManifestPath)
			require.NoError(t, err)
			time.Sleep(10 * time.Second)
			require.NoError(t, store.WriteFile(objectstore.ManifestPath, manifest))
		}
	})
	return bucket.OpenStore(t)
}

func TestRetriedClockProbeHidesNoOldCopy(t *testing.T) {
	t.Parallel()
	cluster := backuptest.NewCluster(3)
	backuptest.RequireRefusal(t.Context(), t, cluster.NewRestoreOptions(t, writeBackupWithRetriedProbe(t, cluster, true)), "but its writer dated it")
	cluster = backuptest.NewCluster(3)
	_, err := backuptest.RunRestore(t.Context(), cluster.NewRestoreOptions(t, writeBackupWithRetriedProbe(t, cluster, false)))
	require.NoError(t, err)
}

func TestWriterProgressesOnlyIfReadsAreFasterThanATakeoverOfItsLock(t *testing.T) {
	for readDelay, expectsRelease := range map[time.Duration]bool{5500 * time.Millisecond: true, 9 * time.Second: true, 11 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
			defer cancel()
			require.NoError(t, objectstore.RunAsOnlyWriter(bucket.OpenStore(t), func(locked objectstore.Store) error {
				bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
					if request.Method == http.MethodGet {
						time.Sleep(readDelay)
					}
					bucket.ServeHTTP(response, request)
				})
				return cluster.NewWriter(locked).Run(ctx, time.Second, 1<<20)
			}))
			require.Equal(t, expectsRelease, cluster.ReleasedCheckpoint != "", "readDelay=%s", readDelay)
		})
	}
}

// contextTB replaces the context of a test.
type contextTB struct {
	testing.TB
	ctx context.Context
}

func (c contextTB) Context() context.Context { return c.ctx }

// restoreAfterInterruptedWrite restores a backup whose last manifest was stored 9 s after the writer's context was cancelled.
// If isKilled, no request after that cancellation reaches the bucket.
func restoreAfterInterruptedWrite(t *testing.T, isKilled bool) error {
	const writeDelay = 9 * time.Second
	cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
	synctest.Test(t, func(t *testing.T) {
		cluster.AttachBackup(t, bucket.OpenStore(t))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
			switch {
			case isKilled && ctx.Err() != nil:
				response.WriteHeader(http.StatusBadGateway)
			case isWriteOf(request, objectstore.ManifestPath):
				cancel()
				time.AfterFunc(writeDelay, func() { bucket.ServeHTTP(httptest.NewRecorder(), request) })
				wait.Sleep(request.Context(), writeDelay)
				response.Header().Set("ETag", `"1"`)
			default:
				bucket.ServeHTTP(response, request)
			}
		})
		require.NoError(t, objectstore.RunAsOnlyWriter(bucket.OpenStore(contextTB{t, ctx}), func(locked objectstore.Store) error {
			return cluster.NewWriter(locked).Run(ctx, time.Second, 1<<20)
		}))
		time.Sleep(2 * writeDelay)
		// The takeover of a killed writer's lock takes no real time here.
		bucket.SetProxy(bucket.ServeHTTP)
		require.NoError(t, bucket.OpenStore(t).CheckUnlocked())
	})
	_, err := backuptest.RunRestore(t.Context(), cluster.NewRestoreOptions(t, bucket.OpenStore(t)))
	return err
}

func TestLateManifestOfAStoppedWriterIsNoOldCopy(t *testing.T) {
	t.Parallel()
	require.NoError(t, restoreAfterInterruptedWrite(t, false))
}
