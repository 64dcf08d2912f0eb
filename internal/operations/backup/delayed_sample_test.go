package backup_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// delayingCluster lets delay pass before it answers the next PrepareBackup.
type delayingCluster struct {
	*mockCluster
	delay          time.Duration
	isDelayLasting bool
}

func (c *delayingCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	if c.timestamp += uint64(c.delay); !c.isDelayLasting {
		c.delay = 0
	}
	return c.mockCluster.PrepareBackup(ctx, request)
}

func TestDelayOfACallIsNoLeadOfTheLedger(t *testing.T) {
	requireNoLead(t, false)
}

func requireNoLead(t *testing.T, isDelayLasting bool) {
	cluster, store := &delayingCluster{newMockCluster(3), 25 * time.Second, isDelayLasting}, newStore(t)
	writer := cluster.newWriter(store)
	writer.Service, writer.GetWallTime = cluster, func() time.Time { return time.Unix(0, int64(cluster.timestamp)) }
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	forgeManifest(t, store, func(_ backup.Store, fields jsonObject) {
		wallTime, err := time.Parse(time.RFC3339, fields["clock"].(jsonObject)["wall_time"].(string))
		require.NoError(t, err)
		require.WithinDuration(t, writer.GetWallTime(), wallTime, time.Second)
	})
}

func TestKnownBugLastingDelayCountsAsALeadOfTheLedger(t *testing.T) {
	knownbug.ExpectFailure(t, "a lasting delay of a backup's calls starts a restored ledger that much ahead", `but difference was 25s`, func(t *testing.T) {
		requireNoLead(t, true)
	})
}
