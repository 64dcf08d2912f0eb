package restore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// delayingCluster lets delay pass before it answers the next PrepareBackup.
type delayingCluster struct {
	*backuptest.Cluster
	delay          time.Duration
	isDelayLasting bool
}

func (c *delayingCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	if c.Timestamp += uint64(c.delay); !c.isDelayLasting {
		c.delay = 0
	}
	return c.Cluster.PrepareBackup(ctx, request)
}

func TestDelayOfACallIsNoLeadOfTheLedger(t *testing.T) {
	cluster, store := &delayingCluster{backuptest.NewCluster(3), 25 * time.Second, false}, backuptest.NewStore(t)
	writer := cluster.NewWriter(store)
	writer.Service, writer.GetWallTime = cluster, func() time.Time { return time.Unix(0, int64(cluster.Timestamp)) }
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	backuptest.ForgeManifest(t, store, func(_ objectstore.Store, fields backuptest.JSONObject) {
		wallTime, err := time.Parse(time.RFC3339, fields["clock"].(backuptest.JSONObject)["wall_time"].(string))
		require.NoError(t, err)
		require.WithinDuration(t, writer.GetWallTime(), wallTime, time.Second)
	})
}

func TestUnconfirmedLeadNeedsAStartTime(t *testing.T) {
	for name, test := range map[string]struct{ callDelay, writerClockLag, ledgerLead time.Duration }{
		"lasting delay":                     {callDelay: 25 * time.Second},
		"lasting delay beside a real lead":  {callDelay: 25 * time.Second, ledgerLead: 4 * time.Second},
		"slightly slow clock of the writer": {writerClockLag: 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, store := &delayingCluster{backuptest.NewCluster(3), test.callDelay, true}, backuptest.NewStore(t)
			getTrueTime := func() time.Time { return time.Unix(0, int64(cluster.Timestamp)).Add(-test.ledgerLead) }
			writer, options := cluster.NewWriter(store), cluster.NewRestoreOptions(t, store)
			writer.Service, writer.GetWallTime = cluster, func() time.Time { return getTrueTime().Add(-test.writerClockLag) }
			_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
			require.NoError(t, err)
			options.AllowsFork, options.GetWallTime = true, getTrueTime
			backuptest.RequireRefusal(t.Context(), t, options, "--start-time")
			require.ErrorContains(t, planRestore(t, options), "--start-time")
			options.StartTime = getTrueTime().Add(5 * time.Second)
			report, err := backuptest.RunRestore(t.Context(), options)
			require.NoError(t, err)
			require.EqualValues(t, options.StartTime.UnixNano(), report.StartTimestamp)
		})
	}
}
