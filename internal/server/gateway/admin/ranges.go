package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
	defaultRangePageSize = 100
	maxRangePageSize     = 1000
	// Durations before scaling. tailSplitLeadTime lets the new tail elect its leader before it
	// receives keys.
	tailSplitLeadTime = 200 * time.Millisecond
	timestampTimeout  = 500 * time.Millisecond
	// rangeReportTimeout is how long a list waits for the reports that follow a cluster's start or a split.
	rangeReportTimeout = 2 * time.Second
)

// getCurrentTimestamp returns a new timestamp, or an estimate if the oracle does not answer.
func (s *Service) getCurrentTimestamp(client placement.Client) uint64 {
	timestamp, err := eventloop.Await(client.Task, func(done func(uint64, error)) {
		s.core.Oracle.GetTimestamp(client.WithTimeout(timestampTimeout).Deadline, oracle.WaiterFunc(done))
	})
	if err != nil {
		return s.core.Oracle.EstimateClock().PredictTimestamp(0)
	}
	return timestamp
}

// findSelectedKey returns a key of the selected range.
func (s *Service) findSelectedKey(client placement.Client, selector *kaldenv1.RangeSelector) ([]byte, error) {
	rangeID, accountID, table, tailIndex := selector.GetRangeId(), selector.GetAccountId(), selector.GetTable(), selector.GetTailIndex()
	var timestamp uint64
	if table == keyspace.TableEvidence.String() {
		timestamp = s.getCurrentTimestamp(client)
	}
	tailCount := s.core.Transactions.GetTailSchedule().GetLatestCount()
	switch {
	case min(rangeID, 1)+uint64(min(len(accountID), 1)+min(len(table), 1)) != 1:
		return nil, status.Errorf(codes.InvalidArgument, "selector needs exactly one of range_id=%d, account_id=%.100q and table=%.100q", rangeID, accountID, table)
	case int(tailIndex) >= tailCount:
		return nil, status.Errorf(codes.InvalidArgument, "selector.tail_index=%d must be below the tail count %d", tailIndex, tailCount)
	case accountID != "":
		return keyspace.AppendAccountKey(nil, accountID), ledger.ValidateAccountID("selector.account_id", accountID)
	case table == keyspace.TableEvidence.String():
		return keyspace.AppendEvidenceKey(nil, byte(tailIndex), timestamp), nil
	case table == keyspace.TableOracle.String():
		return keyspace.TableOracle.GetStartKey(), nil
	case table == keyspace.TablePlacement.String():
		return keyspace.TablePlacement.GetStartKey(), nil
	case table != "":
		return nil, status.Errorf(codes.InvalidArgument, `selector.table=%.100q must be "evidence", "oracle" or "placement"`, table)
	}
	descriptor, err := client.FindRange(protocol.RangeID(rangeID))
	if err != nil {
		return nil, err
	}
	if descriptor == nil {
		return nil, status.Errorf(codes.NotFound, "no range has range_id=%d", rangeID)
	}
	return descriptor.StartKey, nil
}

// buildRangeInfos converts ranges, each of which must have a descriptor.
func (s *Service) buildRangeInfos(client placement.Client, ranges ...protocol.RangeStatus) []*kaldenv1.RangeInfo {
	s.loadNodeNames(client, ranges...)
	return s.convertRanges(ranges)
}

// getTableName returns RangeInfo.table for the range that starts at startKey.
func getTableName(startKey []byte) string {
	if keyspace.IsArchiveKey(startKey) {
		return "archive"
	}
	return keyspace.GetTable(startKey).String()
}

// convertRanges is buildRangeInfos with the names that are already known.
func (s *Service) convertRanges(ranges []protocol.RangeStatus) []*kaldenv1.RangeInfo {
	infos := make([]*kaldenv1.RangeInfo, len(ranges))
	for index, described := range ranges {
		descriptor := described.Descriptor
		info := &kaldenv1.RangeInfo{
			RangeId: uint64(descriptor.ID), Leader: s.getLeaderName(described), Table: getTableName(descriptor.StartKey),
			StartKey: hex.EncodeToString(descriptor.StartKey), EndKey: hex.EncodeToString(descriptor.EndKey),
			SizeBytes: described.SizeBytes, Generation: descriptor.Generation,
		}
		for _, replica := range descriptor.Replicas {
			name := s.getNodeName(replica.Location)
			if replica.Role == quorum.RoleLearner {
				info.Learners = append(info.Learners, name)
			} else {
				info.Replicas = append(info.Replicas, name)
			}
			if slices.Contains(described.UnhealthyReplicas, replica.ID) {
				info.UnhealthyReplicas = append(info.UnhealthyReplicas, name)
			}
		}
		slices.Sort(info.Replicas)
		infos[index] = info
	}
	return infos
}

