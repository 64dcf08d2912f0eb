package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
	maxHotAccountCount   = 10
	maxBusiestRangeCount = 10
	// minHotAccountRate, in operations per second, hides the old sample of a range that has gone idle.
	minHotAccountRate = 10
)

// GetOverview collects everything that the console shows. It does not fail for unavailable ranges.
func (s *Service) GetOverview(ctx context.Context, _ *kaldenv1.GetOverviewRequest) (*kaldenv1.Overview, error) {
	statistics, err := s.api.ReadTransferStatistics()
	if err != nil {
		return nil, err
	}
	overview := &kaldenv1.Overview{Gateway: s.settings.Name, GatewayTime: uint64(time.Now().UnixNano()), TransferStatistics: statistics, Identities: s.api.ListIdentities()}
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.Overview, error) {
		surveyed := s.surveyCluster(client)
		overview.Status, overview.Nodes, overview.Gateways = surveyed.status, buildNodeInfos(surveyed.nodes), buildGatewayInfos(surveyed.gateways)
		overview.UnavailableRanges, overview.UnderReplicatedRanges = surveyed.unavailableRanges, surveyed.underReplicatedRanges
		if surveyed.status.IsPartial {
			// Only placement knows whether a drain or a decommissioning is complete.
			for index, node := range surveyed.nodes {
				overview.Nodes[index].State = string(node.State)
			}
			return overview, nil
		}
		overview.BusiestRanges = buildRangeLoads(surveyed.details.BusiestRanges)
		overview.HotAccounts = s.listHotAccounts(client.WithTimeout(leaderProbeTimeout), surveyed.details.HotAccountRanges)
		if surveyed.details.Locks.Count > 0 {
			overview.OldestLock = s.describeOldestLock(client.WithTimeout(leaderProbeTimeout), surveyed.details)
		}
		return overview, nil
	})
}

func buildRangeLoads(ranges []placement.HotRange) (loads []*kaldenv1.RangeLoad) {
	for _, ranked := range ranges[:min(len(ranges), maxBusiestRangeCount)] {
		loads = append(loads, &kaldenv1.RangeLoad{RangeId: uint64(ranked.ID), Table: getTableName(ranked.StartKey), Leader: ranked.Leader, OperationsPerSecond: uint32(ranked.Load)})
	}
	return loads
}

// listHotAccounts reads the load samples of ranges. It omits a range that does not answer.
func (s *Service) listHotAccounts(client placement.Client, ranges []placement.HotRange) (accounts []*kaldenv1.HotAccount) {
	core.RunConcurrently(client, len(ranges), func(client placement.Client, index int) {
		hotRange := ranges[index]
		sampled, err := eventloop.Await(client.Task, func(done func([]mvcc.HotAccount, error)) {
			s.core.Transactions.ListHotAccounts(hotRange.StartKey, client.Deadline, done)
		})
		if err != nil {
			return
		}
		for _, account := range sampled {
			if rate := uint32(math.Round(account.Share * hotRange.Load)); rate >= minHotAccountRate {
				accounts = append(accounts, &kaldenv1.HotAccount{AccountId: account.AccountID, RangeId: uint64(hotRange.ID), OperationsPerSecond: rate})
			}
		}
	})
	slices.SortFunc(accounts, func(a, b *kaldenv1.HotAccount) int {
		return cmp.Or(cmp.Compare(b.OperationsPerSecond, a.OperationsPerSecond), cmp.Compare(a.AccountId, b.AccountId))
	})
	return accounts[:min(len(accounts), maxHotAccountCount)]
}

func (s *Service) describeOldestLock(client placement.Client, details *placement.Details) *kaldenv1.LockInfo {
	key, attempt := details.Locks.OldestKey, details.Locks.OldestAttempt
	info := &kaldenv1.LockInfo{
		Node: details.OldestLockNode, AgeMs: convertToMilliseconds(details.Locks.OldestAge), Table: keyspace.GetTable(key).String(),
		StartTimestamp: attempt.StartTimestamp, Primary: hex.EncodeToString(attempt.Primary[:]),
		PrimaryRange: s.buildRangeLeader(s.probeRange(client, keyspace.AppendRequestKey(nil, attempt.Primary))),
	}
	if keyspace.GetTable(key) == keyspace.TableAccount && !keyspace.IsInCellShard(key) {
		info.AccountId = keyspace.GetAccountID(key)
	}
	return info
}

// LookUpRequest is Ledger.GetRequest for the named identity.
func (s *Service) LookUpRequest(ctx context.Context, request *kaldenv1.LookUpRequestRequest) (*kaldenv1.TransferResult, error) {
	if err := config.ValidateName("identity", request.Identity); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return s.api.ReadRequest(ctx, request.Identity, request.RequestKey)
}
