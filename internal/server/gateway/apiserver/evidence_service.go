package apiserver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const maxRecordPageSize = 4096

type evidenceService struct {
	kaldenv1.UnimplementedEvidenceServer
	*Server
}

var evidenceRoles = map[string]config.Role{
	kaldenv1.Evidence_GetCheckpoint_FullMethodName:       authentication.LogReaderRole,
	kaldenv1.Evidence_GetConsistencyProof_FullMethodName: authentication.LogReaderRole,
	kaldenv1.Evidence_GetReceipt_FullMethodName:          config.RoleRead,
	kaldenv1.Evidence_GetSigningKey_FullMethodName:       authentication.KeyReaderRole,
	kaldenv1.Evidence_ListAdminActions_FullMethodName:    authentication.ActionReaderRole,
	kaldenv1.Evidence_ListSealedRecords_FullMethodName:   config.RoleAudit,
	kaldenv1.Evidence_ScanAccounts_FullMethodName:        config.RoleAudit,
	kaldenv1.Evidence_ScanCells_FullMethodName:           config.RoleAudit,
	kaldenv1.Evidence_ScanEntries_FullMethodName:         config.RoleAudit,
	kaldenv1.Evidence_ScanRequests_FullMethodName:        config.RoleAudit,
	kaldenv1.Evidence_CountHistoryRecords_FullMethodName: config.RoleAudit,
	kaldenv1.Evidence_ScanRequestCopies_FullMethodName:   config.RoleAudit,
	kaldenv1.Evidence_ReadAuditRows_FullMethodName:       config.RoleAudit,
	kaldenv1.Evidence_ComputeChecksums_FullMethodName:    config.RoleAudit,
	kaldenv1.Evidence_RevokeSigningKey_FullMethodName:    config.RoleAdmin,
}

// runEvidenceTask is core.RunTask with the errors of packages sealer and txn mapped to status codes.
func runEvidenceTask[T any](ctx context.Context, s *Server, body func(task *eventloop.Task, deadline time.Duration) (T, error)) (T, error) {
	value, err := core.RunTask(ctx, s.core, body)
	return value, convertEvidenceError(err)
}

func convertEvidenceError(err error) error {
	switch {
	case errors.Is(err, sealer.ErrInvalidArgument), errors.Is(err, txn.ErrFutureTimestamp):
		err = status.Error(codes.InvalidArgument, err.Error())
	case errors.Is(err, sealer.ErrLostHistory), errors.Is(err, proofs.ErrNoRoot), errors.Is(err, sealer.ErrNoWitnesses), errors.Is(err, history.ErrNoSnapshotRestore):
		err = status.Error(codes.FailedPrecondition, err.Error())
	case errors.Is(err, txn.ErrNotFound):
		err = status.Error(codes.NotFound, err.Error())
	case errors.Is(err, txn.ErrUnavailable), errors.Is(err, txn.ErrCannotSign), errors.Is(err, sealer.ErrBackupBehind),
		errors.Is(err, proofs.ErrRootUnavailable), errors.Is(err, sealer.ErrWitnessesBehind):
		err = status.Error(codes.Unavailable, err.Error())
	}
	return err
}

func newSignedCheckpoint(release sealer.Release) *kaldenv1.SignedCheckpoint {
	return &kaldenv1.SignedCheckpoint{Checkpoint: string(release.SignedCheckpoint), TreeSize: release.TreeSize, Timestamp: release.Timestamp}
}

func (s *evidenceService) GetCheckpoint(ctx context.Context, request *kaldenv1.GetCheckpointRequest) (*kaldenv1.SignedCheckpoint, error) {
	// Every attempt waits for the same timestamp. A slow backup or witness might never reach that of the latest.
	var timestamp uint64
	release, err := waitForEvidence(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (_ sealer.Release, err error) {
		if request.Wait && timestamp == 0 {
			if timestamp, err = eventloop.Await(task, func(done func(uint64, error)) { s.core.Transactions.GetTimestamp(deadline, done) }); err != nil {
				return sealer.Release{}, err
			}
		}
		if request.Cosigned {
			return s.core.Sealer.WaitForCosigned(task, timestamp, deadline)
		}
		return s.core.Sealer.WaitForRelease(task, timestamp, deadline)
	})
	if err != nil {
		return nil, err
	}
	return newSignedCheckpoint(release), nil
}

