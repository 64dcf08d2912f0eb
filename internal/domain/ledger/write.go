package ledger

import (
	"encoding/binary"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// writeCall is the part of a call that executes a transaction with an evidence record. The struct
// that embeds it adds AppendEvidence and sets itself as the transaction's Handler.
type writeCall struct {
	transaction txn.Transaction
	fingerprint Fingerprint
	header      evidence.Header
	done        func()
	result      txn.Result
}

func (c *writeCall) prepareTransaction(handler txn.Handler, caller string, digest txn.Digest, fingerprint Fingerprint) {
	c.header = evidence.Header{RequestDigest: digest, Caller: caller}
	c.fingerprint = fingerprint
	c.transaction.Digest, c.transaction.Fingerprint, c.transaction.Handler = digest, c.fingerprint[:], handler
}

// Start implements Call.
func (c *writeCall) Start(ledger *Ledger, deadline time.Duration, done func()) {
	c.bindCall(ledger, deadline, done)
	ledger.transactions.Execute(&c.transaction)
}

func (c *writeCall) bindCall(ledger *Ledger, deadline time.Duration, done func()) {
	c.header.KeyID, c.transaction.Deadline, c.done = ledger.keyID, deadline, done
	random := ledger.transactions.GetLoop().GetRandom()
	binary.LittleEndian.PutUint64(c.header.Salt[:], random.Uint64())
	binary.LittleEndian.PutUint64(c.header.Salt[8:], random.Uint64())
}

// GetTimeline returns the phases of a finished call.
func (c *writeCall) GetTimeline() *slowtrace.Timeline { return &c.transaction.Timeline }

// Finish implements txn.Handler.
func (c *writeCall) Finish(result txn.Result) {
	c.result = result
	c.done()
}

// newHeader returns a copy of the header, because attempts can be encoded concurrently.
func (c *writeCall) newHeader(startTimestamp uint64) evidence.Header {
	header := c.header
	header.TransferID = startTimestamp
	return header
}
