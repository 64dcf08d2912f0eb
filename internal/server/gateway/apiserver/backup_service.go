package apiserver

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/config"
)

type backupService struct {
	kaldenv1.UnimplementedBackupServer
	*Server
}

var backupRoles = map[string]config.Role{
	kaldenv1.Backup_PrepareBackup_FullMethodName:           config.RoleBackup,
	kaldenv1.Backup_ScanUncommittedRequests_FullMethodName: config.RoleBackup,
	kaldenv1.Backup_ConfirmBackup_FullMethodName:           config.RoleBackup,
	kaldenv1.Backup_DetachBackup_FullMethodName:            config.RoleAdmin,
}

var errNoBackupID = status.Error(codes.InvalidArgument, "backup_id=0: an ID is required")

func (s *backupService) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest) (*kaldenv1.PrepareBackupResponse, error) {
	if request.BackupId == 0 {
		return nil, errNoBackupID
	}
	return runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.PrepareBackupResponse, error) {
		if request.Wait {
			if _, err := s.core.Sealer.WaitForCurrentHead(task, deadline); err != nil {
				return nil, err
			}
		}
		next, attachedID, err := s.core.Sealer.PrepareBackup(task, request.BackupId, request.Attach, deadline)
		return &kaldenv1.PrepareBackupResponse{Checkpoint: newSignedCheckpoint(next), AttachedBackupId: attachedID}, err
	})
}

func (s *backupService) ScanUncommittedRequests(
	ctx context.Context, request *kaldenv1.ScanUncommittedRequestsRequest,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	if request.MaxTimestamp == 0 {
		return nil, status.Error(codes.InvalidArgument, "max_timestamp=0: a bound is required")
	}
	if err := validateAuditToken(request.PageToken, keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey()); err != nil {
		return nil, err
	}
	scan := txn.Scan{StartKey: request.PageToken, MinTimestamp: request.MinTimestamp, Timestamp: request.MaxTimestamp}
	page, err := runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (txn.Page[txn.UncommittedRequest], error) {
		return eventloop.Await(task, func(done func(txn.Page[txn.UncommittedRequest], error)) {
			s.core.Transactions.ScanUncommittedRequests(scan, deadline, done)
		})
	})
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ScanUncommittedRequestsResponse{}
	for _, row := range page.Items {
		response.Requests = append(response.Requests, &kaldenv1.UncommittedRequest{
			RequestDigest: row.Digest[:], Cancelled: row.State == mvcc.RequestCancelled, Timestamp: row.Timestamp,
			StartTimestamp: row.StartTimestamp, Fingerprint: row.Fingerprint, Reason: row.Reason,
		})
	}
	if page.Next != nil {
		response.NextPageToken = page.Next.StartKey
	}
	return response, nil
}

func (s *backupService) ConfirmBackup(ctx context.Context, request *kaldenv1.ConfirmBackupRequest) (*kaldenv1.ConfirmBackupResponse, error) {
	if request.BackupId == 0 {
		return nil, errNoBackupID
	}
	return runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.ConfirmBackupResponse, error) {
		return &kaldenv1.ConfirmBackupResponse{}, s.core.Sealer.ConfirmBackup(task, request.BackupId, []byte(request.Checkpoint), deadline)
	})
}

func (s *backupService) DetachBackup(ctx context.Context, _ *kaldenv1.DetachBackupRequest) (*kaldenv1.DetachBackupResponse, error) {
	return runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.DetachBackupResponse, error) {
		return &kaldenv1.DetachBackupResponse{}, s.core.Sealer.DetachBackup(task, deadline)
	})
}
