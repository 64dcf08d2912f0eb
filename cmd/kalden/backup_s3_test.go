//go:build s3

package main

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// openAdminClient needs the server that .ci/check-backup-s3 starts.
func openAdminClient(t *testing.T) (*minio.Client, objectstore.S3Options) {
	options := objectstore.S3Options{
		Endpoint: os.Getenv("KALDEN_TEST_S3_ENDPOINT"), Region: "us-east-1",
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
	}
	endpoint, err := url.Parse(options.Endpoint)
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1", endpoint.Hostname(), "KALDEN_TEST_S3_ENDPOINT")
	admin, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, ""), Region: options.Region})
	require.NoError(t, err)
	return admin, options
}

// writeOnceBucket is the bucket of deploy/s3-backup-policy.json. It has Object Lock.
const writeOnceBucket = "kalden-backup"

func createBucket(t *testing.T, bucket string) objectstore.S3Options {
	admin, options := openAdminClient(t)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.NoError(t, admin.MakeBucket(context.Background(), bucket, minio.MakeBucketOptions{ObjectLocking: bucket == writeOnceBucket}))
	}, 2*time.Minute, 200*time.Millisecond)
	return options
}

func TestWriteOnceBucketAndLeastPermissionsWithS3(t *testing.T) {
	options := createBucket(t, writeOnceBucket)
	admin, _ := openAdminClient(t)
	require.NoError(t, admin.SetObjectLockConfig(t.Context(), writeOnceBucket, new(minio.Compliance), new(uint(1)), new(minio.Days)))
	policy := strings.ReplaceAll(readTextFile(t, "../../deploy/s3-backup-policy.json"), `"Effect"`, `"Principal": "*", "Effect"`)
	const denial = `{"Principal": "*", "Effect": "Deny", "Action": ["s3:DeleteObject"], "Resource": ["arn:aws:s3:::kalden-backup/*"]},`
	policy = strings.Replace(policy, `"Statement": [`, `"Statement": [`+denial, 1)
	require.NoError(t, admin.SetBucketPolicy(t.Context(), writeOnceBucket, policy))
	t.Setenv("AWS_ACCESS_KEY_ID", "kalden-writer")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "kalden-writer-secret")
	checkBackupAndRestore(t, "s3://"+writeOnceBucket+"/bank", "--s3-endpoint="+options.Endpoint)

	versionCounts := map[string]int{}
	for version := range admin.ListObjectsIter(t.Context(), writeOnceBucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		require.NoError(t, version.Err)
		require.False(t, version.IsDeleteMarker, "the policy let %s be deleted", version.Key)
		versionCounts[version.Key]++
	}
	require.Subset(t, versionCounts, map[string]int{"bank/restored": 1, "bank/probe": 1, "bank/tile/entries/000": 1})
	info, err := admin.StatObject(t.Context(), writeOnceBucket, "bank/checkpoint", minio.StatObjectOptions{})
	require.NoError(t, err)
	require.Equal(t, "text/plain; charset=utf-8", info.ContentType)
	require.Equal(t, "COMPLIANCE", info.Metadata.Get("X-Amz-Object-Lock-Mode"))
}

func TestBackupAndRestoreWithS3(t *testing.T) {
	t.Parallel()
	options := createBucket(t, "ledger")
	store, err := objectstore.Open(t.Context(), "s3://ledger/store-test", options)
	require.NoError(t, err)
	for _, path := range []string{"tile/000.p/1", "tile/000.p/12", "tile/000"} {
		require.NoError(t, store.WriteFile(path, []byte(path)))
	}
	require.NoError(t, store.RemoveAll("tile/000.p/1"))
	_, err = store.ReadFile("tile/000.p/12")
	require.NoError(t, err)
	require.NoError(t, store.RemoveAll("tile/000.p"))
	_, err = store.ReadFile("tile/000.p/12")
	require.ErrorIs(t, err, fs.ErrNotExist)

	// Neither error may look like an absent file, which would pass for an absent restore marker.
	missingBucket, err := objectstore.Open(t.Context(), "s3://missing", options)
	require.NoError(t, err)
	options.SecretAccessKey = "incorrect"
	unauthorized, err := objectstore.Open(t.Context(), "s3://ledger", options)
	require.NoError(t, err)
	for _, failing := range []objectstore.Store{missingBucket, unauthorized} {
		_, err = failing.ReadFile("restored")
		require.Error(t, err)
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}

	checkBackupAndRestore(t, "s3://ledger/backups/bank", "--s3-endpoint="+options.Endpoint)
}

