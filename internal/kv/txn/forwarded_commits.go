package txn

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

const (
	// After maxForwardedCommitAge, before scaling, a lock is read before it is committed, so that a final evidence range that answers gets no write.
	maxForwardedCommitAge = time.Minute
	// commitRetryInterval, before scaling, precedes each batch of at most maxCommitRetryCount retries.
	commitRetryInterval = time.Second
	maxCommitRetryCount = 1024
	// maxUnconfirmedCommitCount bounds a commitRetryQueue to about 15 MiB. Further commits are not retried.
	maxUnconfirmedCommitCount = 1 << 18
)

// forwardedCommit is the commit of one evidence lock.
type forwardedCommit struct{ startTimestamp, commitTimestamp uint64 }

// commitRetryQueue has each commit at most once. A batch is scheduled or running while isQueued is not empty.
type commitRetryQueue struct {
	commits []forwardedCommit
	// isQueued also has the commits of the running batch.
	isQueued map[forwardedCommit]bool
}

// forwardReplacedCommit commits the evidence lock of the version that write replaces, if that lock still exists, so that sealing continues while its
// primary is unreadable. It does not wait for the result, and retries until the evidence range has answered. write may be nil.
// Below versions.ReplacedCellVersions no row keeps that commit timestamp, so only these retries have it.
func (c *Coordinator) forwardReplacedCommit(write *CellWrite) {
	if write == nil || write.ReplacedCommit == 0 {
		return
	}
	commit, queue := forwardedCommit{write.ExpectedVersion, write.ReplacedCommit}, &c.unconfirmedCommits
	if !c.options.Version.IsActive(versions.ReplacedCellVersions) {
		write.ReplacedCommit = 0
	}
	c.sendForwardedCommit(commit, func(isConfirmed bool, _ error) {
		if isConfirmed || queue.isQueued[commit] || len(queue.isQueued) >= maxUnconfirmedCommitCount {
			return
		}
		if len(queue.isQueued) == 0 {
			queue.isQueued = map[forwardedCommit]bool{}
			c.scheduleCommitRetries()
		}
		queue.commits, queue.isQueued[commit] = append(queue.commits, commit), true
	})
}

func (c *Coordinator) scheduleCommitRetries() {
	c.options.Loop.After(c.options.Timing.Apply(commitRetryInterval), func() {
		queue := &c.unconfirmedCommits
		batch := slices.Clone(queue.commits[:min(len(queue.commits), maxCommitRetryCount)])
		queue.commits = queue.commits[len(batch):]
		gatherResults(len(batch), func(index int, done func(bool, error)) { c.sendForwardedCommit(batch[index], done) }, func(isConfirmed []bool, _ error) {
			for index, commit := range batch {
				if isConfirmed[index] {
					delete(queue.isQueued, commit)
				} else {
					queue.commits = append(queue.commits, commit)
				}
			}
			if len(queue.isQueued) == 0 {
				*queue = commitRetryQueue{}
			} else {
				c.scheduleCommitRetries()
			}
		})
	})
}

// sendForwardedCommit makes one attempt. It yields whether no retry is needed, and never fails.
func (c *Coordinator) sendForwardedCommit(commit forwardedCommit, done func(isConfirmed bool, err error)) {
	sendCommit := func() {
		key := c.appendEvidenceKey(nil, commit.startTimestamp)
		c.options.Sender.SendLazily(c.getCleanupDeadline(), &protocol.EncodedOperation{
			Key: key, Payload: mvcc.AppendResolveLock(nil, key, commit.startTimestamp, commit.commitTimestamp),
			Done: func(result []byte, err error) { done(decodeReply(result, err).status == mvcc.StatusOK, nil) },
		})
	}
	switch _, knownTimestamp := c.options.Oracle.GetTailChanges(); {
	case commit.startTimestamp > knownTimestamp:
		c.GetTimestamp(c.getCleanupDeadline(), func(timestamp uint64, err error) {
			if err == nil && timestamp >= commit.startTimestamp {
				sendCommit()
			} else {
				done(err == nil, nil)
			}
		})
	case commit.commitTimestamp+uint64(c.options.Timing.Apply(maxForwardedCommitAge)) > knownTimestamp:
		sendCommit()
	default:
		c.reader.InspectLocks([]LockID{{StartTimestamp: commit.startTimestamp}}, c.getCleanupDeadline(), func(locks []InspectedLock, _ error) {
			if locks[0].IsAbsent {
				done(true, nil)
			} else {
				sendCommit()
			}
		})
	}
}
