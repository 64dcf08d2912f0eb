package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
)

// PreferRacks replaces the order in which racks hold the leaders. It returns once that is replicated.
func (s *Service) PreferRacks(ctx context.Context, request *kaldenv1.PreferRacksRequest) (*kaldenv1.PreferRacksResponse, error) {
	if request.Clear == (len(request.Racks) > 0) {
		return nil, status.Errorf(codes.InvalidArgument, "racks has %d elements and clear=%t, expected either racks or clear", len(request.Racks), request.Clear)
	}
	if err := placement.ValidatePreferredRacks("racks", request.Racks); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.PreferRacksResponse, error) {
		if err := client.PreferRacks(request.Racks); err != nil {
			return nil, err
		}
		stored, err := client.SupersedeLostRacks(request.Racks)
		if err == nil {
			s.core.Recovery.ObserveRackPreference(stored)
		}
		return &kaldenv1.PreferRacksResponse{PreferredRacks: request.Racks}, err
	})
}

// GetGatewayRank returns the gateway_rank of stream responses. It is safe for concurrent use.
func (s *Service) GetGatewayRank() uint32 { return s.gatewayRank.Load() }
