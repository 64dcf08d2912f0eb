package backupsource

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// The methods in this file implement the calls of the same names in backup.proto.

const (
	maxBackupLeafCount = 4096
	// MaxUndecidedCount records of the largest size fit in one response.
	MaxUndecidedCount = 48
)

var errNoBackupID = fmt.Errorf("%w: backup_id=0: an ID is required", sealer.ErrInvalidArgument)

// PrepareBackup returns the checkpoint that a backup should store next. If the response names that backup
// as attached, the checkpoint covers every one that has been released or can be without its confirmation.
func (s *Service) PrepareBackup(task *eventloop.Task, request *kaldenv1.PrepareBackupRequest, deadline time.Duration) (*kaldenv1.PrepareBackupResponse, error) {
	if request.BackupId == 0 {
		return nil, errNoBackupID
	}
	timestamp, err := s.log.GetTimestamp(task, deadline)
	if err == nil && request.Attach {
		err = s.log.UpdateAttachment(task, deadline, func(current *sealer.Attachment) bool {
			isAllowed := current.Epoch == request.Epoch && (current.BackupID == 0 || current.BackupID == request.BackupId)
			current.BackupID, current.Epoch, current.FirstTimestamp = request.BackupId, current.Epoch+1, cmp.Or(current.FirstTimestamp, timestamp)
			return isAllowed
		})
	}
	if err != nil {
		return nil, err
	}
	current, err := s.log.ReadAttachment(task, deadline)
	if err != nil {
		return nil, err
	}
	var minTimestamp uint64
	if request.Wait {
		minTimestamp = timestamp
	}
	head, err := s.log.WaitForHead(task, minTimestamp, deadline)
	if err != nil {
		return nil, err
	}
	progress, err := s.history.ReadHistory(task, deadline)
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.PrepareBackupResponse{
		ClusterId:        s.options.ClusterID,
		Checkpoint:       &kaldenv1.SignedCheckpoint{Checkpoint: string(head.SignedCheckpoint), TreeSize: head.Tree.Size, Timestamp: head.Timestamp},
		AttachedBackupId: current.BackupID, Epoch: current.Epoch, CurrentTimestamp: timestamp, MinUnsealedTimestamp: max(head.RescanTimestamp, 1),
		IsFork: head.IsFork, IsRestored: head.IsRestored,
		CanAttest: !s.log.HasRevokedCheckpointKey(),
	}
	s.describeSnapshotSigning(head, response)
	if !progress.IsAttached() {
		response.Base = progress.BackupBase
	}
	if current.ConfirmedTimestamp == current.Release.Timestamp {
		response.ConfirmedTreeSize, response.ConfirmedTimestamp = current.Release.TreeSize, current.Release.Timestamp
	}
	return response, nil
}

// ReadBackupLeaves reads sealed records, released or not.
func (s *Service) ReadBackupLeaves(task *eventloop.Task, request *kaldenv1.ReadBackupLeavesRequest, deadline time.Duration) (*kaldenv1.ReadBackupLeavesResponse, error) {
	if request.Count == 0 || request.Count > maxBackupLeafCount {
		return nil, fmt.Errorf("%w: count=%d is not between 1 and %d", sealer.ErrInvalidArgument, request.Count, maxBackupLeafCount)
	}
	page, err := s.log.ReadLeaves(task, s.pacing, request.StartIndex, int(request.Count), deadline)
	return &kaldenv1.ReadBackupLeavesResponse{Leaves: page.Leaves}, err
}

// ScanUnsealed reads a page of the outcomes that the sealer may not have reached.
func (s *Service) ScanUnsealed(task *eventloop.Task, request *kaldenv1.ScanUnsealedRequest, deadline time.Duration) (*kaldenv1.ScanUnsealedResponse, error) {
	page, err := s.readAttempts(task, request, deadline)
	response := &kaldenv1.ScanUnsealedResponse{ListsInferred: true}
	if err == nil && len(request.UndecidedTimestamps) > 0 {
		err = s.decideByAccounts(task, page.Items, response, deadline)
	}
	for _, row := range page.Items {
		switch {
		case row.Committed != nil:
			response.Leaves = append(response.Leaves, evidence.AppendLeaf(nil, row.Committed.CommitTimestamp, row.Committed.Value))
		case row.Uncommitted != nil:
			response.Requests = append(response.Requests, convertUncommitted(*row.Uncommitted))
		default:
			response.UndecidedTimestamps = append(response.UndecidedTimestamps, row.StartTimestamp)
		}
	}
	if page.Next != nil {
		response.NextPageToken = page.Next.StartKey
	}
	if err == nil && len(request.Attestation) > 0 {
		response.Attestation, err = s.attestUnsealed(task, request, response, deadline)
	}
	return response, err
}

