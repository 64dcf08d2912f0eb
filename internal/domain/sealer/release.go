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
		s.releasePoller.setTimestamp(release.Timestamp)
		s.sharedRelease = observed
	}
	return observed, nil
}

// WaitForRelease returns a releasable checkpoint whose tree holds every record that committed by timestamp.
// A release that another caller has read counts only if it is newer than one that this call has read, so
// the result is never older than a checkpoint that was returned before the call.
func (s *Sealer) WaitForRelease(task *eventloop.Task, timestamp uint64, deadline time.Duration) (Release, error) {
	observed, err := s.readRelease(task, deadline)
	if err != nil || observed.Timestamp >= timestamp {
		return observed.Release, err
	}
	return eventloop.Await(task, func(done func(Release, error)) { s.watchRelease(timestamp, deadline, done) })
}

// watchRelease continues WaitForRelease for a caller that has read a release before timestamp.
func (s *Sealer) watchRelease(timestamp uint64, deadline time.Duration, done func(Release, error)) {
	s.releasePoller.addWaiter(releaseWaiter{timestamp, deadline, func(err error) {
		if observed := s.sharedRelease; observed.Timestamp >= timestamp {
			done(observed.Release, nil)
		} else {
			done(Release{}, cmp.Or(observed.checkBackupLag(timestamp), err, newUnsealedError(observed.headTimestamp, timestamp)))
		}
	}})
}

// WaitForCurrentRelease returns a releasable checkpoint that holds every record that committed before the call.
func (s *Sealer) WaitForCurrentRelease(task *eventloop.Task, deadline time.Duration) (Release, error) {
	timestamp, err := s.GetTimestamp(task, deadline)
	if err != nil {
		return Release{}, err
	}
	return s.WaitForRelease(task, timestamp, deadline)
}
