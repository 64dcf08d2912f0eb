package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// releaseRanges lets the journal follow the ranges whose locks its sealing waits for. Cold ranges take longest to copy, and serve reads meanwhile.
func (r *recoveryRequest) releaseRanges() error {
	if err := r.loadRanges(protocol.StageReplayed); err != nil {
		return err
	}
	// A gateway of an earlier release has replayed, and left the locks of its rollbacks to this step.
	if len(r.sources.RolledBackIDs) > 0 && !r.client.canFenceAttempts() {
		return errUnfenced
	}
	for _, target := range r.client.ranges {
		if err := r.client.waitForSecondVoter(target); err != nil {
			return err
		}
		if target.isInTable(keyspace.TableJournal) {
			if err := r.client.completeJournal(target); err != nil {
				return err
			}
		}
		if err := r.client.setStage(target, protocol.StageComplete); err != nil {
			return err
		}
	}
	return nil
}

// waitForSecondVoter keeps a range from acknowledging a write that only one disk has.
func (c *rangeClient) waitForSecondVoter(target *incompleteRange) error {
	for ; c.gateway.Loop.Now() < c.deadline; c.sleepScaled(retryInterval) {
		descriptor, err := c.describeRange(target.StartKey)
		if err != nil || !descriptor.IsJoint() && len(slices.DeleteFunc(slices.Clone(descriptor.Replicas), isLearner)) > 1 {
			return err
		}
	}
	return fmt.Errorf("range %d has one replica: start another node, and repeat the command", target.ID)
}

func isLearner(member protocol.Replica) bool { return member.Role == quorum.RoleLearner }

// completeJournal seals the log up to now, so that its head is not older than any that a gateway has seen.
func (c *rangeClient) completeJournal(target *incompleteRange) error {
	if target.ContainsKey(keyspace.AppendJournalKey(nil, 0)) {
		bound, err := awaitCall(c, c.transactions.GetTimestamp)
		if err != nil {
			return err
		}
		c.sleepScaled(time.Second) // Sealing restarts each attempt below its bound that has no evidence lock yet.
		if err := c.completeCall(func(time.Duration) error { return c.gateway.Sealer.SealThrough(c.task, c.transactions, bound) }); err != nil {
			return fmt.Errorf("seal the log up to timestamp=%d: %w", bound, err)
		}
	}
	// The survivor may have had no head before.
	return c.raiseJournalVersions(target)
}
