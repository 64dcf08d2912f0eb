package restore_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// startEarlierRelease returns a cluster with an attached backup, whose attestation covers only the outcomes.
func startEarlierRelease(t *testing.T) *backuptest.AttestingCluster {
	c := backuptest.NewAttestingCluster(t)
	c.LacksManifestAttestation = true
	c.StartWriter(t)
	return c
}

func TestForgedManifestCannotStartARestoreInTheFuture(t *testing.T) {
	c := startEarlierRelease(t)
	futureTimestamp := fmt.Sprint(c.Timestamp + uint64(time.Hour))
	for field, change := range map[string]func(objectstore.Store, backuptest.JSONObject){
		"release_limit": func(_ objectstore.Store, fields backuptest.JSONObject) { fields["release_limit"] = futureTimestamp },
		"clock.timestamp": func(_ objectstore.Store, fields backuptest.JSONObject) {
			fields["clock"].(backuptest.JSONObject)["timestamp"] = futureTimestamp
		},
	} {
		t.Run(field, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			options := c.NewRestoreOptions(t, backuptest.ForgeManifest(t, c.Store, change))
			options.IsMoved = true
			for _, options.AllowsFork = range []bool{true, false} {
				for _, options.IsParallel = range []bool{false, true} {
					_, err := backuptest.RunRestore(ctx, options)
					require.ErrorContains(t, err, field+"="+futureTimestamp)
				}
			}
		})
	}
}

func TestForgedWallTimeCannotStartARestoreInTheFuture(t *testing.T) {
	c := startEarlierRelease(t)
	attestedTime := time.Unix(0, int64(c.Timestamp))
	for attestedLead, sampleAge := range map[time.Duration]time.Duration{0: time.Hour, time.Minute: 1000 * 24 * time.Hour} {
		options := c.NewRestoreOptions(t, backuptest.ForgeManifest(t, c.Store, func(_ objectstore.Store, fields backuptest.JSONObject) {
			fields["clock"] = backuptest.JSONObject{"timestamp": fmt.Sprint(c.Timestamp + uint64(4*time.Second)), "wall_time": attestedTime.Add(-sampleAge)}
		}))
		options.AllowsFork, options.GetWallTime = true, func() time.Time { return attestedTime.Add(-attestedLead) }
		_, err := backuptest.RunRestore(t.Context(), options)
		require.ErrorContains(t, err, "clock.wall_time=", "attestedLead=%s", attestedLead)
		options.StartTime = attestedTime.Add(time.Second)
		_, err = backuptest.RunRestore(t.Context(), options)
		require.NoError(t, err, "attestedLead=%s", attestedLead)
	}
}

func TestZeroedTimestampDoesNotReplaceAnAttestation(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.StartWriter(t)
	backuptest.RequireUnattested(t, c, backuptest.ForgeManifest(t, c.Store, func(_ objectstore.Store, fields backuptest.JSONObject) {
		fields["timestamp"] = "0"
		delete(fields, "attestation")
		delete(fields, "release_limit")
		delete(fields, "unsealed")
	}), "timestamp=0")
}

// restoreWithForgedSample restores a ledger that is ledgerLead ahead, after the two offsets have been added to its clock sample.
func restoreWithForgedSample(t *testing.T, ledgerLead, timestampOffset, wallTimeOffset time.Duration) error {
	c := startEarlierRelease(t)
	now := time.Unix(0, int64(c.Timestamp)).Add(-ledgerLead)
	options := c.NewRestoreOptions(t, backuptest.ForgeManifest(t, c.Store, func(_ objectstore.Store, fields backuptest.JSONObject) {
		fields["clock"] = backuptest.JSONObject{"timestamp": fmt.Sprint(c.Timestamp + uint64(timestampOffset)), "wall_time": now.Add(wallTimeOffset)}
	}))
	options.AllowsFork, options.GetWallTime = true, func() time.Time { return now }
	_, err := backuptest.RunRestore(t.Context(), options)
	return err
}

func TestForgedClockSampleCannotStartARestoreAMinuteAhead(t *testing.T) {
	for _, ledgerLead := range []time.Duration{0, time.Minute} {
		require.ErrorContains(t, restoreWithForgedSample(t, ledgerLead, 55*time.Second, 0), "clock.timestamp=")
	}
}

func TestForgedWallTimeDoesNotAddToTheLeadOfALedger(t *testing.T) {
	require.ErrorContains(t, restoreWithForgedSample(t, time.Minute, 0, -time.Hour), "clock.wall_time=")
}

func TestWriterCannotAddAnHourToTheLeadOfALedger(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour} {
		c := backuptest.NewAttestingCluster(t)
		now, writer := time.Unix(0, int64(c.Timestamp)).Add(-time.Minute), c.NewWriter(c.Store)
		writer.Service, writer.GetWallTime = c, func() time.Time { return now.Add(clockOffset) }
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		options := c.NewRestoreOptions(t, c.Store)
		options.AllowsFork, options.GetWallTime = true, func() time.Time { return now }
		if clockOffset != 0 {
			backuptest.RequireRefusal(t.Context(), t, options, "--start-time")
			continue
		}
		report, err := backuptest.RunRestore(t.Context(), options)
		require.NoError(t, err)
		require.WithinDuration(t, now.Add(time.Minute), time.Unix(0, int64(report.StartTimestamp)), 5*time.Second)
	}
}
