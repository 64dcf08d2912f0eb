package backup_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
)

func TestBackupCoversTheReleasedCheckpointAfterAFailureOfAnyWrite(t *testing.T) {
	for successCount, isComplete := int64(0), false; !isComplete; successCount++ {
		cluster := newMockCluster(10)
		cluster.addCancellation("first")
		store := cluster.writeBackup(t)
		cluster.addTransfers(300)
		cluster.addCancellation("second")
		err := cluster.runRound(t.Context(), newFailingStore(store, successCount))
		if isComplete = err == nil; !isComplete {
			require.ErrorIs(t, err, errInjected)
		}
		options := cluster.newVerifyOptions(store)
		options.ReleasedCheckpoint = []byte(cluster.releasedCheckpoint)
		_, err = backup.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err, "successCount=%d", successCount)

		cluster.addCancellation("third")
		require.NoError(t, cluster.runRound(t.Context(), store))
		report, err := backup.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err)
		require.EqualValues(t, 3, report.CancellationCount)
		require.EqualValues(t, 300, report.TransferCount)
	}
}

func TestManifestStaysSmall(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	for index := range 260 {
		cluster.addCancellation(fmt.Sprint("key-", index))
		require.NoError(t, cluster.runRound(t.Context(), store))
	}
	report, err := backup.Verify(t.Context(), cluster.newVerifyOptions(store), t.TempDir())
	require.NoError(t, err)
	require.EqualValues(t, 260, report.CancellationCount)
	manifest, err := store.ReadFile("manifest")
	require.NoError(t, err)
	require.Less(t, len(manifest), 1000)
}

func TestS3LocationNeedsAnEndpointAndCredentials(t *testing.T) {
	for expectedMessage, options := range map[string]backup.S3Options{
		"AWS_ACCESS_KEY_ID":            {Endpoint: "http://127.0.0.1:1"},
		`s3-endpoint=""`:               {AccessKeyID: "id", SecretAccessKey: "secret"},
		`s3-endpoint="127.0.0.1:9000"`: {AccessKeyID: "id", SecretAccessKey: "secret", Endpoint: "127.0.0.1:9000"},
	} {
		_, err := backup.OpenStore(t.Context(), "s3://bucket/prefix", options)
		require.ErrorContains(t, err, expectedMessage)
	}
	for _, location := range []string{"", "s3://", "gs://bucket"} {
		_, err := backup.OpenStore(t.Context(), location, backup.S3Options{})
		require.ErrorContains(t, err, "neither a directory nor")
	}
}

func TestServerWithoutConditionalWritesIsRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			response.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	store, err := backup.OpenStore(t.Context(), "s3://bucket", backup.S3Options{Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	require.ErrorContains(t, backup.RunAsOnlyWriter(store, func(tiles.Store) error { return nil }), "the server ignores If-Match")
}

// A writer is paused after it has read the manifest, and another stores a later checkpoint of the same tree.
func TestCheckpointIsNotReplacedByAnOlderOne(t *testing.T) {
	cluster := newMockCluster(3)
	store := cluster.writeBackup(t)
	older := cluster.signCheckpoint()
	cluster.addCancellation("later")
	require.NoError(t, cluster.runRound(t.Context(), store))
	_, err := tiles.Export(t.Context(), store, tiles.ExportOptions{
		RootKey: evidence.GetPublicKey(cluster.rootKey), SignedCheckpoint: older,
		FetchLeaves: func(context.Context, uint64, int) ([][]byte, error) { return cluster.leaves, nil },
	})
	require.ErrorContains(t, err, "but the new one only")
}
