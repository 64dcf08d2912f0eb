package backup_test

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

func TestRunningWriterReplacesAnUnreadableManifestOrCheckpoint(t *testing.T) {
	for _, path := range []string{"/bucket/manifest", "/bucket/checkpoint"} {
		synctest.Test(t, func(t *testing.T) {
			cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
			var isUnreadable atomic.Bool
			bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
				if request.URL.Path == path && request.Method == http.MethodGet && isUnreadable.Load() {
					objectstoretest.NewErrorHandler(http.StatusInternalServerError, "InternalError")(response, request)
					return
				}
				if bucket.ServeHTTP(response, request); request.URL.Path == path && response.Header().Get("ETag") != "" {
					isUnreadable.Store(false)
				}
			})
			require.NoError(t, objectstore.RunAsOnlyWriter(bucket.OpenStore(t), func(store objectstore.Store) (err error) {
				writer, startTime := cluster.NewWriter(store), time.Now()
				for round := 0; round < 3 && err == nil; round++ {
					isUnreadable.Store(round == 2)
					cluster.AddTransfers(1)
					_, err = writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
				}
				require.Less(t, time.Since(startTime), time.Minute, path)
				return err
			}))
			require.Equal(t, string(cluster.SignCheckpoint()), cluster.ReleasedCheckpoint, path)
			require.False(t, isUnreadable.Load(), path)
		})
	}
}

// startWriterBesideUnreadableObject returns nil if a new writer completes a round while S3 fails each request for path with one of methods.
func startWriterBesideUnreadableObject(t *testing.T, path string, methods ...string) (startErr error) {
	synctest.Test(t, func(t *testing.T) {
		cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
		var isUnreadable atomic.Bool
		bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == path && slices.Contains(methods, request.Method) && isUnreadable.Load() {
				objectstoretest.NewErrorHandler(http.StatusInternalServerError, "InternalError")(response, request)
				return
			}
			if bucket.ServeHTTP(response, request); request.URL.Path == path && request.Method == http.MethodPut && response.Header().Get("ETag") != "" {
				isUnreadable.Store(false)
			}
		})
		// runWriter starts a writer, and returns nil as soon as one of three rounds succeeds.
		runWriter := func() error {
			return objectstore.RunAsOnlyWriter(bucket.OpenStore(t), func(store objectstore.Store) error {
				writer := cluster.NewWriter(store)
				var roundErrors error
				for range 3 {
					cluster.AddTransfers(1)
					_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
					if err == nil {
						return nil
					}
					roundErrors = errors.Join(roundErrors, err)
				}
				return roundErrors
			})
		}
		require.NoError(t, runWriter(), "the first writer must create path=%s", path)
		require.NoError(t, runWriter(), "a new writer must continue while path=%s is readable", path)
		isUnreadable.Store(true)
		startErr = runWriter()
	})
	return startErr
}

func TestNewWriterReplacesAnUnreadableCheckpoint(t *testing.T) {
	require.NoError(t, startWriterBesideUnreadableObject(t, "/bucket/checkpoint", http.MethodGet))
}

// Only the manifest has the backup's ID and attachment, and its reads may succeed again.
func TestNewWriterKeepsAnUnreadableManifest(t *testing.T) {
	err := startWriterBesideUnreadableObject(t, "/bucket/manifest", http.MethodGet)
	require.ErrorContains(t, err, "InternalError")
	require.ErrorContains(t, err, "if it cannot be recovered, delete it")
}

// Without its version, a write could undo that of a successor.
func TestNewWriterKeepsACheckpointWithoutMetadata(t *testing.T) {
	require.ErrorContains(t, startWriterBesideUnreadableObject(t, "/bucket/checkpoint", http.MethodGet, http.MethodHead), "delete this object")
}