// hasGap reports whether routes, the result of ListRoutes for startKey and limit, leave out a range.
func hasGap(routes []protocol.Route, startKey []byte, limit int) bool {
	nextKey := startKey
	if firstKey := keyspace.TablePlacement.GetStartKey(); bytes.Compare(nextKey, firstKey) < 0 {
		nextKey = firstKey
	}
	for _, route := range routes {
		if !route.Descriptor.ContainsKey(nextKey) {
			return true
		}
		nextKey = route.Descriptor.EndKey
	}
	return len(routes) < limit && bytes.Compare(nextKey, keyspace.TableJournal.GetEndKey()) < 0
}

// ListRanges reads a page of the directory and asks each range for its leader and size.
func (s *Service) ListRanges(ctx context.Context, request *kaldenv1.ListRangesRequest) (*kaldenv1.ListRangesResponse, error) {
	pageSize := int(cmp.Or(request.PageSize, defaultRangePageSize))
	if pageSize > maxRangePageSize {
		return nil, status.Errorf(codes.InvalidArgument, "page_size=%d must be at most %d", pageSize, maxRangePageSize)
	}
	startKey, err := hex.DecodeString(request.PageToken)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "page_token=%.100q is not the next_page_token of an earlier page", request.PageToken)
	}
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.ListRangesResponse, error) {
		return s.listRangePage(client, startKey, pageSize)
	})
}

func (s *Service) listRangePage(client placement.Client, startKey []byte, pageSize int) (*kaldenv1.ListRangesResponse, error) {
	routes, err := client.ListRoutes(startKey, pageSize)
	for reportWait := shortenDeadline(client, 0.5).WithTimeout(rangeReportTimeout); err == nil && hasGap(routes, startKey, pageSize) && reportWait.WaitToPoll() == nil; {
		routes, err = client.ListRoutes(startKey, pageSize)
	}
	if err != nil {
		return nil, err
	}
	s.core.Router.AddRoutes(routes)
	ranges := make([]protocol.RangeStatus, len(routes))
	core.RunConcurrently(client.WithTimeout(leaderProbeTimeout), len(routes), func(client placement.Client, index int) {
		// A range that has split since is listed as the directory has it, so the page has no gap.
		ranges[index] = s.probeRange(client, routes[index].Descriptor.StartKey)
		if described := ranges[index].Descriptor; described == nil || described.Epoch != routes[index].Descriptor.Epoch {
			ranges[index].Descriptor = routes[index].Descriptor
		}
	})
	response := &kaldenv1.ListRangesResponse{Ranges: s.buildRangeInfos(client, ranges...), IsPartial: hasGap(routes, startKey, pageSize)}
	if len(routes) == pageSize && !slices.Equal(routes[pageSize-1].Descriptor.EndKey, keyspace.TableJournal.GetEndKey()) {
		response.NextPageToken = response.Ranges[pageSize-1].EndKey
	}
	return response, nil
}

// GetRange describes a range, from cached data if it has no leader.
func (s *Service) GetRange(ctx context.Context, request *kaldenv1.GetRangeRequest) (*kaldenv1.RangeInfo, error) {
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.RangeInfo, error) {
		key, err := s.findSelectedKey(client, request.Selector)
		if err != nil {
			return nil, err
		}
		described := s.probeRange(client.WithTimeout(2*leaderProbeTimeout), key)
		if described.Descriptor == nil {
			return nil, status.Errorf(codes.Unavailable, "no reachable node knows the range of key %x", key)
		}
		return s.buildRangeInfos(client, described)[0], nil
	})
}

// maxSplitKeySize exceeds the length of every row's key.
const maxSplitKeySize = 128

// SplitRange works while placement is down, unless the selector is a range ID.
func (s *Service) SplitRange(ctx context.Context, request *kaldenv1.SplitRangeRequest) (*kaldenv1.SplitRangeResponse, error) {
	splitKey, err := hex.DecodeString(request.SplitKey)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "split_key=%.200q is not hexadecimal", request.SplitKey)
	}
	if len(splitKey) > maxSplitKeySize {
		return nil, status.Errorf(codes.InvalidArgument, "split_key has size=%d bytes, expected at most %d", len(splitKey), maxSplitKeySize)
	}
	if len(splitKey) > 0 && keyspace.GetTable(splitKey) == keyspace.TableEvidence {
		splitKey = keyspace.AlignEvidenceKey(splitKey)
	}
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.SplitRangeResponse, error) {
		parent, err := s.describeSelectedRange(client, request.Selector)
		if err != nil {
			return nil, err
		}
		var tailTimestamp uint64
		if len(splitKey) == 0 {
			if splitKey, tailTimestamp, err = s.chooseSplitKey(client, parent.Descriptor); err != nil {
				return nil, err
			}
		}
		if !parent.Descriptor.ContainsKey(splitKey) || slices.Equal(splitKey, parent.Descriptor.StartKey) {
			return nil, status.Errorf(codes.InvalidArgument, "split_key=%.100x must be above %x and below %x, the bounds of range %d",
				splitKey, parent.Descriptor.StartKey, parent.Descriptor.EndKey, parent.Descriptor.ID)
		}
		right, err := client.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: splitKey})
		if err != nil {
			return nil, err
		}
		left, err := client.DescribeRange(parent.Descriptor.StartKey)
		for err == nil && tailTimestamp > 0 && s.getCurrentTimestamp(client) < tailTimestamp {
			err = client.WaitToPoll()
		}
		if err != nil {
			return nil, err
		}
		_ = client.WithTimeout(core.OptionalCallTimeout).RecordRanges(left.Descriptor, right.Descriptor) // The nodes report them too.
		infos := s.buildRangeInfos(client, left, right)
		return &kaldenv1.SplitRangeResponse{Left: infos[0], Right: infos[1]}, nil
	})
}

