package recovery

import (
	"bytes"
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// An append names only the version of the head that it continues, so no version of a lost history may recur. Each reset step
// adds 2^32 to the versions of all heads of a range. The survivor may have missed the steps of an earlier recovery, so their
// total follows from the range's epoch, which every force raises by at least 1,024.
const (
	resetStepShift = 32
	// epochsPerResetStep gives each recovery at least 64 steps, which exceeds those that repeated writes and commands add.
	epochsPerResetStep = 16
	maxResetStepCount  = 8
)

// raiseJournalVersions raises the versions of the heads of target above all that its lost replicas can have had.
func (c *rangeClient) raiseJournalVersions(target *incompleteRange) error {
	var journalIDs []byte
	for journalID := range byte(math.MaxUint8) {
		if key := keyspace.AppendJournalKey(nil, journalID); target.ContainsKey(key) && !keyspace.IsDerivedKey(key) {
			journalIDs = append(journalIDs, journalID)
		}
	}
	for stepCount := uint64(1); stepCount > 0; {
		target.steps = bytes.Repeat(mvcc.AppendResetStep(nil, target.StartKey), int(stepCount))
		if err := c.flushSteps(0, target); err != nil {
			return err
		}
		highestVersion, err := c.findHighestVersion(journalIDs)
		if err != nil || highestVersion == 0 {
			return err
		}
		requiredCount := target.Epoch / epochsPerResetStep
		stepCount = min(requiredCount-min(requiredCount, highestVersion>>resetStepShift), maxResetStepCount)
	}
	return nil
}

// findHighestVersion returns zero if none of the journals has a head.
func (c *rangeClient) findHighestVersion(journalIDs []byte) (highestVersion uint64, err error) {
	err = inspectConcurrently(c, journalIDs, func(worker *rangeClient, journalID byte) error {
		head, err := awaitCall(worker, func(deadline time.Duration, done func(txn.JournalHead, error)) {
			worker.transactions.ReadJournalHead(journalID, deadline, done)
		})
		highestVersion = max(highestVersion, head.Version)
		return err
	})
	return highestVersion, err
}
