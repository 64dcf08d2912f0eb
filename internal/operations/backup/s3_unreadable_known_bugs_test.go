//go:build knownbugs

package backup_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugWriterCannotStartBesideAnUnreadableS3Object(t *testing.T) {
	knownbug.ExpectFailure(t, "a writer that starts beside an unreadable manifest or checkpoint on S3 fails all its rounds", `InternalError.* all rounds of the new writer have failed`, func(t *testing.T) {
		for _, path := range []string{"/bucket/manifest", "/bucket/checkpoint"} {
			var startErr error // A failure inside synctest.Test would end the loop.
			synctest.Test(t, func(t *testing.T) {
				cluster, bucket := backuptest.NewCluster(3), new(objectstoretest.Bucket)
				var isUnreadable atomic.Bool
				bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
					if request.URL.Path == path && request.Method == http.MethodGet && isUnreadable.Load() {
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
			assert.NoError(t, startErr, "all rounds of the new writer have failed: path=%s", path)
		}
	})
}
