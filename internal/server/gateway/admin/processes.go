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

// RemoveGateway makes the cluster forget a gateway that has stopped.
func (s *Service) RemoveGateway(ctx context.Context, request *kaldenv1.RemoveGatewayRequest) (*kaldenv1.RemoveGatewayResponse, error) {
	if err := config.ValidateName("name", request.Name); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.RemoveGatewayResponse, error) {
		return &kaldenv1.RemoveGatewayResponse{}, client.RemoveGateway(request.Name, request.IsPermanent)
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
