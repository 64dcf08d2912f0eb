package sealer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// One release can end thousands of waits. maxResumedWaiterCount of them end per resumeInterval, so that
// transfers get the loop and the processors in between.
const (
	maxResumedWaiterCount = 32
	resumeInterval        = time.Millisecond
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
	if err == nil && current.Release.Timestamp < current.MinReleaseTimestamp {
		return Release{}, fmt.Errorf("%w: it has confirmed no checkpoint since the recovery of the journal at timestamp=%d; start `kalden backup run`",
			ErrBackupBehind, current.MinReleaseTimestamp)
	}
	if err != nil || current.BackupID != 0 {
		return current.Release, err
	}
	return newRelease(head), nil
}

// observedRelease is a Release, and the timestamp of the head that was read with it.
type observedRelease struct {
	Release
	headTimestamp uint64
}

// checkBackupLag returns ErrBackupBehind if the backup is further behind the sealer than that is behind timestamp.
func (o observedRelease) checkBackupLag(timestamp uint64) error {
	if o.Timestamp >= o.headTimestamp || o.headTimestamp+(o.headTimestamp-o.Timestamp) <= timestamp {
		return nil
	}
	return fmt.Errorf("%w: it has stored the log up to timestamp %d, not yet %d; check that `kalden backup run` is running, and read its log",
		ErrBackupBehind, o.Timestamp, timestamp)
}

// readRelease also passes its result to the waiting callers.
func (s *Sealer) readRelease(task *eventloop.Task, deadline time.Duration) (observedRelease, error) {
	head, err := s.WaitForHead(task, 0, deadline)
	if err != nil {
		return observedRelease{}, err
	}
	release, err := s.GetRelease(task, head, deadline)
	if err != nil {
		return observedRelease{}, err
	}
	observed := observedRelease{release, head.Timestamp}
	if release.Timestamp >= s.sharedRelease.Timestamp {
		if release.Timestamp > s.sharedRelease.Timestamp && len(s.releaseWaiters) > 0 {
			s.triggerReleasedWaiters()
		}
		s.sharedRelease = observed
	}
	return observed, nil
}

// WaitForRelease returns a releasable checkpoint whose tree holds every record that committed by timestamp.
// A release that another caller has read counts only if it is newer than one that this call has read, so
// the result is never older than a checkpoint that was returned before the call.
func (s *Sealer) WaitForRelease(task *eventloop.Task, timestamp uint64, deadline time.Duration) (Release, error) {
	observed, err := s.readRelease(task, deadline)
	for err == nil && observed.Timestamp < timestamp {
		shouldRead := s.waitForReleasePoll(task, timestamp, deadline)
		switch observed = s.sharedRelease; {
		case observed.Timestamp >= timestamp:
		case shouldRead:
			if _, err = s.readRelease(task, deadline); err == nil {
				observed = s.sharedRelease
			}
		default:
			err = newUnsealedError(observed.headTimestamp, timestamp)
		}
	}
	if err != nil {
		return Release{}, cmp.Or(observed.checkBackupLag(timestamp), err)
	}
	return observed.Release, nil
}

// releaseWaiter is a suspended call of waitForReleasePoll.
type releaseWaiter struct {
	timestamp uint64
	deadline  time.Duration
	resume    func(shouldRead bool, _ error)
}

// waitForReleasePoll returns true if the caller is to read the release for all. Waiting callers thus cause one read
// per waitPollInterval, however many they are. It returns false once sharedRelease covers timestamp, or shortly before deadline.
func (s *Sealer) waitForReleasePoll(task *eventloop.Task, timestamp uint64, deadline time.Duration) bool {
	if s.sharedRelease.Timestamp >= timestamp || s.options.Loop.Now()+waitPollInterval >= deadline {
		return false
	}
	shouldRead, _ := eventloop.Await(task, func(resume func(bool, error)) {
		s.releaseWaiters = append(s.releaseWaiters, releaseWaiter{timestamp, deadline, resume})
		s.triggerReleasePoll()
	})
	return shouldRead
}

// resumeWaiters resumes the waiters that selectWaiter selects, in order of arrival.
func (s *Sealer) resumeWaiters(selectWaiter func(releaseWaiter) (isSelected, shouldRead bool)) {
	waiters := s.releaseWaiters
	s.releaseWaiters = nil
	remaining := slices.DeleteFunc(waiters, func(waiter releaseWaiter) bool {
		isSelected, shouldRead := selectWaiter(waiter)
		if isSelected {
			waiter.resume(shouldRead, nil)
		}
		return isSelected
	})
	if s.releaseWaiters = append(remaining, s.releaseWaiters...); len(s.releaseWaiters) > 0 {
		s.triggerReleasePoll()
	}
}

// pollRelease lets one waiter read, and ends the waits that would outlast their deadlines.
func (s *Sealer) pollRelease() {
	nextPollTime, hasReader := s.options.Loop.Now()+waitPollInterval, false
	s.resumeWaiters(func(waiter releaseWaiter) (isSelected, shouldRead bool) {
		shouldRead = !hasReader && waiter.timestamp > s.sharedRelease.Timestamp && nextPollTime < waiter.deadline
		hasReader = hasReader || shouldRead
		return shouldRead || nextPollTime >= waiter.deadline, shouldRead
	})
}

// resumeReleasedWaiters resumes up to maxResumedWaiterCount of the waiters that sharedRelease covers.
func (s *Sealer) resumeReleasedWaiters() {
	resumedCount := 0
	s.resumeWaiters(func(waiter releaseWaiter) (isSelected, _ bool) {
		if isSelected = resumedCount < maxResumedWaiterCount && waiter.timestamp <= s.sharedRelease.Timestamp; isSelected {
			resumedCount++
		}
		return isSelected, false
	})
	if resumedCount == maxResumedWaiterCount {
		s.triggerReleasedWaiters()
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
