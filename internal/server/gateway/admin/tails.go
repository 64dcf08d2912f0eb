package admin

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// SetEvidenceTailCount changes the number of evidence tails. It works while placement is down.
func (s *Service) SetEvidenceTailCount(ctx context.Context, request *kaldenv1.SetEvidenceTailCountRequest) (*kaldenv1.SetEvidenceTailCountResponse, error) {
	if request.TailCount < 1 || request.TailCount > keyspace.MaxTailCount {
		return nil, status.Errorf(codes.InvalidArgument, "tail_count=%d must be from 1 to %d", request.TailCount, keyspace.MaxTailCount)
	}
	response, err := runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.SetEvidenceTailCountResponse, error) {
		err := s.core.SetTailCount(client, int(request.TailCount))
		return &kaldenv1.SetEvidenceTailCountResponse{TailCount: uint32(s.core.Transactions.GetTailSchedule().GetLatestCount())}, err
	})
	if errors.Is(err, core.ErrTailCountRefused) {
		err = status.Error(codes.FailedPrecondition, err.Error())
	}
	return response, err
}
