package apiserver

import (
	"context"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

type historyService struct {
	kaldenv1.UnimplementedHistoryServer
	calls *backupService
}

var historyRoles = map[string]config.Role{
	kaldenv1.History_GetHistory_FullMethodName:     config.RoleAdmin,
	kaldenv1.History_AttachHistory_FullMethodName:  config.RoleAdmin,
	kaldenv1.History_ConfirmHistory_FullMethodName: config.RoleAdmin,
}

func (s *Server) newHistoryService() service {
	implementation := &historyService{calls: &backupService{Server: s}}
	return newService(&kaldenv1.History_ServiceDesc, implementation, historyRoles, kaldenv1.NewHistoryClient, kaldenv1.RegisterHistoryHandlerClient)
}

func (s *historyService) GetHistory(ctx context.Context, request *kaldenv1.GetHistoryRequest) (*kaldenv1.GetHistoryResponse, error) {
	return runBackupCall(ctx, s.calls, request, s.calls.core.History.GetHistory)
}

func (s *historyService) AttachHistory(ctx context.Context, request *kaldenv1.AttachHistoryRequest) (*kaldenv1.AttachHistoryResponse, error) {
	return readBackupPage(ctx, s.calls, request, s.calls.core.History.AttachHistory)
}

func (s *historyService) ConfirmHistory(ctx context.Context, request *kaldenv1.ConfirmHistoryRequest) (*kaldenv1.HistoryStatus, error) {
	return runBackupCall(ctx, s.calls, request, s.calls.core.History.ConfirmHistory)
}
