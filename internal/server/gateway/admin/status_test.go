package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// All times are simulated.
func TestStatusWaitsForPlacementOnlyWhileItCanAnswer(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	target := cluster.Gateways[0]
	handler := admin.CollectStatus
	collectStatus := func(timeout time.Duration) (status *kaldenv1.ClusterStatus) {
		target.Process.Post(func() {
			eventloop.Spawn(target.Process, func(task *eventloop.Task) {
				client := placement.Client{Loop: target.Process, Task: task, Sender: target.Router, Deadline: target.Process.Now() + time.Minute}
				status = handler(target.Core, client)
			})
		})
		require.True(t, cluster.World.RunUntil(timeout, func() bool { return status != nil }), "no status after timeout=%s", timeout)
		return status
	}
	cluster.World.RunFor(time.Second) // The nodes register their names.
	leaderName := collectStatus(time.Second).Placement.Leader
	leaderIndex := int(leaderName[len(leaderName)-1] - '1')
	cluster.Nodes[leaderIndex].SetPaused(true)
	status := collectStatus(2 * time.Second)
	require.False(t, status.IsPartial)
	require.EqualValues(t, 2, status.LiveNodeCount)
	require.NotContains(t, []string{"", leaderName}, status.Placement.Leader)

	cluster.Nodes[(leaderIndex+1)%len(cluster.Nodes)].SetPaused(true)
	status = collectStatus(time.Second)
	require.True(t, status.IsPartial)
	require.Nil(t, status.IsBackupAttached)
	require.Positive(t, status.UnderReplicatedRangeCount)
	require.Empty(t, status.Placement.Leader)

	// The names come from the surviving replica of placement.
	handler = admin.SurveyCluster
	status = collectStatus(2 * time.Second)
	require.Equal(t, []uint32{1, 3}, []uint32{status.LiveNodeCount, status.NodeCount})
	require.Equal(t, kaldenv1.Diagnosis_STOPPED, status.Diagnosis.MoneyState)
	require.Regexp(t, `2 nodes down: node-?\d and node-?\d`, status.Diagnosis.String())
}

// The first checkpoint of a log is empty, and has timestamp=0.
func TestBackupLagOfTheEmptyCheckpointCountsFromTheAttachment(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	target := cluster.Gateways[0]
	var lags []time.Duration
	target.Process.Post(func() {
		eventloop.Spawn(target.Process, func(task *eventloop.Task) {
			client := placement.Client{Loop: target.Process, Task: task, Sender: target.Router, Deadline: target.Process.Now() + time.Hour}
			for range 2 {
				attachment, err := target.Sealer.ReadAttachment(task, client.Deadline)
				assert.NoError(t, err)
				_, err = target.Backup.PrepareBackup(task, &kaldenv1.PrepareBackupRequest{BackupId: 7, Attach: true, Epoch: attachment.Epoch}, client.Deadline)
				assert.NoError(t, err)
				attachment, err = target.Sealer.ReadAttachment(task, client.Deadline)
				assert.NoError(t, err)
				assert.Zero(t, attachment.Release.Timestamp)
				task.Sleep(20 * time.Second)
				lags = append(lags, time.Duration(admin.CollectStatus(target.Core, client).BackupLagMs)*time.Millisecond)
			}
		})
	})
	require.True(t, cluster.World.RunUntil(time.Minute, func() bool { return len(lags) == 2 }))
	require.InDeltaSlice(t, []float64{20, 40}, []float64{lags[0].Seconds(), lags[1].Seconds()}, 2)
}
