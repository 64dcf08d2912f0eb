package admin

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// Timeouts, before scaling. A new placement leader needs up to 0.8 s to learn which nodes are down.
const (
	leaderProbeTimeout = 800 * time.Millisecond
	summaryTimeout     = 1500 * time.Millisecond
	maxProbeAge        = 100 * time.Millisecond
)

// GetStatus returns the health of the cluster.
func (s *Service) GetStatus(ctx context.Context, _ *kaldenv1.GetStatusRequest) (*kaldenv1.ClusterStatus, error) {
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.ClusterStatus, error) {
		return s.surveyCluster(client).status, nil
	})
}

// collectStatus asks the oracle, placement and tail ranges for their leaders directly, so that it
// reports them also while placement is down.
func (s *Service) collectStatus(client placement.Client) *kaldenv1.ClusterStatus {
	// A probe of a range that is down must leave time for the summary, whatever the timeout scale.
	probed := s.probeStatus(shortenDeadline(client, 0.5))
	summary, err := (*placement.Summary)(nil), protocol.ErrDeadlineExceeded
	if probed.placement.IsLeader {
		startTime := s.core.Loop.Now()
		// The second probes need a part of the remaining time, whatever the timeout scale.
		summary, err = shortenDeadline(client, 0.6).WithTimeout(summaryTimeout).GetSummary()
		// The summary's wait for a new leader makes the probes stale.
		if s.core.Loop.Now()-startTime > client.Timing.Apply(maxProbeAge) {
			probed = s.probeStatus(client)
		}
	}
	probes, clock := []protocol.RangeStatus{probed.oracle, probed.placement, probed.tail}, s.core.Oracle.EstimateClock()
	answered := slices.DeleteFunc(slices.Clone(probes), func(probe protocol.RangeStatus) bool { return !probe.IsLeader })
	if err == nil {
		s.lastSummary = *summary
		s.loadNodeNames(client, answered...)
	} else {
		summary = s.estimateSummary(answered)
	}
	// Placement's count is more recent, and omits a range that has a leader without its waiting replica.
	uncountedWaits := filterItems(probed.waits, func(wait *kaldenv1.WaitingRanges) bool {
		return !summary.CountsWaits || wait.Cause != causeNames[protocol.CauseAbsentVoter]
	})
	unavailableCount := max(summary.UnavailableRangeCount, len(probes)-len(answered), countRangesWaitingWithMajority(uncountedWaits))
	damagedCount := max(summary.UnderReplicatedRangeCount-summary.RackDependentRangeCount, unavailableCount)
	underReplicatedCount := max(summary.UnderReplicatedRangeCount, damagedCount)
	head := s.core.Sealer.GetLastHead()
	var sealingLag, indexLag, backupLag time.Duration
	if head.Timestamp > 0 {
		sealingLag = clock.GetAge(head.Timestamp)
	}
	if indexedTimestamp := s.core.Search.GetIndexedTimestamp(); indexedTimestamp > 0 {
		indexLag = clock.GetAge(indexedTimestamp)
	}
	var isBackupAttached *bool
	if probed.attachment.BackupID != 0 {
		// The first checkpoint of a log has no timestamp.
		backupLag = clock.GetAge(cmp.Or(probed.attachment.Release.Timestamp, probed.attachment.FirstTimestamp))
	}
	if probed.attachmentErr == nil && (probed.attachment.BackupID == 0 || backupLag > 0) {
		isBackupAttached = new(probed.attachment.BackupID != 0)
	}
	return &kaldenv1.ClusterStatus{
		Oracle: s.buildRangeLeader(probed.oracle), Placement: s.buildRangeLeader(probed.placement), EvidenceTail: s.buildRangeLeader(probed.tail),
		EvidenceTailCount:         uint32(s.core.Transactions.GetTailSchedule().GetLatestCount()),
		Clock:                     s.buildLedgerClock(probed.clock),
		NodeCount:                 uint32(summary.NodeCount),
		LiveNodeCount:             uint32(summary.LiveNodeCount),
		RangeCount:                uint32(summary.RangeCount),
		UnavailableRangeCount:     uint32(unavailableCount),
		UnderReplicatedRangeCount: uint32(underReplicatedCount),
		RackDependentRangeCount:   uint32(underReplicatedCount - damagedCount),
		MovingRangeCount:          uint32(summary.MovingRangeCount),
		Repair:                    buildRepairStatus(summary.Repair),
		StoppedReplicas:           listStoppedReplicas(summary.StoppedReplicas),
		DegradedNodes:             listDegradedNodes(summary.DegradedNodes),
		DegradedLinks:             listDegradedLinks(summary.DegradedLinks),
		PreferredRacks:            summary.PreferredRacks,
		LeadingRack:               summary.LeadingRack,
		ClusterVersion:            uint32(s.core.Version.GetActive()),
		Differences:               listDifferences(summary.Differences),
		LockCount:                 uint32(summary.LockCount),
		OldestLockAgeMs:           convertToMilliseconds(summary.OldestLockAge),
		PurgedBoundAgeMs:          convertToMilliseconds(summary.Archive.PurgedBoundAge),
		ArchivePassAgeMs:          convertToMilliseconds(summary.Archive.FrozenAge),
		WaitingRanges:             probed.waits,
		SharedAnchorNodeCount:     probed.sharedAnchorCount,
		GatewayProblem:            s.findGatewayProblem(summary.UnreadyGateways),
		IsPartial:                 err != nil,
		SealedRecordCount:         head.Tree.Size,
		SealedTimestamp:           head.Timestamp,
		SealingLagMs:              convertToMilliseconds(sealingLag),
		IndexLagMs:                convertToMilliseconds(indexLag),
		BackupLagMs:               convertToMilliseconds(backupLag),
		IsBackupAttached:          isBackupAttached,
		BackupScanTimestamp:       probed.attachment.ScanTimestamp,
		BackupSnapshotTimestamp:   probed.attachment.SnapshotTimestamp,
		Cosigning:                 buildCosigningStatus(probed.cosigning, clock),
		History:                   probed.history.GetStatus(),
	}
}

