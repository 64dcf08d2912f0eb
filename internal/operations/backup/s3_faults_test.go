package backup_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

func TestWriterExitsOnlyOnAPermanentFaultOfS3(t *testing.T) {
	for expectedErr, fault := range map[error]http.HandlerFunc{
		nil: http.NotFound, objectstore.ErrRejected: objectstoretest.NewErrorHandler(http.StatusBadRequest, "ExpiredToken"),
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, bucket := newMockCluster(3), new(objectstoretest.Bucket)
			ctx, cancel := context.WithTimeout(t.Context(), 31*time.Minute)
			defer cancel()
			require.ErrorIs(t, objectstore.RunAsOnlyWriter(bucket.OpenStore(t), func(locked objectstore.Store) error {
				bucket.InjectFault(30*time.Minute, fault)
				return cluster.newWriter(locked).Run(ctx, time.Second, 1<<20)
			}), expectedErr)
			require.Equal(t, expectedErr == nil, cluster.releasedCheckpoint != "")
		})
	}
}

func TestManifestThatWasStoredSlowlyIsNoOldCopy(t *testing.T) {
	t.Parallel()
	cluster, bucket := newMockCluster(3), new(objectstoretest.Bucket)
	synctest.Test(t, func(t *testing.T) {
		store := bucket.OpenStore(t)
		cluster.attachBackup(t, store)
		bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/manifest") {
				time.Sleep(9 * time.Second)
				// The writer stores nothing after this manifest, as if it had been killed.
				bucket.SetProxy(objectstoretest.NewErrorHandler(http.StatusBadRequest, "ExpiredToken"))
			}
			bucket.ServeHTTP(response, request)
		})
		cluster.addTransfers(1)
		require.ErrorIs(t, cluster.runRound(t.Context(), store), objectstore.ErrRejected)
	})
	bucket.SetProxy(bucket.ServeHTTP)
	report, err := runRestore(t.Context(), cluster.newRestoreOptions(t, bucket.OpenStore(t)))
	require.NoError(t, err)
	require.EqualValues(t, 1, report.TransferCount)
}