func (s *Service) readAttempts(task *eventloop.Task, request *kaldenv1.ScanUnsealedRequest, deadline time.Duration) (page txn.Page[mvcc.AttemptRow], err error) {
	if request.DiscardsOutcomes {
		return page, nil
	}
	if timestamps := request.UndecidedTimestamps; len(timestamps) > 0 {
		if len(timestamps) > MaxUndecidedCount || slices.Contains(timestamps, 0) {
			return page, fmt.Errorf("%w: undecided_timestamps has a zero, or length=%d above %d", sealer.ErrInvalidArgument, len(timestamps), MaxUndecidedCount)
		}
		pages, err := eventloop.Await(task, func(done func([]txn.Page[mvcc.AttemptRow], error)) {
			s.transactions.ReadAttempts(timestamps, deadline, done)
		})
		for _, single := range pages {
			page.Items = append(page.Items, single.Items...)
		}
		return page, err
	}
	if request.MaxTimestamp < max(request.MinTimestamp, 1) {
		return page, fmt.Errorf("%w: max_timestamp=%d is zero or below min_timestamp=%d", sealer.ErrInvalidArgument, request.MaxTimestamp, request.MinTimestamp)
	}
	scan := txn.Scan{StartKey: request.PageToken, MinTimestamp: request.MinTimestamp, Timestamp: request.MaxTimestamp}
	if err := sealer.ValidateEvidenceToken(scan); err != nil {
		return page, err
	}
	return eventloop.Await(task, func(done func(txn.Page[mvcc.AttemptRow], error)) {
		s.getReadClient().ScanAttempts(scan, deadline, done)
	})
}

// ConfirmBackup releases a checkpoint that a backup has stored. It does nothing unless that backup is
// attached and the checkpoint is newer than the released one.
func (s *Service) ConfirmBackup(task *eventloop.Task, request *kaldenv1.ConfirmBackupRequest, deadline time.Duration) (*kaldenv1.ConfirmBackupResponse, error) {
	if request.BackupId == 0 {
		return nil, errNoBackupID
	}
	head, err := s.log.WaitForHead(task, 0, deadline)
	if err != nil {
		return nil, err
	}
	if len(request.RestoreNotice) > 0 {
		return &kaldenv1.ConfirmBackupResponse{}, s.log.ApplyRestoreNotice(task, request.BackupId, request.RestoreNotice, deadline)
	}
	checkpoint, err := evidence.OpenCheckpoint([]byte(request.Checkpoint), head.RootKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", sealer.ErrInvalidArgument, err)
	}
	if checkpoint.TreeSize > head.Tree.Size || checkpoint.Timestamp > head.Timestamp {
		return nil, fmt.Errorf("%w: checkpoint with tree_size=%d timestamp=%d is ahead of the log", sealer.ErrInvalidArgument, checkpoint.TreeSize, checkpoint.Timestamp)
	}
	if err := s.log.CheckOwnCheckpoint(task, checkpoint, deadline); err != nil {
		return nil, err
	}
	return &kaldenv1.ConfirmBackupResponse{}, s.log.UpdateAttachment(task, deadline, func(current *sealer.Attachment) bool {
		if current.BackupID != request.BackupId || checkpoint.Timestamp <= current.Release.Timestamp {
			return false
		}
		current.Release = sealer.Release{SignedCheckpoint: []byte(request.Checkpoint), TreeSize: checkpoint.TreeSize, Timestamp: checkpoint.Timestamp}
		current.ScanTimestamp, current.ConfirmedTimestamp, current.ChangeTimestamp = request.ScanTimestamp, checkpoint.Timestamp, request.ChangeTimestamp
		current.SnapshotTimestamp, current.HeadTreeSize, current.HeadRescanTimestamp = request.SnapshotTimestamp, head.Tree.Size, head.RescanTimestamp
		return true
	})
}

// GetBackupAttachment returns the attached backup.
func (s *Service) GetBackupAttachment(task *eventloop.Task, _ *kaldenv1.GetBackupAttachmentRequest, deadline time.Duration) (*kaldenv1.BackupAttachment, error) {
	current, err := s.log.ReadAttachment(task, deadline)
	return &kaldenv1.BackupAttachment{BackupId: current.BackupID, Epoch: current.Epoch, ClusterId: s.options.ClusterID}, err
}

// DetachBackup makes the cluster release each checkpoint as soon as it is sealed.
func (s *Service) DetachBackup(task *eventloop.Task, request *kaldenv1.DetachBackupRequest, deadline time.Duration) (*kaldenv1.DetachBackupResponse, error) {
	var epochErr error
	err := s.log.UpdateAttachment(task, deadline, func(current *sealer.Attachment) bool {
		if current.Epoch != request.Epoch {
			if current.BackupID != 0 {
				epochErr = fmt.Errorf("%w: epoch=%d is not that of the attached backup, %d; stop `kalden backup run` before detaching",
					sealer.ErrInvalidArgument, request.Epoch, current.Epoch)
			}
			return false
		}
		current.Detach()
		return true
	})
	return &kaldenv1.DetachBackupResponse{}, cmp.Or(err, epochErr)
}
