package txn

import (
	"time"

	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// GetTailSchedule returns the numbers of evidence tails. It may lack changes above the client's timestamps.
func (c *Session) GetTailSchedule() keyspace.TailSchedule {
	changes, _ := c.options.Oracle.GetTailChanges()
	return keyspace.TailSchedule{InitialCount: c.options.TailCount, Changes: changes}
}

// CountTails returns the number of evidence tails that hold the start timestamps in [minTimestamp, maxTimestamp].
// The process must have had a timestamp of at least maxTimestamp from the oracle.
func (c *Session) CountTails(minTimestamp, maxTimestamp uint64) int {
	changes, knownTimestamp := c.options.Oracle.GetTailChanges()
	if maxTimestamp > knownTimestamp {
		invariant.Failf("the tail count of timestamp=%d is unknown above known_timestamp=%d", maxTimestamp, knownTimestamp)
	}
	return keyspace.TailSchedule{InitialCount: c.options.TailCount, Changes: changes}.GetMaxCount(minTimestamp, maxTimestamp)
}

// appendEvidenceKey has the precondition of CountTails.
func (c *Session) appendEvidenceKey(buffer []byte, startTimestamp uint64) []byte {
	return keyspace.AppendEvidenceKey(buffer, keyspace.GetTailIndex(startTimestamp, c.CountTails(startTimestamp, startTimestamp)), startTimestamp)
}

// VerifyTailCount yields nil only if the client's evidence keys are those of the cluster.
func (c *Session) VerifyTailCount(deadline time.Duration, done func(error)) {
	if c.options.VerifyTailCount == nil {
		done(nil)
		return
	}
	c.verifyTailCount(deadline, done)
}

// findEvidenceKey is appendEvidenceKey for any timestamp. It fails with ErrFutureTimestamp if the oracle has not reached it.
func (c *Session) findEvidenceKey(startTimestamp uint64, deadline time.Duration, done func([]byte, error)) {
	if _, knownTimestamp := c.options.Oracle.GetTailChanges(); startTimestamp <= knownTimestamp {
		done(c.appendEvidenceKey(nil, startTimestamp), nil)
		return
	}
	c.chooseSnapshot(startTimestamp, deadline, func(_ uint64, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(c.appendEvidenceKey(nil, startTimestamp), nil)
	})
}
