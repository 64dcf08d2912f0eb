package backup_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestForgedManifestCannotStartARestoreInTheFuture(t *testing.T) {
	c := newAttestingCluster(t)
	c.startWriter(t)
	futureTimestamp := fmt.Sprint(c.timestamp + uint64(time.Hour))
	for field, change := range map[string]func(objectstore.Store, jsonObject){
		"release_limit": func(_ objectstore.Store, fields jsonObject) { fields["release_limit"] = futureTimestamp },
		"clock.timestamp": func(_ objectstore.Store, fields jsonObject) {
			fields["clock"].(jsonObject)["timestamp"] = futureTimestamp
		},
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
	lastRequest *kaldenv1.ConfirmBackupRequest
}

func (c *confirmationRecorder) ConfirmBackup(ctx context.Context, request *kaldenv1.ConfirmBackupRequest, _ ...grpc.CallOption) (*kaldenv1.ConfirmBackupResponse, error) {
	c.lastRequest = request
	return c.mockCluster.ConfirmBackup(ctx, request)
}

func TestConfirmationNamesTheLastRoundThatAddedAnOutcome(t *testing.T) {
	cluster := &confirmationRecorder{mockCluster: newMockCluster(3)}
	writer := cluster.newWriter(cluster.writeBackup(t))
	writer.Service = cluster
	cluster.runIdleRounds(t, writer, 20)
	cluster.addCancellation("key")
	cluster.runIdleRounds(t, writer, 1)
	expected := cluster.timestamp
	cluster.runIdleRounds(t, writer, 20)
	require.Equal(t, expected, cluster.lastRequest.ChangeTimestamp)
}

func TestForgedWallTimeCannotStartARestoreInTheFuture(t *testing.T) {
	c := newAttestingCluster(t)
	c.startWriter(t)
	attestedTime := time.Unix(0, int64(c.timestamp))
	for attestedLead, sampleAge := range map[time.Duration]time.Duration{0: time.Hour, time.Minute: 1000 * 24 * time.Hour} {
		options := c.newRestoreOptions(t, forgeManifest(t, c.store, func(_ objectstore.Store, fields jsonObject) {
			fields["clock"] = jsonObject{"timestamp": fmt.Sprint(c.timestamp + uint64(4*time.Second)), "wall_time": attestedTime.Add(-sampleAge)}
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
	c.requireRefused(t, forgeManifest(t, c.store, func(_ objectstore.Store, fields jsonObject) {
		fields["timestamp"] = "0"
		delete(fields, "attestation")
		delete(fields, "release_limit")
		delete(fields, "unsealed")
	}), "timestamp=0")
}

// restoreWithForgedSample restores a ledger that is ledgerLead ahead, after the two offsets have been added to its clock sample.
func restoreWithForgedSample(t *testing.T, ledgerLead, timestampOffset, wallTimeOffset time.Duration) error {
	c := newAttestingCluster(t)
	c.startWriter(t)
	now := time.Unix(0, int64(c.timestamp)).Add(-ledgerLead)
	options := c.newRestoreOptions(t, forgeManifest(t, c.store, func(_ objectstore.Store, fields jsonObject) {
		fields["clock"] = jsonObject{"timestamp": fmt.Sprint(c.timestamp + uint64(timestampOffset)), "wall_time": now.Add(wallTimeOffset)}
	}))
	options.AllowsFork, options.GetWallTime = true, func() time.Time { return now }
	_, err := runRestore(t.Context(), options)
	return err
}

func TestForgedClockSampleCannotStartARestoreAMinuteAhead(t *testing.T) {
	for _, ledgerLead := range []time.Duration{0, time.Minute} {
		require.ErrorContains(t, restoreWithForgedSample(t, ledgerLead, 55*time.Second, 0), "clock.timestamp=")
	}
}

func TestKnownBugForgedWallTimeAddsToTheLeadOfALedger(t *testing.T) {
	knownbug.ExpectFailure(t, "a forged clock sample adds up to a day to the lead of a ledger that really is ahead", `An error is expected but got nil`, func(t *testing.T) {
		require.Error(t, restoreWithForgedSample(t, time.Minute, 0, -time.Hour))
	})
}
