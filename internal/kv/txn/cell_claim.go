package txn

import (
	"cmp"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// CellClaim orders one call among those that change the cells of one record. No safety property depends on it, so it ignores errors.
type CellClaim struct {
	RecordID       uint64
	firstTimestamp uint64
	mayBeAcquired  bool
}

// CheckCellClaim yields whether an older call has precedence. With acquires, younger calls then yield to this one until ReleaseCellClaim.
func (c *Coordinator) CheckCellClaim(claim *CellClaim, acquires bool, deadline time.Duration, done func(mustYield bool)) {
	action := mvcc.ClaimCheck
	if claim.firstTimestamp = cmp.Or(claim.firstTimestamp, c.highestTimestamp, 1); acquires {
		action, claim.mayBeAcquired = mvcc.ClaimAcquire, true
	}
	c.sendCellClaim(claim, action, deadline, func(answer reply) { done(answer.status == mvcc.StatusLocked) })
}

// ReleaseCellClaim may fail or be overtaken. The claim then expires.
func (c *Coordinator) ReleaseCellClaim(claim *CellClaim) {
	if claim.mayBeAcquired {
		c.sendCellClaim(claim, mvcc.ClaimRelease, c.getCleanupDeadline(), func(reply) {})
	}
}

func (c *Coordinator) sendCellClaim(claim *CellClaim, action mvcc.ClaimAction, deadline time.Duration, done func(reply)) {
	key := keyspace.AppendCellKey(make([]byte, 0, keyspace.CellKeySize), keyspace.CellID{RecordID: claim.RecordID})
	c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendCellClaim(newOperationBuffer(key), key, claim.firstTimestamp, action), done)
}
