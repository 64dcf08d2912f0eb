package gateway

import (
	"context"
	"math"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/keyspace"
	"github.com/kalden/kalden/internal/placement"
	"github.com/kalden/kalden/internal/protocol"
)

// Timeouts, before scaling. A new placement leader needs up to 0.8 s to learn which nodes are down.
const (
	leaderProbeTimeout = 800 * time.Millisecond
	summaryTimeout     = 1500 * time.Millisecond
)

// GetStatus returns the health of the cluster.
func (s *adminService) GetStatus(ctx context.Context, _ *kaldenv1.GetStatusRequest) (*kaldenv1.ClusterStatus, error) {
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.ClusterStatus, error) { return s.collectStatus(client), nil })
}

// collectStatus asks the oracle, placement and tail ranges for their leaders directly, so that it
// reports them also while placement is down.
func (s *adminService) collectStatus(client placement.Client) *kaldenv1.ClusterStatus {
	// The probes follow the summary, whose wait for a new leader would make them stale.
	summary, err := client.WithTimeout(summaryTimeout).GetSummary()
	tables := []keyspace.Table{keyspace.TableOracle, keyspace.TablePlacement, keyspace.TableEvidence}
	probes := make([]protocol.RangeStatus, len(tables))
	var timestamp, backupTimestamp uint64
	var isBackupAttached bool
	runConcurrently(client.WithTimeout(leaderProbeTimeout), len(tables)+1, func(client placement.Client, index int) {
		if index == len(tables) {
			// The status reports an unavailable range through the counts, not as an error.
			backupTimestamp, isBackupAttached, _ = s.core.Sealer.ReadBackupTimestamp(client.Task, client.Deadline)
			return
		}
		key := tables[index].GetStartKey()
		if tables[index] == keyspace.TableEvidence {
			timestamp = s.getCurrentTimestamp(client)
			key = keyspace.AppendEvidenceKey(nil, 0, timestamp)
		}
		probes[index] = s.probeRange(client, key)
	})
	answered := slices.DeleteFunc(slices.Clone(probes), func(probe protocol.RangeStatus) bool { return !probe.IsLeader })
	if err == nil {
		s.lastSummary = *summary
		s.loadNodeNames(client, answered...)
	} else {
		summary = s.estimateSummary(answered)
	}
	head := s.core.Sealer.GetLastHead()
	var sealingLag, backupLag time.Duration
	if head.Timestamp > 0 && timestamp > head.Timestamp {
		sealingLag = time.Duration(timestamp - head.Timestamp)
	}
	if isBackupAttached && timestamp > backupTimestamp {
		backupLag = time.Duration(timestamp - backupTimestamp)
	}
	return &kaldenv1.ClusterStatus{
		Oracle: s.buildRangeLeader(probes[0]), Placement: s.buildRangeLeader(probes[1]), EvidenceTail: s.buildRangeLeader(probes[2]),
		NodeCount:                 uint32(summary.NodeCount),
		LiveNodeCount:             uint32(summary.LiveNodeCount),
		RangeCount:                uint32(summary.RangeCount),
		UnavailableRangeCount:     uint32(max(summary.UnavailableRangeCount, len(probes)-len(answered))),
		UnderReplicatedRangeCount: uint32(summary.UnderReplicatedRangeCount),
		MovingRangeCount:          uint32(summary.MovingRangeCount),
		LockCount:                 uint32(summary.LockCount),
		OldestLockAgeMs:           convertToMilliseconds(summary.OldestLockAge),
		IsPartial:                 err != nil,
		SealedRecordCount:         head.Tree.Size,
		SealedTimestamp:           head.Timestamp,
		SealingLagMs:              convertToMilliseconds(sealingLag),
		BackupLagMs:               convertToMilliseconds(backupLag),
	}
}

// convertToMilliseconds saturates at 49 days.
func convertToMilliseconds(duration time.Duration) uint32 {
	return uint32(min(duration.Milliseconds(), math.MaxUint32))
}

// probeRange describes the range of key. If no leader answers, it returns the cached route, which
// may have no descriptor.
func (s *adminService) probeRange(client placement.Client, key []byte) protocol.RangeStatus {
	described, err := client.DescribeRange(key)
	if err != nil {
		route, _ := s.core.Router.GetRoute(key)
		return protocol.RangeStatus{Route: route}
	}
	return described
}

// estimateSummary derives what it can from the ranges whose leaders answered, and from the router.
func (s *adminService) estimateSummary(answered []protocol.RangeStatus) *placement.Summary {
	summary := &placement.Summary{NodeCount: s.lastSummary.NodeCount, RangeCount: s.lastSummary.RangeCount}
	liveStores := make(map[protocol.StoreID]bool)
	for _, described := range answered {
		for _, replica := range described.Descriptor.Replicas {
			if !slices.Contains(described.UnhealthyReplicas, replica.ID) {
				liveStores[replica.Store] = true
			}
		}
		summary.UnderReplicatedRangeCount += min(1, len(described.UnhealthyReplicas))
	}
	reachability := s.core.Router.MeasureReachability()
	summary.LiveNodeCount = max(len(liveStores), reachability.LiveNodeCount)
	summary.NodeCount, summary.RangeCount = max(summary.NodeCount, summary.LiveNodeCount), max(summary.RangeCount, reachability.RangeCount)
	summary.UnavailableRangeCount = reachability.UnavailableRangeCount
	summary.UnderReplicatedRangeCount = max(summary.UnderReplicatedRangeCount, reachability.DegradedRangeCount)
	return summary
}

func (s *adminService) buildRangeLeader(described protocol.RangeStatus) *kaldenv1.RangeLeader {
	if described.Descriptor == nil {
		return &kaldenv1.RangeLeader{}
	}
	return &kaldenv1.RangeLeader{RangeId: uint64(described.Descriptor.ID), Leader: s.getLeaderName(described)}
}