// statusProbes is the part of the status that does not come from placement's summary.
type statusProbes struct {
	clock *oracle.ClockStatus

	waits                   []*kaldenv1.WaitingRanges
	sharedAnchorCount       uint32
	oracle, placement, tail protocol.RangeStatus
	timestamp               uint64
	attachment              sealer.Attachment
	attachmentErr           error
	cosigning               sealer.Cosigning
	history                 history.Progress
}

func (s *Service) probeStatus(client placement.Client) (probed statusProbes) {
	probes := []func(placement.Client){
		func(client placement.Client) { probed.clock = s.probeClock(client) },
		func(client placement.Client) {
			probed.waits, probed.sharedAnchorCount = s.ListWaits(client.Task, client.Deadline-client.Loop.Now())
		},
		func(client placement.Client) {
			probed.oracle = s.probeRange(client, keyspace.TableOracle.GetStartKey())
		},
		func(client placement.Client) {
			probed.placement = s.probeRange(client, keyspace.TablePlacement.GetStartKey())
		},
		func(client placement.Client) {
			probed.timestamp = s.getCurrentTimestamp(shortenDeadline(client, 0.6))
			probed.tail = s.probeRange(client, keyspace.AppendEvidenceKey(nil, 0, probed.timestamp))
		},
		func(client placement.Client) {
			// The status reports an unavailable range through the counts, not as an error.
			probed.attachment, probed.attachmentErr = s.core.Sealer.ReadAttachment(client.Task, client.Deadline)
		},
		func(client placement.Client) {
			probed.cosigning, _ = s.core.Sealer.ReadCosigning(client.Task, client.Deadline)
		},
		func(client placement.Client) {
			probed.history, _ = s.core.History.ReadHistory(client.Task, client.Deadline)
		},
	}
	core.RunConcurrently(client.WithTimeout(leaderProbeTimeout), len(probes), func(client placement.Client, index int) { probes[index](client) })
	return probed
}

// convertToMilliseconds saturates at 49 days.
func convertToMilliseconds(duration time.Duration) uint32 {
	return uint32(min(duration.Milliseconds(), math.MaxUint32))
}

// probeRange describes the range of key. If no leader answers, it returns the cached route, which
// may have no descriptor.
func (s *Service) probeRange(client placement.Client, key []byte) protocol.RangeStatus {
	described, err := client.DescribeRange(key)
	if err != nil {
		route, _ := s.core.Router.GetRoute(key)
		return protocol.RangeStatus{Route: route}
	}
	return described
}

// estimateSummary derives what it can from the ranges whose leaders answered, and from the router.
func (s *Service) estimateSummary(answered []protocol.RangeStatus) *placement.Summary {
	summary := &placement.Summary{NodeCount: s.lastSummary.NodeCount, RangeCount: s.lastSummary.RangeCount, PreferredRacks: s.lastSummary.PreferredRacks}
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
	// Zero would allow an operator to stop a node, which only placement can judge.
	summary.UnderReplicatedRangeCount = max(1, summary.UnderReplicatedRangeCount, reachability.DegradedRangeCount)
	return summary
}

func (s *Service) buildRangeLeader(described protocol.RangeStatus) *kaldenv1.RangeLeader {
	if described.Descriptor == nil {
		return &kaldenv1.RangeLeader{}
	}
	return &kaldenv1.RangeLeader{RangeId: uint64(described.Descriptor.ID), Leader: s.getLeaderName(described)}
}

func listStoppedReplicas(rangesByNode map[string][]protocol.RangeID) (list []*kaldenv1.StoppedReplicas) {
	for _, node := range slices.Sorted(maps.Keys(rangesByNode)) {
		stopped := &kaldenv1.StoppedReplicas{Node: node}
		for _, rangeID := range rangesByNode[node] {
			stopped.RangeIds = append(stopped.RangeIds, uint64(rangeID))
		}
		list = append(list, stopped)
	}
	return list
}

func listDegradedLinks(links []placement.DegradedLink) (list []*kaldenv1.DegradedLink) {
	for _, link := range links {
		list = append(list, &kaldenv1.DegradedLink{Node: link.Node, Peer: link.Peer, Cause: string(link.Cause)})
	}
	return list
}

func listDegradedNodes(causesByNode map[string]health.Cause) (list []*kaldenv1.DegradedNode) {
	for _, node := range slices.Sorted(maps.Keys(causesByNode)) {
		list = append(list, &kaldenv1.DegradedNode{Node: node, Cause: string(causesByNode[node])})
	}
	return list
}
