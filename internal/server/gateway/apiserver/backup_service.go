package apiserver

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/server/config"
)

type backupService struct {
	kaldenv1.UnimplementedBackupServer
	*Server
}

var backupRoles = map[string]config.Role{
	kaldenv1.Backup_PrepareBackup_FullMethodName:           config.RoleBackup,
	kaldenv1.Backup_ReadBackupLeaves_FullMethodName:        config.RoleBackup,
	kaldenv1.Backup_ScanUncommittedRequests_FullMethodName: config.RoleBackup,
	kaldenv1.Backup_ScanUnsealed_FullMethodName:            config.RoleBackup,
	kaldenv1.Backup_ConfirmBackup_FullMethodName:           config.RoleBackup,
	kaldenv1.Backup_SignSnapshotCatalog_FullMethodName:     config.RoleBackup,
	kaldenv1.Backup_AttestManifest_FullMethodName:          config.RoleBackup,
	kaldenv1.Backup_GetBackupAttachment_FullMethodName:     config.RoleAdmin,
	kaldenv1.Backup_DetachBackup_FullMethodName:            config.RoleAdmin,
}

// runBackupCall runs the method that implements a call.
func runBackupCall[Request, Response any](
	ctx context.Context, s *backupService, request Request, method func(*eventloop.Task, Request, time.Duration) (Response, error),
) (Response, error) {
	return runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (Response, error) {
		return method(task, request, deadline)
	})
}

// readBackupPage is runBackupCall for a call that passes admission control.
func readBackupPage[Request, Response any](
	ctx context.Context, s *backupService, request Request, method func(*eventloop.Task, Request, time.Duration) (Response, error),
) (Response, error) {
	return runLogTask(ctx, s.Server, pageCost, func(task *eventloop.Task, deadline time.Duration) (Response, error) {
		return method(task, request, deadline)
	})
}

func (s *backupService) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest) (*kaldenv1.PrepareBackupResponse, error) {
	response, err := runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.PrepareBackupResponse, error) {
		rootTimestamp := s.core.Proofs.GetLastHead().Newest.CutoffTimestamp // Its record precedes the response's current_timestamp.
		response, err := s.core.Backup.PrepareBackup(task, request, deadline)
		if err == nil {
			response.StateRootTimestamp = rootTimestamp
		}
		return response, err
	})
	if err != nil {
		return nil, err
	}
	response.Identities = s.readIdentities()
	return response, nil
}

// readIdentities returns nil for an unreadable file. That must not stop the backup, which then keeps the identities that it has.
func (s *backupService) readIdentities() []byte {
	identities, err := config.ReadIdentities(s.credentialsFile)
	if err != nil {
		slog.Error("cannot read the identities for a backup", "error", err)
	}
	return identities
}

func (s *backupService) AttestManifest(ctx context.Context, request *kaldenv1.AttestManifestRequest) (*kaldenv1.AttestManifestResponse, error) {
	identities := s.readIdentities()
	return runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.AttestManifestResponse, error) {
		return s.core.Backup.AttestManifest(task, request, identities, deadline)
	})
}

func (s *backupService) selectReader(ctx context.Context) *backupsource.Service {
	if slices.Contains(metadata.ValueFromIncomingContext(ctx, backupsource.UnpacedHeader), "true") {
		return s.core.Backup.GetUnpaced()
	}
	return s.core.Backup
}

func (s *backupService) ReadBackupLeaves(ctx context.Context, request *kaldenv1.ReadBackupLeavesRequest) (*kaldenv1.ReadBackupLeavesResponse, error) {
	return readBackupPage(ctx, s, request, s.selectReader(ctx).ReadBackupLeaves)
}

func (s *backupService) ScanUncommittedRequests(ctx context.Context, request *kaldenv1.ScanUncommittedRequestsRequest) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	return readBackupPage(ctx, s, request, s.selectReader(ctx).ScanUncommittedRequests)
}

func (s *backupService) ScanUnsealed(ctx context.Context, request *kaldenv1.ScanUnsealedRequest) (*kaldenv1.ScanUnsealedResponse, error) {
	return readBackupPage(ctx, s, request, s.selectReader(ctx).ScanUnsealed)
}

func (s *backupService) ConfirmBackup(ctx context.Context, request *kaldenv1.ConfirmBackupRequest) (*kaldenv1.ConfirmBackupResponse, error) {
	return runBackupCall(ctx, s, request, s.core.Backup.ConfirmBackup)
}

func (s *backupService) SignSnapshotCatalog(ctx context.Context, request *kaldenv1.SignSnapshotCatalogRequest) (*kaldenv1.SignSnapshotCatalogResponse, error) {
	return runBackupCall(ctx, s, request, s.core.Backup.SignSnapshotCatalog)
}

func (s *backupService) GetBackupAttachment(ctx context.Context, request *kaldenv1.GetBackupAttachmentRequest) (*kaldenv1.BackupAttachment, error) {
	return runBackupCall(ctx, s, request, s.core.Backup.GetBackupAttachment)
}

func (s *backupService) DetachBackup(ctx context.Context, request *kaldenv1.DetachBackupRequest) (*kaldenv1.DetachBackupResponse, error) {
	return runBackupCall(ctx, s, request, s.core.Backup.DetachBackup)
}
