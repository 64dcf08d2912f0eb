package backup_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

func TestWriterExitsOnlyOnAPermanentFaultOfS3(t *testing.T) {
	for expectedErr, fault := range map[error]http.HandlerFunc{
		nil: http.NotFound, objectstore.ErrRejected: objectstoretest.NewErrorHandler(http.StatusBadRequest, "ExpiredToken"),
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
			ctx, cancel := context.WithTimeout(t.Context(), 31*time.Minute)
			defer cancel()
			require.ErrorIs(t, objectstore.RunAsOnlyWriter(bucket.OpenStore(t), func(locked objectstore.Store) error {
				bucket.InjectFault(30*time.Minute, fault)
				return cluster.NewWriter(locked).Run(ctx, time.Second, 1<<20)
			}), expectedErr)
			require.Equal(t, expectedErr == nil, cluster.ReleasedCheckpoint != "")
		})
	}
}

func TestRoundsContinueWhileARejectionMayBeTransient(t *testing.T) {
	for denialDuration, expectedErr := range map[time.Duration]error{10 * time.Second: nil, time.Minute: objectstore.ErrRejected} {
		synctest.Test(t, func(t *testing.T) {
			cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
			var firstDenial sync.Once
			var hasLaterBundle atomic.Bool
			bucket.InjectFault(denialDuration, func(response http.ResponseWriter, request *http.Request) {
				switch request.Method + " " + request.URL.Path {
				case "PUT /bucket/checkpoint":
					firstDenial.Do(func() { cluster.AddTransfers(300) })
					objectstoretest.NewErrorHandler(http.StatusForbidden, "AccessDenied")(response, request)
					return
				case "PUT /bucket/tile/entries/000":
					hasLaterBundle.Store(true)
				}
				bucket.ServeHTTP(response, request)
			})
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			store := bucket.OpenStoreWithOptions(t, objectstore.S3Options{ReturnsRejections: true})
			require.ErrorIs(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
				return cluster.NewWriter(locked).Run(ctx, time.Second, 1<<20)
			}), expectedErr)
			require.True(t, hasLaterBundle.Load())
			require.Equal(t, expectedErr == nil, cluster.ReleasedCheckpoint != "")
		})
	}
}

func TestWriterOutlastsARejectionThatFollowsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, bucket, restartTime := backuptest.NewCluster(3), new(objectstoretest.Bucket), time.Now().Add(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		store := bucket.OpenStoreWithOptions(t, objectstore.S3Options{ReturnsRejections: true})
		require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
			bucket.InjectFault(70*time.Second, func(response http.ResponseWriter, request *http.Request) {
				if time.Now().Before(restartTime) {
					response.WriteHeader(http.StatusBadGateway)
				} else {
					objectstoretest.NewErrorHandler(http.StatusForbidden, "InvalidAccessKeyId")(response, request)
				}
			})
			return cluster.NewWriter(locked).Run(ctx, time.Second, 1<<20)
		}))
		require.NotEmpty(t, cluster.ReleasedCheckpoint)
	})
}

func TestOutageBetweenRejectionsIsNoRejection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, bucket, startTime := backuptest.NewCluster(3), new(objectstoretest.Bucket), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		store := bucket.OpenStoreWithOptions(t, objectstore.S3Options{ReturnsRejections: true})
		require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
			bucket.InjectFault(70*time.Second, func(response http.ResponseWriter, request *http.Request) {
				if elapsed := time.Since(startTime); elapsed > 2*time.Second && elapsed < time.Minute {
					response.WriteHeader(http.StatusServiceUnavailable)
				} else {
					objectstoretest.NewErrorHandler(http.StatusForbidden, "InvalidAccessKeyId")(response, request)
				}
			})
			return cluster.NewWriter(locked).Run(ctx, time.Second, 1<<20)
		}))
		require.NotEmpty(t, cluster.ReleasedCheckpoint)
	})
}

func TestManifestThatWasStoredSlowlyIsNoOldCopy(t *testing.T) {
	t.Parallel()
	cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
	synctest.Test(t, func(t *testing.T) {
		store := bucket.OpenStore(t)
		cluster.AttachBackup(t, store)
		bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/manifest") {
				time.Sleep(9 * time.Second)
				// The writer stores nothing after this manifest, as if it had been killed.
				bucket.SetProxy(objectstoretest.NewErrorHandler(http.StatusBadRequest, "ExpiredToken"))
			}
			bucket.ServeHTTP(response, request)
		})
		cluster.AddTransfers(1)
		require.ErrorIs(t, cluster.RunRound(t.Context(), store), objectstore.ErrRejected)
	})
	bucket.SetProxy(bucket.ServeHTTP)
	report, err := backuptest.RunRestore(t.Context(), cluster.NewRestoreOptions(t, bucket.OpenStore(t)))
	require.NoError(t, err)
	require.EqualValues(t, 1, report.TransferCount)
}

func TestWriterExitsOnlyIfS3KeepsRejectingARepair(t *testing.T) {
	t.Parallel()
	const damagedPath = "tile/entries/000"
	for denialDuration, expectedErr := range map[time.Duration]error{10 * time.Second: nil, time.Hour: objectstore.ErrRejected} {
		synctest.Test(t, func(t *testing.T) {
			cluster, bucket := backuptest.NewCluster(300), new(objectstoretest.Bucket)
			store := bucket.OpenStoreWithOptions(t, objectstore.S3Options{ReturnsRejections: true})
			cluster.AttachBackup(t, store)
			require.NoError(t, store.WriteFile(damagedPath, []byte("damaged")))
			cluster.AddTransfers(1)
			bucket.InjectFault(denialDuration, func(response http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, damagedPath) {
					objectstoretest.NewErrorHandler(http.StatusForbidden, "AccessDenied")(response, request)
					return
				}
				bucket.ServeHTTP(response, request)
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.ErrorIs(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
				return cluster.NewWriter(locked).Run(ctx, time.Second, 1<<20)
			}), expectedErr)
			require.Equal(t, expectedErr == nil, cluster.ReleasedCheckpoint == string(cluster.SignCheckpoint()))
		})
	}
}
