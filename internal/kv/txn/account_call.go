package txn

import (
	"errors"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// ErrOverloaded reports that a node has refused a client's read. No other read fails with it.
var ErrOverloaded = errors.New("more reads wait for the disk of a node than it can serve; retry after a delay")

// readBufferSize holds the key and the operation of a read, for an account ID of up to 30 bytes.
const readBufferSize = 120

// After a speculative read has failed, its account gets none for speculationBackoff, before scaling. Those of a busy
// account would all fail, and are over a third of the speculative reads of Zipf-distributed traffic.
const speculationBackoff = 100 * time.Millisecond

// busyAccounts is a direct-mapped cache of the accounts in speculationBackoff, by hash.
type busyAccounts [1024]busyAccount

type busyAccount struct {
	hash       uint32
	expiryTime time.Duration
}

func (b *busyAccounts) getSlot(hash uint32) *busyAccount { return &b[hash%uint32(len(b))] }

// accountQuery is what an accountCall reads.
type accountQuery interface {
	// buildOperation returns the key and the operation of the read at timestamp. It may append both to accountKey.
	buildOperation(accountKey []byte, timestamp uint64) (key, operation []byte)
	replyHandler
}

// accountCall obtains the reply to an accountQuery at a snapshot's timestamp. While a fresh timestamp is
// being fetched, it reads the account's latest state speculatively. It uses that reply if it is provably
// the one at the timestamp, and otherwise reads again. See docs/internals/reads.md.
type accountCall struct {
	call
	reader     *Reader
	query      accountQuery
	accountKey []byte
	// knownTimestamp was issued before the speculative read was sent, so that read has met the lock or
	// the entry of every commit up to it.
	knownTimestamp uint64
	// timestamp is zero until readAt. watch is zero unless the timestamp is fresh.
	timestamp uint64
	watch     oracle.Watch
	// speculativeReply is kept from its arrival, which hasSpeculativeReply marks, until readAt.
	speculativeReply                   reply
	isSpeculating, hasSpeculativeReply bool
	// isKnownToExist means that the speculative read has shown the account to be open at timestamp.
	isKnownToExist bool
	// isRefusable lets an overloaded node refuse the reads.
	isRefusable bool
	buffer      [readBufferSize]byte
}

func (c *accountCall) prepareCall(client *Reader, accountID string, deadline time.Duration, query accountQuery) {
	c.reader, c.call = client, call{client: client.Session, kind: protocol.KindRead, deadline: deadline}
	c.query, c.accountKey = query, keyspace.AppendAccountKey(c.buffer[:0], accountID)
}

// allowRefusal lets the call fail with ErrOverloaded.
func (c *accountCall) allowRefusal() {
	c.isRefusable = c.client.options.Version.IsActive(versions.RefusableReads)
}

func (c *accountCall) startRead() {
	if c.isRefusable {
		mvcc.MarkRefusable(c.payload)
	}
	c.startCall()
}

// startSpeculation sends the speculative read, unless the account is busy. The timestamp must then be
// requested with the result.
func (c *accountCall) startSpeculation() oracle.Watch {
	watch := oracle.Watch{Hash: keyspace.GetAccountHash(c.accountKey)}
	if busy := c.reader.busyAccounts.getSlot(watch.Hash); busy.hash == watch.Hash && c.client.options.Loop.Now() < busy.expiryTime {
		return watch
	}
	key, operation := c.query.buildOperation(c.accountKey, mvcc.LatestTimestamp)
	c.isSpeculating, c.knownTimestamp = true, c.client.highestTimestamp
	c.key, c.payload, c.handler = key, mvcc.AppendSpeculation(operation), c
	c.startRead()
	return watch
}

// handleReply receives the reply to the speculative read.
func (c *accountCall) handleReply(answer reply) {
	if c.timestamp != 0 {
		c.finishSpeculation(answer)
		return
	}
	answer.payload = append(c.payload[:0], answer.payload...)
	c.speculativeReply, c.hasSpeculativeReply = answer, true
}

// readAt passes the query its reply at timestamp.
func (c *accountCall) readAt(timestamp uint64, watch oracle.Watch) {
	switch c.timestamp, c.watch = timestamp, watch; {
	case !c.isSpeculating:
		c.sendRead()
	case c.hasSpeculativeReply:
		c.finishSpeculation(c.speculativeReply)
	}
}

func (c *accountCall) finishSpeculation(answer reply) {
	if errors.Is(answer.err, ErrOverloaded) {
		c.query.handleReply(answer)
		return
	}
	payload, seen, isAnswered := mvcc.CutSpeculation(answer.payload)
	hasAllCommits := c.watch.LatestCommit <= max(c.knownTimestamp, seen.AppliedCommit)
	if !isAnswered || !hasAllCommits || seen.HighestCommit > c.timestamp {
		options := &c.client.options
		*c.reader.busyAccounts.getSlot(c.watch.Hash) = busyAccount{c.watch.Hash, options.Loop.Now() + options.Timing.Apply(speculationBackoff)}
		c.sendRead()
		return
	}
	answer.payload, c.isKnownToExist = payload, seen.AppliedCommit != 0
	(*rememberedCall)(c).handleReply(answer)
}

func (c *accountCall) sendRead() {
	c.key, c.payload = c.query.buildOperation(c.accountKey, c.timestamp)
	bound := mvcc.CommitBound{HighestSequence: c.watch.HighestSequence, Floor: c.watch.Floor}
	c.payload, c.handler = bound.AppendTo(c.payload), (*rememberedCall)(c)
	c.startRead()
}