func TestWritersExcludeEachOtherWithS3(t *testing.T) {
	t.Parallel()
	store, err := objectstore.Open(t.Context(), "s3://locks", createBucket(t, "locks"))
	require.NoError(t, err)

	// Of the writers that start together, one gets the lock, and holds it until all others are refused.
	const writerCount = 8
	var writers sync.WaitGroup
	var holderCount, refusedCount atomic.Int64
	for range writerCount {
		writers.Go(func() {
			err := objectstore.RunAsOnlyWriter(store, func(objectstore.Store) error {
				holderCount.Add(1)
				assert.Eventually(t, func() bool { return holderCount.Load()+refusedCount.Load() == writerCount }, time.Minute, 10*time.Millisecond)
				return nil
			})
			if err != nil {
				assert.ErrorIs(t, err, objectstore.ErrLocked)
				refusedCount.Add(1)
			}
		})
	}
	writers.Wait()
	require.EqualValues(t, 1, holderCount.Load())
	released, err := store.ReadFile("lock")
	require.NoError(t, err)
	require.Empty(t, released)

	// A holder writes its lock only to answer a challenge.
	require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
		acquired, err := store.ReadFile("lock")
		require.NoError(t, err)
		time.Sleep(6 * time.Second) // Longer than the validity of one renewal.
		require.NoError(t, locked.WriteFile("tile/000", nil))
		current, err := store.ReadFile("lock")
		require.NoError(t, err)
		require.Equal(t, acquired, current)
		require.ErrorIs(t, objectstore.RunAsOnlyWriter(store, func(objectstore.Store) error { return nil }), objectstore.ErrLocked)
		return locked.WriteFile("tile/000", nil)
	}))

	// The writes through store are those of a successor, while the holder is paused.
	require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
		for _, path := range []string{"checkpoint", "manifest"} {
			for _, newer := range []string{"created", "replaced"} {
				_, _ = locked.ReadFile(path)
				require.NoError(t, store.WriteFile(path, []byte(newer)))
				require.ErrorContains(t, locked.WriteFile(path, []byte("stale")), "has changed since it was read")
				content, err := store.ReadFile(path)
				require.NoError(t, err)
				require.Equal(t, newer, string(content))
			}
		}
		require.NoError(t, store.WriteFile("lock", []byte("successor 1")))
		waitUntil(t, "the holder has noticed its successor", func() bool { return errors.Is(locked.WriteFile("tile/000", nil), objectstore.ErrLocked) })
		require.ErrorIs(t, locked.RemoveAll("checkpoint"), objectstore.ErrLocked)
		return nil
	}))
	kept, err := store.ReadFile("lock")
	require.NoError(t, err)
	require.Equal(t, "successor 1", string(kept))
}

func TestWriterWhoseLockWriteFailsIsRefusedWithS3(t *testing.T) {
	t.Parallel()
	options := createBucket(t, "contended")
	direct, err := objectstore.Open(t.Context(), "s3://contended", options)
	require.NoError(t, err)
	endpoint, err := url.Parse(options.Endpoint)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(response, request)
			return
		}
		assert.NoError(t, direct.WriteFile("lock", []byte("competitor 1")))
		response.WriteHeader(http.StatusConflict)
	}))
	defer proxy.Close()
	options.Endpoint = proxy.URL
	proxied, err := objectstore.Open(t.Context(), "s3://contended", options)
	require.NoError(t, err)
	require.ErrorIs(t, objectstore.RunAsOnlyWriter(proxied, func(objectstore.Store) error { return nil }), objectstore.ErrLocked)
}

func TestStateSnapshotsWithS3(t *testing.T) {
	t.Parallel()
	options, storeCount := createBucket(t, "snapshots"), 0
	checkStateSnapshots(t, "s3://snapshots/bank", "--s3-endpoint="+options.Endpoint)
	backuptest.CheckSnapshotFailures(t, func() objectstore.Store {
		storeCount++
		store, err := objectstore.Open(t.Context(), "s3://snapshots/failure-"+strconv.Itoa(storeCount), options)
		require.NoError(t, err)
		return store
	})
}

func TestRestoreFromSnapshotWithS3(t *testing.T) {
	t.Parallel()
	checkRestoreFromSnapshot(t, "s3://snapshot-restore/bank", "--s3-endpoint="+createBucket(t, "snapshot-restore").Endpoint)
}
