package txn

import (
	"github.com/kalden/kalden/internal/codec"
	"github.com/kalden/kalden/internal/mvcc"
)

// commitBatch is the protocol.Operation that commits, without their keys, the secondaries in one
// range whose primaries committed in one batch of the loop.
type commitBatch struct {
	rangeID uint64
	rows    []*secondary
}

func (c *Client) enqueueCommit(row *secondary) {
	for _, batch := range c.unsentCommits {
		if batch.rangeID == row.rangeID {
			batch.rows = append(batch.rows, row)
			return
		}
	}
	c.unsentCommits = append(c.unsentCommits, &commitBatch{row.rangeID, append(make([]*secondary, 0, 16), row)})
	c.triggerCommits()
}

func (c *Client) sendCommitBatches() {
	for _, batch := range c.unsentCommits {
		c.options.Sender.SendLazily(batch.rows[0].attempt.getCleanupDeadline(), batch)
	}
	clear(c.unsentCommits)
	c.unsentCommits = c.unsentCommits[:0]
}

// GetKey implements protocol.Operation.
func (b *commitBatch) GetKey() []byte { return b.rows[0].key }

// AppendTo implements protocol.Operation.
func (b *commitBatch) AppendTo(buffer []byte) []byte {
	buffer = mvcc.BeginCommitBatch(buffer)
	var start, commit uint64
	for _, row := range b.rows {
		a := row.attempt
		buffer = mvcc.AppendCommitItem(buffer, a.identity.StartTimestamp-start, a.commitTimestamp-commit)
		start, commit = a.identity.StartTimestamp, a.commitTimestamp
	}
	return buffer
}

// Complete implements protocol.Operation. A split may have moved some locks to another range.
func (b *commitBatch) Complete(result []byte, err error) {
	answer := decodeReply(result, err)
	if payload := codec.NewReader(answer.payload); answer.err == nil && payload.ReadUvarint() != uint64(len(b.rows)) {
		for _, row := range b.rows {
			row.attempt.getOptions().Sender.SendLazily(row.attempt.getCleanupDeadline(), row)
		}
	}
}
