package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/config"
)

// ListProcesses returns what the nodes and gateways last reported about themselves.
func (s *Service) ListProcesses(ctx context.Context, _ *kaldenv1.ListProcessesRequest) (*kaldenv1.ListProcessesResponse, error) {
	list, err := runAdminTask(ctx, s, placement.Client.ListProcesses)
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ListProcessesResponse{ClusterVersion: uint32(list.Version), Seeds: list.Seeds}
	for _, process := range list.Processes {
		info := &kaldenv1.ProcessInfo{Name: process.Name, Kind: "node", IsLive: process.IsLive, WireVersion: uint32(process.Version), Attributes: process.Attributes}
		if process.IsGateway {
			info.Kind = "gateway"
		}
		response.Processes = append(response.Processes, info)
	}
	return response, nil
}

// maxServerGeneration leaves room above it: a connection carries 63 bits.
const maxServerGeneration uint64 = 1 << 62

// RemoveGateway makes the cluster forget a gateway that has stopped.
func (s *Service) RemoveGateway(ctx context.Context, request *kaldenv1.RemoveGatewayRequest) (*kaldenv1.RemoveGatewayResponse, error) {
	if err := config.ValidateName("name", request.Name); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if generation := request.MinServerGeneration; generation > maxServerGeneration || generation == 0 && request.IsReplaced {
		return nil, status.Errorf(codes.InvalidArgument, "min_server_generation=%d must be at most %d, and not zero with is_replaced", generation, maxServerGeneration)
	}
	return runAdminTask(ctx, s, func(client placement.Client) (_ *kaldenv1.RemoveGatewayResponse, err error) {
		if request.MinServerGeneration > 0 {
			err = client.RaiseGatewayGeneration(request.Name, request.MinServerGeneration, request.IsReplaced, s.core.Transactions)
		} else {
			err = client.RemoveGateway(request.Name, request.IsPermanent, s.core.Transactions)
		}
		return &kaldenv1.RemoveGatewayResponse{}, err
	})
}

func listDifferences(differences []placement.Difference) (list []*kaldenv1.ProcessDifference) {
	for _, difference := range differences {
		list = append(list, &kaldenv1.ProcessDifference{
			Attribute: difference.Attribute, Value: difference.Value, ExpectedValue: difference.ExpectedValue, Processes: difference.Names,
		})
	}
	return list
}