func (s *evidenceService) GetConsistencyProof(ctx context.Context, request *kaldenv1.GetConsistencyProofRequest) (*kaldenv1.ConsistencyProof, error) {
	proof, err := runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (tlog.TreeProof, error) {
		return s.core.Sealer.ProveConsistency(task, request.OldTreeSize, request.NewTreeSize, deadline)
	})
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ConsistencyProof{}
	for _, hash := range proof {
		response.Hashes = append(response.Hashes, hash[:])
	}
	return response, nil
}

func (s *evidenceService) ListSealedRecords(ctx context.Context, request *kaldenv1.ListSealedRecordsRequest) (*kaldenv1.ListSealedRecordsResponse, error) {
	if request.PageSize > maxRecordPageSize {
		return nil, status.Errorf(codes.InvalidArgument, "page_size=%d exceeds %d", request.PageSize, maxRecordPageSize)
	}
	if request.Cursor != "" && request.StartIndex != 0 {
		return nil, status.Errorf(codes.InvalidArgument, "start_index=%d must not be given with a cursor", request.StartIndex)
	}
	count := cmp.Or(int(request.PageSize), evidence.BundleSize)
	readPage := func(task *eventloop.Task, deadline time.Duration) (sealer.ReleasedPage, error) {
		return s.core.Sealer.ReadReleasedLeaves(task, request.StartIndex, count, deadline)
	}
	if request.Cursor != "" {
		cursor, err := sealer.ParseCursor(request.Cursor)
		if err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		readPage = func(task *eventloop.Task, deadline time.Duration) (sealer.ReleasedPage, error) {
			return s.core.Sealer.ReadAfterCursor(task, *cursor, count, deadline)
		}
	}
	page, err := runBulkTask(ctx, s.Server, pageCost, readPage)
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ListSealedRecordsResponse{
		NextIndex: page.Prefix.Size, Checkpoint: newSignedCheckpoint(page.Release), NextCursor: sealer.NewCursor(page.Prefix, page.Leaves).String(),
	}
	for _, leaf := range page.Leaves {
		record := &kaldenv1.SealedRecord{Index: response.NextIndex, Leaf: leaf}
		if !request.LeavesOnly {
			if err := decodeSealedRecord(record); err != nil {
				return nil, status.Errorf(codes.DataLoss, "record %d: %v", record.Index, err)
			}
		}
		response.Records, response.NextIndex = append(response.Records, record), response.NextIndex+1
	}
	return response, nil
}

func (s *evidenceService) GetSigningKey(ctx context.Context, request *kaldenv1.GetSigningKeyRequest) (*kaldenv1.SigningKey, error) {
	keyID, err := evidence.ParseKeyID(request.KeyId)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	certificate, err := runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (*evidence.KeyChange, error) {
		return s.core.Sealer.ReadCertificate(task, keyID, deadline)
	})
	if err != nil {
		return nil, err
	}
	return &kaldenv1.SigningKey{
		KeyId: keyID.String(), Name: certificate.Name, Purpose: certificate.Purpose.String(),
		PublicKey: string(evidence.EncodePublicKey(certificate.PublicKey)), Certificate: certificate.AppendBody(nil),
	}, nil
}

func (s *evidenceService) RevokeSigningKey(ctx context.Context, request *kaldenv1.RevokeSigningKeyRequest) (*kaldenv1.RevokeSigningKeyResponse, error) {
	revocation, err := evidence.ParseKeyChange(request.Revocation)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "revocation: %v", err)
	}
	identity := authentication.GetCaller(ctx).Identity
	result, err := runEvidenceTask(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (txn.Result, error) {
		if err := s.core.Sealer.RecordCertificate(task, request.Certificate, revocation, deadline); err != nil {
			return txn.Result{}, err
		}
		return s.core.Sealer.RevokeKey(task, revocation, identity, deadline)
	})
	if err != nil {
		return nil, err
	}
	return &kaldenv1.RevokeSigningKeyResponse{KeyId: revocation.GetKeyID().String(), TransferId: result.StartTimestamp, CommitTimestamp: result.Timestamp}, nil
}
