package txn

import (
	"bytes"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// rewritingSender passes the operations of Send through rewrite.
type rewritingSender struct {
	protocol.QueueingSender
	rewrite func(key, operation []byte) []byte
}

func (s rewritingSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	key := operation.GetKey()
	original := operation.AppendTo(nil)
	if payload := s.rewrite(key, original); !bytes.Equal(payload, original) {
		// A changed read of the archive may no longer test the coverage, so only the leader has all rows.
		if _, isArchiveRead := operation.(*archiveRead); isArchiveRead {
			kind = protocol.KindRead
		}
		operation = &protocol.EncodedOperation{Key: key, Payload: payload, Done: operation.Complete}
	}
	s.QueueingSender.Send(kind, deadline, operation)
}

// NewRewritingClient returns a client, not for transactions, that sends the result of rewrite in place of each operation.
func (c *Client) NewRewritingClient(rewrite func(key, operation []byte) []byte) *Client {
	options := c.options
	// A recovery must not wait for the archive repair, whose state is in a range that may be lost.
	options.Sender, options.archiveState = rewritingSender{options.Sender, rewrite}, nil
	return NewClient(options)
}

// ExecuteOperation yields the status and the payload of one mvcc operation.
func (c *Session) ExecuteOperation(kind protocol.Kind, key, operation []byte, deadline time.Duration, done func(mvcc.Status, []byte, error)) {
	c.sendOperation(kind, deadline, key, operation, func(answer reply) { done(answer.status, answer.payload, answer.err) })
}

// CheckAttempt rolls an attempt back unless its request has a final outcome, and yields the request row.
func (c *Coordinator) CheckAttempt(digest Digest, startTimestamp uint64, deadline time.Duration, done func(mvcc.Request, error)) {
	key := keyspace.AppendRequestKey(nil, digest)
	c.reader.sendRequestOperation(protocol.KindWrite, deadline, key, mvcc.AppendCheckRequest(nil, key, startTimestamp), func(answer reply) {
		done(decodeRequest(answer))
	})
}

// GetEvidenceKey returns the key of an attempt's evidence row. The process must have had a timestamp of at least startTimestamp,
// and VerifyTailCount must precede a write.
func (c *Session) GetEvidenceKey(startTimestamp uint64) []byte {
	return c.appendEvidenceKey(nil, startTimestamp)
}
