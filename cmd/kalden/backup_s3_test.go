//go:build s3

package main

import (
	"context"
	"io/fs"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/backup"
)

// TestBackupAndRestoreWithS3 needs the server that .ci/check-backup-s3 starts.
func TestBackupAndRestoreWithS3(t *testing.T) {
	options := backup.S3Options{
		Endpoint: os.Getenv("KALDEN_TEST_S3_ENDPOINT"), Region: "us-east-1",
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
	}
	endpoint, err := url.Parse(options.Endpoint)
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1", endpoint.Hostname(), "KALDEN_TEST_S3_ENDPOINT")
	admin, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, ""), Region: options.Region})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.NoError(t, admin.MakeBucket(context.Background(), "ledger", minio.MakeBucketOptions{}))
	}, 2*time.Minute, 200*time.Millisecond)

	store, err := backup.OpenStore(t.Context(), "s3://ledger/store-test", options)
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
	missingBucket, err := backup.OpenStore(t.Context(), "s3://missing", options)
	require.NoError(t, err)
	options.SecretAccessKey = "incorrect"
	unauthorized, err := backup.OpenStore(t.Context(), "s3://ledger", options)
	require.NoError(t, err)
	for _, failing := range []tiles.Store{missingBucket, unauthorized} {
		_, err = failing.ReadFile("restored")
		require.Error(t, err)
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}

	checkBackupAndRestore(t, "s3://ledger/backups/bank", "--s3-endpoint="+options.Endpoint)
}
