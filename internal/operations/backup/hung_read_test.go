package backup_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

// The store is S3 because synctest cannot advance its clock beside a blocked system call. Only the scan reads a full bundle.
func TestScanReplacesAFileWhoseReadsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, bucket, path := backuptest.NewCluster(300), new(objectstoretest.Bucket), "/bucket/"+tiles.GetBundle(0, 300).GetPath()
		var isHung atomic.Bool
		bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == path && request.Method == http.MethodGet && isHung.Load() {
				<-request.Context().Done()
				return
			}
			if bucket.ServeHTTP(response, request); request.URL.Path == path && request.Method == http.MethodPut && response.Header().Get("ETag") != "" {
				isHung.Store(false)
			}
		})
		checkRepair := func(store objectstore.Store) error {
			writer := cluster.NewWriter(store)
			requireRepair(t, cluster, writer, "no loss")
			isHung.Store(true)
			requireRepair(t, cluster, writer, path)
			require.False(t, isHung.Load(), "the scan has not replaced path=%s", path)
			return nil
		}
		store := bucket.OpenStore(t)
		cluster.AttachBackup(t, store)
		// Only a locked store repeats a read itself.
		require.NoError(t, checkRepair(store))
		require.NoError(t, objectstore.RunAsOnlyWriter(store, checkRepair))
	})
}
