package apiserver

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/server/config"
)

type cosigningService struct {
	kaldenv1.UnimplementedCosigningServer
	*Server
}

var cosigningRoles = map[string]config.Role{
	kaldenv1.Cosigning_GetCheckpointToCosign_FullMethodName: config.RoleWitness,
	kaldenv1.Cosigning_GetProofToCosign_FullMethodName:      config.RoleWitness,
	kaldenv1.Cosigning_ReportCosigning_FullMethodName:       config.RoleWitness,
	kaldenv1.Cosigning_DetachWitnesses_FullMethodName:       config.RoleAdmin,
}

func (s *Server) newCosigningService() service {
	return newService(&kaldenv1.Cosigning_ServiceDesc, &cosigningService{Server: s}, cosigningRoles, kaldenv1.NewCosigningClient, kaldenv1.RegisterCosigningHandlerClient)
}

func (s *cosigningService) GetCheckpointToCosign(ctx context.Context, request *kaldenv1.GetCheckpointToCosignRequest) (*kaldenv1.SignedCheckpoint, error) {
	head, err := runEvidenceTask(ctx, s.Server, s.core.Sealer.ReadHead)
	if err != nil {
		return nil, err
	}
	if head.IsFork && !request.AllowFork {
		return nil, status.Error(codes.FailedPrecondition, "this cluster was restored with --allow-fork, and a witness that cosigns it never cosigns the original log again; "+
			"if it replaces that log for good, give `kalden witness run` --allow-fork")
	}
	return (&evidenceService{Server: s.Server}).GetCheckpoint(ctx, &kaldenv1.GetCheckpointRequest{})
}

func (s *cosigningService) GetProofToCosign(ctx context.Context, request *kaldenv1.GetConsistencyProofRequest) (*kaldenv1.ConsistencyProof, error) {
	return (&evidenceService{Server: s.Server}).GetConsistencyProof(ctx, request)
}

func (s *cosigningService) ReportCosigning(ctx context.Context, request *kaldenv1.ReportCosigningRequest) (*kaldenv1.ReportCosigningResponse, error) {
	return runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.ReportCosigningResponse, error) {
		return s.core.Sealer.ReportCosigning(task, request, deadline)
	})
}

func (s *cosigningService) DetachWitnesses(ctx context.Context, request *kaldenv1.DetachWitnessesRequest) (*kaldenv1.DetachWitnessesResponse, error) {
	return runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.DetachWitnessesResponse, error) {
		return s.core.Sealer.DetachWitnesses(task, request, deadline)
	})
}
