package admin

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// minRemainingNodeCount is the number of live nodes that three replicas need.
	minRemainingNodeCount = 3
	maxNamedBlockerCount  = 10
)

// ListNodes returns the node registry with the latest reports.
func (s *Service) ListNodes(ctx context.Context, _ *kaldenv1.ListNodesRequest) (*kaldenv1.ListNodesResponse, error) {
	nodes, err := runAdminTask(ctx, s, s.loadNodes)
	if err != nil {
		return nil, err
	}
	return &kaldenv1.ListNodesResponse{Nodes: buildNodeInfos(nodes)}, nil
}

func buildNodeInfos(nodes []placement.NodeStatus) (infos []*kaldenv1.NodeInfo) {
	for _, node := range nodes {
		infos = append(infos, &kaldenv1.NodeInfo{
			Name: node.Name, Rack: node.Rack, Address: node.Address, StoreId: uint64(node.Store), State: describeNodeState(node), IsLive: node.IsLive,
			ReplicaCount: uint32(node.ReplicaCount), LeaderCount: uint32(node.LeaderCount), CopysetCount: uint32(node.CopysetCount),
			OperationsPerSecond: uint32(node.Load), AvailableBytes: node.AvailableBytes, TotalBytes: node.TotalBytes, StartTime: node.StartTime,
		})
	}
	return infos
}

func describeNodeState(node placement.NodeStatus) string {
	switch {
	case node.State == placement.StateDraining && node.LeaderCount == 0:
		return "drained"
	case node.State == placement.StateDecommissioning && node.ReplicaCount == 0:
		return "decommissioned"
	}
	return string(node.State)
}

// DrainNodes sets placement.StateDraining.
func (s *Service) DrainNodes(ctx context.Context, request *kaldenv1.ChangeNodesRequest) (*kaldenv1.ChangeNodesResponse, error) {
	return s.changeNodes(ctx, request, placement.StateDraining)
}

// DecommissionNodes sets placement.StateDecommissioning.
func (s *Service) DecommissionNodes(ctx context.Context, request *kaldenv1.ChangeNodesRequest) (*kaldenv1.ChangeNodesResponse, error) {
	return s.changeNodes(ctx, request, placement.StateDecommissioning)
}

// UndrainNodes sets placement.StateActive.
func (s *Service) UndrainNodes(ctx context.Context, request *kaldenv1.ChangeNodesRequest) (*kaldenv1.ChangeNodesResponse, error) {
	return s.changeNodes(ctx, request, placement.StateActive)
}

func (s *Service) changeNodes(ctx context.Context, request *kaldenv1.ChangeNodesRequest, state placement.NodeState) (*kaldenv1.ChangeNodesResponse, error) {
	if len(request.Names) == 0 {
		return nil, status.Error(codes.InvalidArgument, "names is empty, expected at least one node name")
	}
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.ChangeNodesResponse, error) {
		nodes, err := s.loadNodes(client)
		if err != nil {
			return nil, err
		}
		isNamed := make(map[string]bool)
		for index, name := range request.Names {
			if !isNamed[name] && !slices.ContainsFunc(nodes, func(node placement.NodeStatus) bool { return node.Name == name }) {
				return nil, status.Errorf(codes.NotFound, "names[%d]=%.100q is not the name of a node", index, name)
			}
			isNamed[name] = true
		}
		response, err := s.checkNodeChange(client, nodes, isNamed, state)
		if err != nil || request.DryRun {
			return response, err
		}
		if response.Refusal != "" {
			return nil, status.Error(codes.FailedPrecondition, response.Refusal)
		}
		for _, node := range nodes {
			// Draining must not cancel a decommissioning, which includes it.
			if !isNamed[node.Name] || state == placement.StateDraining && node.State == placement.StateDecommissioning {
				continue
			}
			if err := client.SetNodeState(node, state); err != nil {
				return nil, err
			}
		}
		return response, nil
	})
}

// checkNodeChange decides whether the named nodes may enter state. Nodes that are already draining
// count as stopped, since their operator may stop them at any time.
func (s *Service) checkNodeChange(client placement.Client, nodes []placement.NodeStatus, isNamed map[string]bool, state placement.NodeState) (*kaldenv1.ChangeNodesResponse, error) {
	var stoppedNames []string
	remainingCount, hasSeed := 0, false
	for _, node := range nodes {
		if isNamed[node.Name] || node.State == placement.StateDraining {
			stoppedNames = append(stoppedNames, node.Name)
		} else if node.IsLive && node.State == placement.StateActive {
			remainingCount++
			hasSeed = hasSeed || slices.Contains(s.settings.Seeds, node.Address)
		}
	}
	blockers, err := client.FindBlockers(stoppedNames)
	if err != nil {
		return nil, err
	}
	var ranges []protocol.RangeStatus
	var rangeIDs []protocol.RangeID
	for _, descriptor := range blockers.Ranges {
		ranges, rangeIDs = append(ranges, protocol.RangeStatus{Route: protocol.Route{Descriptor: descriptor}}), append(rangeIDs, descriptor.ID)
	}
	response := &kaldenv1.ChangeNodesResponse{
		CanStop: blockers.RangeCount == 0, BlockingRangeCount: uint32(blockers.RangeCount), BlockingRanges: s.buildRangeInfos(client, ranges...),
	}
	switch {
	case state == placement.StateDraining && !response.CanStop:
		response.Refusal = fmt.Sprintf("%d ranges, among them %v, would have no majority of live, caught-up replicas without the nodes %v",
			blockers.RangeCount, rangeIDs[:min(len(rangeIDs), maxNamedBlockerCount)], stoppedNames)
	case state == placement.StateDecommissioning && remainingCount < minRemainingNodeCount:
		response.Refusal = fmt.Sprintf("%d live, active nodes would remain, expected at least %d: add a node first", remainingCount, minRemainingNodeCount)
	case state == placement.StateDecommissioning && !hasSeed:
		response.Refusal = fmt.Sprintf("no live, active node of seeds=%v would remain, so no process could start: first change the seeds of every process", s.settings.Seeds)
	}
	return response, nil
}
