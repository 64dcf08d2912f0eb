package admin_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// runTask requires that body, whose client has timeout, ends soon after that in simulated time.
func runTask(t *testing.T, cluster *testcluster.Cluster, timeout time.Duration, body func(placement.Client)) {
	t.Helper()
	target, isDone := cluster.Gateways[0], false
	target.Process.Post(func() {
		eventloop.Spawn(target.Process, func(task *eventloop.Task) {
			body(placement.Client{Loop: target.Process, Task: task, Sender: target.Router, Deadline: target.Process.Now() + timeout})
			isDone = true
		})
	})
	require.True(t, cluster.World.RunUntil(timeout+20*time.Millisecond, func() bool { return isDone }), "no result after timeout=%s", timeout)
}

func TestOldestLockNamesOnlyAnAccount(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	for expectedID, key := range map[string][]byte{"alice": keyspace.AppendAccountKey(nil, "alice"), "": keyspace.AppendCellKey(nil, keyspace.CellID{RecordID: 1})} {
		var lock *kaldenv1.LockInfo
		runTask(t, cluster, time.Second, func(client placement.Client) { lock = admin.DescribeLock(cluster.Gateways[0].Core, client, key) })
		require.Equal(t, expectedID, lock.AccountId)
	}
}

// A short deadline stands for a large timeout_scale.
func TestStatusOfAnOutageMeetsItsDeadline(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	cluster.Nodes[0].SetPaused(true)
	cluster.Nodes[1].SetPaused(true)
	cluster.World.RunFor(10 * time.Second)
	var status *kaldenv1.ClusterStatus
	runTask(t, cluster, 200*time.Millisecond, func(client placement.Client) { status = admin.SurveyCluster(cluster.Gateways[0].Core, client) })
	require.Equal(t, kaldenv1.Diagnosis_STOPPED, status.Diagnosis.MoneyState)
	require.NotEmpty(t, status.WaitingRanges)
}

// failingListSender lets placement answer everything but the list of gateways.
type failingListSender struct{ protocol.Sender }

func (s failingListSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if bytes.Contains(operation.AppendTo(nil), []byte("list_gateways")) {
		deadline = 0
	}
	s.Sender.Send(kind, deadline, operation)
}

func TestStatusThatBecomesPartialAllowsNoStop(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	cluster.World.RunFor(10 * time.Second)
	var status *kaldenv1.ClusterStatus
	runTask(t, cluster, 5*time.Second, func(client placement.Client) {
		client.Sender = failingListSender{client.Sender}
		status = admin.SurveyCluster(cluster.Gateways[0].Core, client)
	})
	require.True(t, status.IsPartial)
	require.Positive(t, status.UnderReplicatedRangeCount)
}

// summaryTimeoutSender is a placement leader that has lost its majority: it describes its range, and answers no request for a summary.
type summaryTimeoutSender struct {
	protocol.Sender
	loop eventloop.Loop
}

func (s summaryTimeoutSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if bytes.Contains(operation.AppendTo(nil), []byte("get_summary")) {
		s.loop.After(deadline-s.loop.Now(), func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
		return
	}
	s.Sender.Send(kind, deadline, operation)
}

func TestSummaryTimeoutLeavesTimeForTheProbes(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	cluster.World.RunFor(10 * time.Second)
	var status *kaldenv1.ClusterStatus
	// A short deadline stands for a large timeout_scale.
	runTask(t, cluster, time.Second, func(client placement.Client) {
		client.Sender = summaryTimeoutSender{client.Sender, client.Loop}
		status = admin.SurveyCluster(cluster.Gateways[0].Core, client)
	})
	require.True(t, status.IsPartial)
	require.NotEmpty(t, status.Oracle.Leader)
	require.NotEmpty(t, status.EvidenceTail.Leader)
	require.Equal(t, kaldenv1.Diagnosis_MOVING, status.Diagnosis.MoneyState)
}

// oracleTimeoutSender lets no request to the oracle's range end before its deadline.
type oracleTimeoutSender struct {
	protocol.Sender
	loop eventloop.Loop
}

func (s oracleTimeoutSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if keyspace.GetTable(operation.GetKey()) == keyspace.TableOracle {
		s.loop.After(deadline-s.loop.Now(), func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
		return
	}
	s.Sender.Send(kind, deadline, operation)
}

func TestProbeTimeoutLeavesTimeForTheSummary(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	cluster.World.RunFor(10 * time.Second)
	var status *kaldenv1.ClusterStatus
	// A short deadline stands for a large timeout_scale.
	runTask(t, cluster, time.Second, func(client placement.Client) {
		client.Sender = oracleTimeoutSender{client.Sender, client.Loop}
		status = admin.SurveyCluster(cluster.Gateways[0].Core, client)
	})
	require.Empty(t, status.Oracle.Leader)
	require.False(t, status.IsPartial)
}

func TestRangeCountCoversTheUnavailableRanges(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	for _, node := range cluster.Nodes {
		node.SetPaused(true)
	}
	started := cluster.StartGateway()
	cluster.Gateways[0] = started
	var status *kaldenv1.ClusterStatus
	runTask(t, cluster, 5*time.Second, func(client placement.Client) { status = admin.SurveyCluster(cluster.Gateways[0].Core, client) })
	require.Positive(t, status.UnavailableRangeCount)
	require.GreaterOrEqual(t, status.RangeCount, status.UnavailableRangeCount)
}

// silentSender lets no range answer, while the nodes answer pings.
type silentSender struct{ protocol.Sender }

func (s silentSender) Send(kind protocol.Kind, _ time.Duration, operation protocol.Operation) {
	s.Sender.Send(kind, 0, operation)
}

func TestPartialStatusCountsEachRangeOnce(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	cluster.World.RunFor(10 * time.Second)
	cluster.Nodes[2].SetPaused(true)
	cluster.World.RunFor(10 * time.Second)
	var status *kaldenv1.ClusterStatus
	runTask(t, cluster, 5*time.Second, func(client placement.Client) {
		client.Sender = silentSender{client.Sender}
		status = admin.SurveyCluster(cluster.Gateways[0].Core, client)
	})
	require.True(t, status.IsPartial)
	require.Positive(t, status.UnavailableRangeCount)
	require.Equal(t, status.RangeCount, status.UnderReplicatedRangeCount)
}

func TestSplitKeyHasALimit(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	service := admin.NewService(testcluster.Start(t, 1).Gateways[0].Core, nil, nil)
	_, err := service.SplitRange(ctx, &kaldenv1.SplitRangeRequest{SplitKey: strings.Repeat("03", 129)})
	require.ErrorContains(t, err, "size=129")
}
