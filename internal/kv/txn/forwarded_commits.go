package txn

import (
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// forwardReplacedCommit stands in for write.ReplacedCommit below versions.ReplacedCellVersions. It sends that commit to the evidence lock
// of the replaced version, and does not wait for the result. write may be nil.
func (c *Coordinator) forwardReplacedCommit(write *CellWrite) {
	if write == nil || write.ReplacedCommit == 0 || c.options.Version.IsActive(versions.ReplacedCellVersions) {
		return
	}
	start, commit := write.ExpectedVersion, write.ReplacedCommit
	write.ReplacedCommit = 0
	// A fresh timestamp brings the changes of the tails up to start.
	c.GetTimestamp(c.getCleanupDeadline(), func(_ uint64, err error) {
		if err == nil {
			key := c.appendEvidenceKey(nil, start)
			c.options.Sender.SendLazily(c.getCleanupDeadline(), &protocol.EncodedOperation{Key: key, Payload: mvcc.AppendResolveLock(nil, key, start, commit), Done: func([]byte, error) {}})
		}
	})
}
