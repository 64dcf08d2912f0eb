package backup_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
)

// openMemoryS3Store returns a store on a loopback server that has conditional writes, and denies removals.
func openMemoryS3Store(t *testing.T) backup.Store {
	var mutex sync.Mutex
	objects, writeTimes := map[string][]byte{}, map[string]time.Time{}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		content, isPresent := objects[request.URL.Path]
		etag, expectedETag := fmt.Sprintf(`"%x"`, sha256.Sum256(content)), request.Header.Get("If-Match")
		response.Header().Set("Last-Modified", writeTimes[request.URL.Path].UTC().Format(http.TimeFormat))
		response.Header().Set("ETag", etag)
		isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
		if !isRead {
			writeTimes[request.URL.Path] = time.Now()
		}
		switch {
		case request.URL.Query().Has("prefix"):
			response.WriteHeader(http.StatusForbidden)
		case isRead && !isPresent:
			response.WriteHeader(http.StatusNotFound)
		case isRead:
			response.Header().Set("Content-Length", fmt.Sprint(len(content)))
			_, _ = response.Write(content)
		case isPresent && request.Header.Get("If-None-Match") != "" || expectedETag != "" && expectedETag != etag:
			response.WriteHeader(http.StatusPreconditionFailed)
		case strings.HasPrefix(request.Header.Get("X-Amz-Content-Sha256"), "STREAMING"):
			objects[request.URL.Path], _ = io.ReadAll(httputil.NewChunkedReader(request.Body))
		default:
			objects[request.URL.Path], _ = io.ReadAll(request.Body)
		}
	}))
	t.Cleanup(server.Close)
	store, err := backup.OpenStore(t.Context(), "s3://bucket", backup.S3Options{Endpoint: server.URL, AccessKeyID: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	return store
}

func (c *mockCluster) DetachBackup(context.Context, *kaldenv1.DetachBackupRequest, ...grpc.CallOption) (*kaldenv1.DetachBackupResponse, error) {
	c.attachedID, c.epoch = 0, c.epoch+1
	return &kaldenv1.DetachBackupResponse{}, nil
}

func TestFormerS3WriterCannotUndoADetach(t *testing.T) {
	cluster, store := newMockCluster(3), openMemoryS3Store(t)
	require.NoError(t, backup.RunAsOnlyWriter(store, func(locked backup.Store) error {
		writer := cluster.newWriter(locked)
		runRound := func() error {
			_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
			return err
		}
		// The write of the first attached manifest is delayed across a detach.
		require.NoError(t, runRound())
		_, err := locked.ReadFile("manifest")
		require.NoError(t, err)
		require.NoError(t, backup.Detach(t.Context(), store, cluster))
		require.ErrorContains(t, locked.WriteFile("manifest", []byte("attached")), "has changed since it was read")

		// The writer is paused, without a change of its clock, while a detach takes its lock.
		require.NoError(t, runRound())
		require.NoError(t, runRound())
		require.NotZero(t, cluster.attachedID)
		require.NoError(t, store.WriteFile("lock", nil))
		require.NoError(t, backup.Detach(t.Context(), store, cluster))
		for range 2 {
			require.ErrorIs(t, runRound(), backup.ErrLocked)
		}
		require.Zero(t, cluster.attachedID)
		return nil
	}))
}
