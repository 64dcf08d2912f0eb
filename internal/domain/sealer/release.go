package sealer

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// attachmentJournalID is the journal whose head is the attachment. It has no items.
const attachmentJournalID = 1

// Release is a checkpoint that may be given to a client.
type Release struct {
	SignedCheckpoint []byte `json:"signed_checkpoint"`
	TreeSize         uint64 `json:"tree_size"`
	Timestamp        uint64 `json:"timestamp"`
}

func newRelease(head *Head) Release {
	return Release{SignedCheckpoint: head.SignedCheckpoint, TreeSize: head.Tree.Size, Timestamp: head.Timestamp}
}

// attachment names the backup that must store a checkpoint before its release. A cluster that is
// restored from that backup therefore extends every released checkpoint.
//
// Invariant: a head is released only if it was read before a read that found no attachment.
// PrepareBackup reads the head after the attachment exists, so its checkpoint covers all of those.
type attachment struct {
	Format int `json:"format"`
	// BackupID is zero if no backup is attached.
	BackupID uint64 `json:"backup_id"`
	// Release is the newest checkpoint that the backup has stored, or the head before it attached.
	Release Release `json:"release"`

	version uint64
}

func (s *Sealer) readAttachment(task *eventloop.Task, deadline time.Duration) (attachment, error) {
	stored, err := eventloop.Await(task, func(done func(txn.JournalHead, error)) {
		s.options.Transactions.ReadJournalHead(attachmentJournalID, deadline, done)
	})
	current := attachment{Format: journalFormat, version: stored.Version}
	if err == nil && stored.Version > 0 {
		err = json.Unmarshal(stored.Value, &current)
	}
	if err == nil && current.Format != journalFormat {
		err = fmt.Errorf("it has format=%d, but this binary supports %d", current.Format, journalFormat)
	}
	if err != nil {
		return attachment{}, fmt.Errorf("read the backup attachment: %w", err)
	}
	return current, nil
}

// updateAttachment stores the result of change, unless change returns false, and returns the attachment.
func (s *Sealer) updateAttachment(task *eventloop.Task, deadline time.Duration, change func(*attachment) bool) (attachment, error) {
	for {
		current, err := s.readAttachment(task, deadline)
		if err != nil || !change(&current) {
			return current, err
		}
		write := txn.JournalAppend{JournalID: attachmentJournalID, ExpectedVersion: current.version, HeadValue: protocol.EncodeJSON(current)}
		_, err = eventloop.Await(task, func(done func(txn.JournalHead, error)) { s.options.Transactions.AppendJournal(write, deadline, done) })
		if !errors.Is(err, txn.ErrJournalConflict) {
			return current, err
		}
	}
}

// ReadBackupTimestamp returns the timestamp up to which the attached backup is complete.
func (s *Sealer) ReadBackupTimestamp(task *eventloop.Task, deadline time.Duration) (timestamp uint64, isAttached bool, err error) {
	current, err := s.readAttachment(task, deadline)
	return current.Release.Timestamp, current.BackupID != 0, err
}

// GetRelease returns the newest checkpoint that may be released, given a head that was read earlier.
func (s *Sealer) GetRelease(task *eventloop.Task, head *Head, deadline time.Duration) (Release, error) {
	current, err := s.readAttachment(task, deadline)
	if err != nil || current.BackupID != 0 {
		return current.Release, err
	}
	return newRelease(head), nil
}

// WaitForRelease returns a releasable checkpoint whose tree holds every record that committed by timestamp.
func (s *Sealer) WaitForRelease(task *eventloop.Task, timestamp uint64, deadline time.Duration) (Release, error) {
	head, err := s.WaitForHead(task, timestamp, deadline)
	if err != nil {
		return Release{}, err
	}
	for {
		release, err := s.GetRelease(task, head, deadline)
		if err != nil || release.Timestamp >= timestamp {
			return release, err
		}
		if s.options.Loop.Now()+2*waitPollInterval >= deadline {
			return Release{}, fmt.Errorf("the attached backup has stored the log up to timestamp %d, not yet %d; check that `kalden backup run` is running: %w",
				release.Timestamp, timestamp, protocol.ErrDeadlineExceeded)
		}
		task.Sleep(waitPollInterval)
	}
}

// WaitForCurrentRelease returns a releasable checkpoint that holds every record that committed before the call.
func (s *Sealer) WaitForCurrentRelease(task *eventloop.Task, deadline time.Duration) (Release, error) {
	timestamp, err := s.getTimestamp(task, deadline)
	if err != nil {
		return Release{}, err
	}
	return s.WaitForRelease(task, timestamp, deadline)
}

// PrepareBackup returns the checkpoint that backup backupID should store next, and the ID of the
// attached backup, or zero. If shouldAttach is set and none is attached, it attaches backupID.
func (s *Sealer) PrepareBackup(task *eventloop.Task, backupID uint64, shouldAttach bool, deadline time.Duration) (next Release, attachedID uint64, err error) {
	head, err := s.WaitForHead(task, 0, deadline)
	if err != nil {
		return Release{}, 0, err
	}
	current, err := s.updateAttachment(task, deadline, func(current *attachment) bool {
		if !shouldAttach || current.BackupID != 0 {
			return false
		}
		current.BackupID, current.Release = backupID, newRelease(head)
		return true
	})
	if err == nil {
		head, err = s.ReadHead(task, deadline)
	}
	if err != nil {
		return Release{}, 0, err
	}
	return newRelease(head), current.BackupID, nil
}

// ConfirmBackup releases signedCheckpoint, which backup backupID has stored. It does nothing unless
// that backup is attached and the checkpoint is newer than the released one.
func (s *Sealer) ConfirmBackup(task *eventloop.Task, backupID uint64, signedCheckpoint []byte, deadline time.Duration) error {
	head, err := s.WaitForHead(task, 0, deadline)
	if err != nil {
		return err
	}
	checkpoint, err := evidence.OpenCheckpoint(signedCheckpoint, head.RootKey)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	if checkpoint.TreeSize > head.Tree.Size || checkpoint.Timestamp > head.Timestamp {
		return fmt.Errorf("%w: checkpoint with tree_size=%d timestamp=%d is ahead of the log", ErrInvalidArgument, checkpoint.TreeSize, checkpoint.Timestamp)
	}
	_, err = s.updateAttachment(task, deadline, func(current *attachment) bool {
		if current.BackupID != backupID || checkpoint.Timestamp <= current.Release.Timestamp {
			return false
		}
		current.Release = Release{SignedCheckpoint: signedCheckpoint, TreeSize: checkpoint.TreeSize, Timestamp: checkpoint.Timestamp}
		return true
	})
	return err
}

// DetachBackup makes the cluster release each checkpoint as soon as it is sealed.
func (s *Sealer) DetachBackup(task *eventloop.Task, deadline time.Duration) error {
	_, err := s.updateAttachment(task, deadline, func(current *attachment) bool {
		current.BackupID, current.Release = 0, Release{}
		return true
	})
	return err
}
