package backup_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

func TestWriterAttestsTheBackupOfAnEarlierOneWithoutDelayingReleases(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	for index := range attestation.SegmentRequestCount + backuptest.AttestedPageSize {
		c.AddCancellation(fmt.Sprint(index))
	}
	c.AttachBackup(t, c.Store)
	backuptest.RequireUnattested(t, c, c.Store, "earlier writer")
	writer := c.StartWriter(t)
	c.FailingPageToken = "20000"
	for _, expectedErr := range []error{backuptest.ErrInjected, nil} {
		_, err := writer.RunScanStep(t.Context())
		require.ErrorIs(t, err, expectedErr)
		c.AddCancellation(fmt.Sprint("after ", err))
		backuptest.RunIdleRounds(t, c.Cluster, writer, 1)
	}
	c.RequireAttested(t)

	// A single run replaces a forged manifest.
	c.Store = backuptest.ForgeManifest(t, c.Store, func(_ objectstore.Store, fields backuptest.JSONObject) { delete(fields, "segments") })
	writer = c.NewWriter(c.Store)
	writer.Service, writer.NeverAttaches = c, true
	_, err := writer.RunOnce(t.Context(), 0)
	require.NoError(t, err)
	c.RequireAttested(t)
}

func TestWriterReportsAMissingAttestation(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	writer := c.StartWriter(t)
	c.HasRevokedKey = true
	c.AddCancellation("stored")
	_, err := writer.RunOnce(t.Context(), 0)
	require.ErrorContains(t, err, "--allow-unattested")

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	writer.Logger = slog.New(backuptest.LogHook(func(record slog.Record) {
		if record.Level == slog.LevelError && strings.Contains(record.Message, "--allow-unattested") {
			cancel()
		}
	}))
	require.NoError(t, writer.Run(ctx, time.Millisecond, 1<<30))
	require.ErrorIs(t, ctx.Err(), context.Canceled)

	c.HasRevokedKey = false
	_, err = writer.RunOnce(t.Context(), 0)
	require.NoError(t, err)
	c.RequireAttested(t)
}

func TestIdleAttestedBackupIsNotWrittenInEachRound(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	writer := c.StartWriter(t)
	backuptest.RunIdleRounds(t, c.Cluster, writer, 20)
	require.Less(t, c.RequireAttested(t).Timestamp, c.Timestamp-uint64(time.Second))
}