func (s *Service) describeSelectedRange(client placement.Client, selector *kaldenv1.RangeSelector) (protocol.RangeStatus, error) {
	key, err := s.findSelectedKey(client, selector)
	if err != nil {
		return protocol.RangeStatus{}, err
	}
	return client.DescribeRange(key)
}

// chooseSplitKey returns a split key for descriptor. If the key is ahead of the appends of a tail,
// it also returns the timestamp at which they reach it.
func (s *Service) chooseSplitKey(client placement.Client, descriptor *protocol.Descriptor) (key []byte, tailTimestamp uint64, err error) {
	table := keyspace.GetTable(descriptor.StartKey)
	if table.IsSystem() {
		return nil, 0, status.Errorf(codes.FailedPrecondition, "range %d holds the %s table, which never splits", descriptor.ID, table.String())
	}
	if table == keyspace.TableEvidence {
		tailTimestamp = s.getCurrentTimestamp(client) + uint64(client.Timing.Apply(tailSplitLeadTime))
		if key = placement.GetTailSplitKey(descriptor, tailTimestamp); key != nil {
			return key, tailTimestamp, nil
		}
	}
	found, err := client.SendAdmin(protocol.AdminRequest{Action: protocol.ActionFindSizeSplitKey, Key: descriptor.StartKey})
	if err != nil || found.SplitKey != nil {
		return found.SplitKey, 0, err
	}
	// The account and request tables begin their keys with two bytes of a hash.
	getHash := func(key []byte) uint32 { return binary.BigEndian.Uint32(slices.Concat(key, []byte{0, 0, 0})) >> 8 }
	startHash, endHash := getHash(descriptor.StartKey), getHash(descriptor.EndKey)
	if (table == keyspace.TableAccount || table == keyspace.TableRequest) && endHash-startHash >= 2 {
		return binary.BigEndian.AppendUint16(table.GetStartKey(), uint16((startHash+endHash)/2)), 0, nil
	}
	return nil, 0, status.Errorf(codes.FailedPrecondition, "range %d has too few rows to split", descriptor.ID)
}

// TransferLeader works while placement is down, unless the selector is a range ID.
func (s *Service) TransferLeader(ctx context.Context, request *kaldenv1.TransferLeaderRequest) (*kaldenv1.RangeInfo, error) {
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.RangeInfo, error) {
		described, err := s.describeSelectedRange(client, request.Selector)
		if err != nil {
			return nil, err
		}
		// Without placement the last known node states serve, and there is no scheduler to hold back.
		_, placementErr := s.loadNodes(client.WithTimeout(core.OptionalCallTimeout))
		target, err := s.chooseLeader(described, request.Node)
		if err != nil {
			return nil, err
		}
		if leader, _ := described.Descriptor.FindReplica(described.Leader); placementErr == nil {
			_ = client.WithTimeout(core.OptionalCallTimeout).HoldLeaders(leader.Store, target.Store)
		}
		described, err = client.CompleteAdmin(protocol.AdminRequest{
			Action: protocol.ActionTransferLeader, Key: described.Descriptor.StartKey, Targets: []protocol.Location{target.Location},
		})
		if err != nil {
			return nil, err
		}
		return s.buildRangeInfos(client, described)[0], nil
	})
}

// chooseLeader returns the voter on the named node or, without a name, the least loaded follower.
func (s *Service) chooseLeader(described protocol.RangeStatus, name string) (protocol.Replica, error) {
	var candidates []protocol.Replica
	var names []string
	for _, replica := range described.Descriptor.Replicas {
		state := cmp.Or(s.nodesByStore[replica.Store].State, placement.StateActive)
		if replica.Role != quorum.RoleVoter || slices.Contains(described.UnhealthyReplicas, replica.ID) || state != placement.StateActive {
			continue
		}
		names = append(names, s.getNodeName(replica.Location))
		if name == "" && replica.ID != described.Leader || name == s.getNodeName(replica.Location) || name == replica.Address {
			candidates = append(candidates, replica)
		}
	}
	if len(candidates) == 0 {
		return protocol.Replica{}, status.Errorf(codes.FailedPrecondition, "node=%.100q cannot become the leader of range %d: its leader is %s, and its healthy voters on active nodes are %v",
			name, described.Descriptor.ID, s.getLeaderName(described), names)
	}
	return slices.MinFunc(candidates, func(a, b protocol.Replica) int {
		first, second := s.nodesByStore[a.Store], s.nodesByStore[b.Store]
		return cmp.Or(cmp.Compare(first.Load, second.Load), first.LeaderCount-second.LeaderCount)
	}), nil
}
