package backup_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestForgedManifestCannotStartARestoreInTheFuture(t *testing.T) {
	c := newAttestingCluster(t)
	c.startWriter(t)
	futureTimestamp := fmt.Sprint(c.timestamp + uint64(time.Hour))
	for field, change := range map[string]func(backup.Store, jsonObject){
		"release_limit":   func(_ backup.Store, fields jsonObject) { fields["release_limit"] = futureTimestamp },
		"clock.timestamp": func(_ backup.Store, fields jsonObject) { fields["clock"].(jsonObject)["timestamp"] = futureTimestamp },
	} {
		t.Run(field, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			options := c.newRestoreOptions(t, forgeManifest(t, c.store, change))
			options.IsMoved = true
			for _, options.AllowsFork = range []bool{true, false} {
				for _, options.IsParallel = range []bool{false, true} {
					_, err := runRestore(ctx, options)
					require.ErrorContains(t, err, field+"="+futureTimestamp)
				}
			}
		})
	}
}

// confirmationRecorder keeps the last request of ConfirmBackup.
type confirmationRecorder struct {
	*mockCluster
	canAttest   bool
	lastRequest *kaldenv1.ConfirmBackupRequest
}

func (c *confirmationRecorder) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	prepared, err := c.mockCluster.PrepareBackup(ctx, request)
	prepared.CanAttest = c.canAttest
	return prepared, err
}

func (c *confirmationRecorder) ConfirmBackup(ctx context.Context, request *kaldenv1.ConfirmBackupRequest, _ ...grpc.CallOption) (*kaldenv1.ConfirmBackupResponse, error) {
	c.lastRequest = request
	return c.mockCluster.ConfirmBackup(ctx, request)
}

func TestConfirmationNamesTheLastRoundThatAddedAnOutcome(t *testing.T) {
	cluster := &confirmationRecorder{mockCluster: newMockCluster(3), canAttest: true}
	writer := cluster.newWriter(cluster.writeBackup(t))
	writer.Service = cluster
	cluster.runIdleRounds(t, writer, 20)
	cluster.addCancellation("key")
	cluster.runIdleRounds(t, writer, 1)
	expected := cluster.timestamp
	cluster.runIdleRounds(t, writer, 20)
	require.Equal(t, expected, cluster.lastRequest.ChangeTimestamp)
}

// A gateway of an earlier release rejects a request with an unknown field.
func TestConfirmationForAnEarlierReleaseHasNoChangeTimestamp(t *testing.T) {
	cluster := &confirmationRecorder{mockCluster: newMockCluster(3)}
	writer := cluster.newWriter(cluster.writeBackup(t))
	writer.Service = cluster
	cluster.runIdleRounds(t, writer, 2)
	require.Zero(t, cluster.lastRequest.ChangeTimestamp)
}

func TestForgedWallTimeCannotStartARestoreInTheFuture(t *testing.T) {
	c := newAttestingCluster(t)
	c.startWriter(t)
	attestedTime := time.Unix(0, int64(c.timestamp))
	for attestedLead, sampleAge := range map[time.Duration]time.Duration{0: time.Hour, time.Minute: 1000 * 24 * time.Hour} {
		options := c.newRestoreOptions(t, forgeManifest(t, c.store, func(_ backup.Store, fields jsonObject) {
			fields["clock"] = jsonObject{"timestamp": fmt.Sprint(c.timestamp + uint64(55*time.Second)), "wall_time": attestedTime.Add(-sampleAge)}
		}))
		options.AllowsFork, options.GetWallTime = true, func() time.Time { return attestedTime.Add(-attestedLead) }
		_, err := runRestore(t.Context(), options)
		require.ErrorContains(t, err, "clock.wall_time=", "attestedLead=%s", attestedLead)
		options.StartTime = attestedTime.Add(time.Second)
		_, err = runRestore(t.Context(), options)
		require.NoError(t, err, "attestedLead=%s", attestedLead)
	}
}

func TestZeroedTimestampDoesNotReplaceAnAttestation(t *testing.T) {
	c := newAttestingCluster(t)
	c.startWriter(t)
	c.requireRefused(t, forgeManifest(t, c.store, func(_ backup.Store, fields jsonObject) {
		fields["timestamp"] = "0"
		delete(fields, "attestation")
		delete(fields, "release_limit")
		delete(fields, "unsealed")
	}), "timestamp=0")
}

func TestKnownBugForgedClockSampleStartsARestoreAMinuteAhead(t *testing.T) {
	knownbug.ExpectFailure(t, "a forged clock sample starts a restored ledger up to a minute ahead", `An error is expected but got nil`, func(t *testing.T) {
		c := newAttestingCluster(t)
		c.startWriter(t)
		now := time.Unix(0, int64(c.timestamp))
		options := c.newRestoreOptions(t, forgeManifest(t, c.store, func(_ backup.Store, fields jsonObject) {
			fields["clock"] = jsonObject{"timestamp": fmt.Sprint(c.timestamp + uint64(55*time.Second)), "wall_time": now}
		}))
		options.AllowsFork, options.GetWallTime = true, func() time.Time { return now }
		_, err := runRestore(t.Context(), options)
		require.Error(t, err)
	})
}
