package admin

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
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
			OperationsPerSecond: uint32(node.Load), AvailableBytes: node.AvailableBytes, TotalBytes: node.TotalBytes, StartTime: node.StartTime, Role: string(node.Role),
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
		execute := client.ChangeNodes
		if request.DryRun {
			execute = client.CheckNodeChange
		}
		check, err := execute(placement.NodeChange{Names: slices.Sorted(maps.Keys(isNamed)), State: state})
		if err != nil {
			return nil, err
		}
		if check.Refusal != "" && !request.DryRun {
			return nil, status.Error(codes.FailedPrecondition, check.Refusal)
		}
		var ranges []protocol.RangeStatus
		for _, descriptor := range check.BlockingRanges {
			ranges = append(ranges, protocol.RangeStatus{Route: protocol.Route{Descriptor: descriptor}})
		}
		return &kaldenv1.ChangeNodesResponse{
			CanStop: check.BlockingRangeCount == 0, Refusal: check.Refusal, HasDisjointRanges: check.HasDisjointRanges,
			BlockingRangeCount: uint32(check.BlockingRangeCount), BlockingRanges: s.buildRangeInfos(client, ranges...),
		}, nil
	})
}
