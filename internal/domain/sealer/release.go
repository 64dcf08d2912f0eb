package sealer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// ErrBackupBehind reports that the deadline passed while a release waited for the attached backup.
var ErrBackupBehind = errors.New("the attached backup is behind")

// Release is a checkpoint that may be given to a client.
type Release struct {
	SignedCheckpoint []byte `json:"signed_checkpoint"`
	TreeSize         uint64 `json:"tree_size"`
	Timestamp        uint64 `json:"timestamp"`
}

func newRelease(head *Head) Release {
	return Release{SignedCheckpoint: head.SignedCheckpoint, TreeSize: head.Tree.Size, Timestamp: head.Timestamp}
}

// GetRelease returns the newest checkpoint that may be released, given a head that was read earlier.
func (s *Sealer) GetRelease(task *eventloop.Task, head *Head, deadline time.Duration) (Release, error) {
	current, err := s.ReadAttachment(task, deadline)
	if err != nil || current.BackupID != 0 {
		return current.Release, err
	}
	return newRelease(head), nil
}

// WaitForRelease returns a releasable checkpoint whose tree holds every record that committed by timestamp.
func (s *Sealer) WaitForRelease(task *eventloop.Task, timestamp uint64, deadline time.Duration) (Release, error) {
	// backupErr is kept across reads, because the deadline can end any of them.
	var backupErr error
	for minTimestamp := uint64(0); ; minTimestamp = timestamp {
		head, err := s.WaitForHead(task, minTimestamp, deadline)
		if err != nil {
			return Release{}, cmp.Or(backupErr, err)
		}
		release, err := s.GetRelease(task, head, deadline)
		if err != nil {
			return Release{}, cmp.Or(backupErr, err)
		}
		if release.Timestamp >= timestamp {
			return release, nil
		}
		// Of the sealer and the backup, the cause is the one that is further behind its input.
		if release.Timestamp < head.Timestamp && head.Timestamp+(head.Timestamp-release.Timestamp) > timestamp {
			backupErr = fmt.Errorf("%w: it has stored the log up to timestamp %d, not yet %d; check that `kalden backup run` is running, and read its log",
				ErrBackupBehind, release.Timestamp, timestamp)
		}
		if head.Timestamp >= timestamp {
			if s.options.Loop.Now()+waitPollInterval >= deadline {
				return Release{}, backupErr
			}
			task.Sleep(waitPollInterval)
		}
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
