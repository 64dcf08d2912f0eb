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
		s.releasedTimestamp = release.Timestamp
		if release.Timestamp >= timestamp {
			return release, nil
		}
		// Of the sealer and the backup, the cause is the one that is further behind its input.
		if release.Timestamp < head.Timestamp && head.Timestamp+(head.Timestamp-release.Timestamp) > timestamp {
			backupErr = fmt.Errorf("%w: it has stored the log up to timestamp %d, not yet %d; check that `kalden backup run` is running, and read its log",
				ErrBackupBehind, release.Timestamp, timestamp)
		}
		if head.Timestamp >= timestamp && !s.waitForReleasePoll(task, timestamp, deadline) {
			return Release{}, backupErr
		}
	}
}

// releaseWaiter is a suspended call of waitForReleasePoll.
type releaseWaiter struct {
	timestamp uint64
	deadline  time.Duration
	resume    func(shouldRead bool, _ error)
}

// waitForReleasePoll returns true once another caller has seen a release of timestamp, or this one is
// to read the release for all. Waiting callers thus cause one read per waitPollInterval, however many
// they are. It returns false shortly before deadline.
func (s *Sealer) waitForReleasePoll(task *eventloop.Task, timestamp uint64, deadline time.Duration) bool {
	if s.options.Loop.Now()+waitPollInterval >= deadline {
		return false
	}
	shouldRead, _ := eventloop.Await(task, func(resume func(bool, error)) { s.addReleaseWaiter(releaseWaiter{timestamp, deadline, resume}) })
	return shouldRead
}

func (s *Sealer) addReleaseWaiter(waiter releaseWaiter) {
	if s.releaseWaiters = append(s.releaseWaiters, waiter); len(s.releaseWaiters) == 1 {
		s.options.Loop.After(waitPollInterval, s.resumeReleaseWaiters)
	}
}

func (s *Sealer) resumeReleaseWaiters() {
	waiters, nextPollTime := s.releaseWaiters, s.options.Loop.Now()+waitPollInterval
	s.releaseWaiters = nil
	for index, waiter := range waiters {
		if shouldRead := index == 0 || waiter.timestamp <= s.releasedTimestamp; shouldRead || nextPollTime >= waiter.deadline {
			waiter.resume(shouldRead, nil)
		} else {
			s.addReleaseWaiter(waiter)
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
