package txn

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// retryDelay is the pause before repeating an expired read or an attempt that could not be signed.
const retryDelay = 10 * time.Millisecond

// Oracle issues unique timestamps in real-time order. *oracle.Client implements it.
type Oracle interface {
	GetTimestamp(deadline time.Duration, waiter oracle.Waiter)
	GetBlock(count int, deadline time.Duration, waiter oracle.Waiter)
	GetCommitTimestamp(writes []oracle.Write, deadline time.Duration, waiter oracle.Waiter)
	GetReadTimestamp(watches []oracle.Watch, deadline time.Duration, waiter oracle.Waiter)
	GetTailChanges() (changes []keyspace.TailChange, knownTimestamp uint64)
	IsUnavailable() bool
}

// Options configures a Client.
type Options struct {
	// Trace, which may be nil, supplies the times and nodes of Transaction.Timeline.
	Trace  *slowtrace.Trace
	Loop   eventloop.Loop
	Sender protocol.QueueingSender
	Oracle Oracle
	Timing protocol.Timing
	// Version tracks the cluster version. nil means that versions.Latest is active.
	Version *versions.Tracker
	// TailCount is the initial number of evidence tails, from 1 to 256. Zero means 1.
	TailCount int
	// VerifyTailCount, if set, yields nil only if TailCount is that of the cluster, which it may read through client.
	// It precedes each report of missing evidence, scan of the tails and cancellation. CanSign must imply it.
	VerifyTailCount func(client *Client, deadline time.Duration, done func(error))
	// SignRecords, if set, maps a batch of outputs of Handler.AppendEvidence to the values to store, which must not alias them.
	// It can run outside the loop, concurrently with itself.
	SignRecords func(records [][]byte) [][]byte
	// SignatureBatchSize is the number of records that SignRecords covers with one signature. Zero means 1.
	SignatureBatchSize int
	// CanSign, if set, is asked on the loop about both timestamps of each attempt. While it returns
	// false the transaction waits, for about half a second, and then ends with ErrCannotSign. A cancellation does so at once.
	CanSign func(timestamp uint64) bool
	// CheckCancellation, if set, precedes the first write of a cancellation, which fails with its error.
	CheckCancellation func() error

	// The derived clients share archiveState.
	archiveState *archiveKnowledge
}

// Session is what the parts of a Client share: its loop, its sender, and what it knows of the oracle, the tails and the archive.
type Session struct {
	options Options
	// firstTimestamp and highestTimestamp are those that the session has had from the oracle. The first follows all outcomes of earlier processes.
	firstTimestamp, highestTimestamp uint64
	// verifyTailCount calls Options.VerifyTailCount with the session's Client.
	verifyTailCount func(deadline time.Duration, done func(error))
}

// GetLoop returns the loop on which the client runs.
func (c *Session) GetLoop() eventloop.Loop { return c.options.Loop }

func (c *Session) getCleanupDeadline() time.Duration {
	return c.options.Loop.Now() + c.options.Timing.Apply(cleanupTimeout)
}

// observeTimestamp records a result of the oracle, which is zero after an error.
func (c *Session) observeTimestamp(timestamp uint64) {
	if c.highestTimestamp == 0 {
		c.firstTimestamp = timestamp
	}
	c.highestTimestamp = max(c.highestTimestamp, timestamp)
}

// GetTimestamp obtains a fresh timestamp.
func (c *Session) GetTimestamp(deadline time.Duration, done func(uint64, error)) {
	c.chooseSnapshot(0, deadline, done)
}

// CheckTimestampReached yields ErrFutureTimestamp unless the oracle has reached timestamp, which must not be zero.
func (c *Session) CheckTimestampReached(timestamp uint64, deadline time.Duration, done func(error)) {
	c.chooseSnapshot(timestamp, deadline, func(_ uint64, err error) { done(err) })
}

var (
	errOracleUnavailable = fmt.Errorf("timestamp oracle: %w", ErrUnavailable)
	errIncomplete        = fmt.Errorf("a range is being recovered: %w", ErrUnavailable)
)

func (c *Session) chooseSnapshot(requested uint64, deadline time.Duration, done func(uint64, error)) {
	new(snapshotChoice).chooseTimestamp(c, requested, nil, deadline, oracle.WaiterFunc(done))
}

// snapshotChoice yields a fresh timestamp if requested is zero, and otherwise requested, provided
// that the oracle has reached it. A frequent read embeds it, and call, to save allocations.
type snapshotChoice struct {
	client    *Session
	requested uint64
	next      oracle.Waiter
}

// chooseTimestamp completes watches only for a fresh timestamp.
func (s *snapshotChoice) chooseTimestamp(client *Session, requested uint64, watches []oracle.Watch, deadline time.Duration, next oracle.Waiter) {
	*s = snapshotChoice{client: client, requested: requested, next: next}
	switch {
	case requested != 0 && requested <= client.highestTimestamp:
		next.HandleTimestamp(requested, nil)
	case client.options.Oracle.IsUnavailable():
		next.HandleTimestamp(0, errOracleUnavailable)
	case requested == 0:
		client.options.Oracle.GetReadTimestamp(watches, deadline, s)
	default:
		client.options.Oracle.GetTimestamp(deadline, s)
	}
}

// HandleTimestamp implements oracle.Waiter.
func (s *snapshotChoice) HandleTimestamp(fresh uint64, err error) {
	s.client.observeTimestamp(fresh)
	switch {
	case err != nil || s.requested == 0:
		s.next.HandleTimestamp(fresh, err)
	case s.requested > fresh:
		s.next.HandleTimestamp(0, fmt.Errorf("%w: timestamp=%d, current timestamp=%d", ErrFutureTimestamp, s.requested, fresh))
	default:
		s.next.HandleTimestamp(s.requested, nil)
	}
}

// reply is a decoded result. If err is set, status is zero.
type reply struct {
	status  mvcc.Status
	payload []byte
	err     error
	// isUnsent means that err arose before the operation was sent, so a write can never apply.
	isUnsent bool
	// checkedID is the ID of the period up to which the purged ones are known to lack the request row.
	checkedID uint64
}

var errMalformedOperation = fmt.Errorf("range rejected an operation: %w", codec.ErrMalformed)

func decodeReply(result []byte, err error) reply {
	if err != nil {
		return reply{err: err}
	}
	switch status, payload := mvcc.CutStatus(result); status {
	case mvcc.StatusMalformed:
		return reply{err: errMalformedOperation}
	case mvcc.StatusIncomplete:
		return reply{err: errIncomplete}
	case mvcc.StatusOverloaded:
		return reply{err: ErrOverloaded}
	case mvcc.StatusMissingHistory:
		return reply{err: MissingHistoryError{mvcc.DecodeMissingBound(payload)}}
	default:
		return reply{status: status, payload: payload}
	}
}

// call is an operation outside the commit path.
type call struct {
	client       *Session
	kind         protocol.Kind
	deadline     time.Duration
	key, payload []byte
	handler      replyHandler
}

type replyHandler interface{ handleReply(answer reply) }

type replyFunc func(answer reply)

func (f replyFunc) handleReply(answer reply) { f(answer) }

// sendOperation executes an operation, and repeats a read that has expired.
func (c *Session) sendOperation(kind protocol.Kind, deadline time.Duration, key, payload []byte, done func(reply)) {
	(&call{client: c, kind: kind, deadline: deadline, key: key, payload: payload, handler: replyFunc(done)}).startCall()
}

func (c *call) startCall() {
	switch options := &c.client.options; {
	case options.Sender.IsUnavailable(c.key):
		c.handler.handleReply(reply{err: ErrUnavailable, isUnsent: true})
	case options.Loop.Now() >= c.deadline:
		c.handler.handleReply(reply{err: protocol.ErrDeadlineExceeded, isUnsent: true})
	default:
		options.Sender.Send(c.kind, c.deadline, c)
	}
}

func (c *call) GetKey() []byte                { return c.key }
func (c *call) AppendTo(buffer []byte) []byte { return append(buffer, c.payload...) }

func (c *call) Complete(result []byte, err error) {
	if decoded := decodeReply(result, err); decoded.status != mvcc.StatusExpired {
		c.handler.handleReply(decoded)
		return
	}
	c.client.options.Loop.After(retryDelay, c.startCall)
}

// newOperationBuffer returns a buffer in which an operation with key and small arguments fits.
func newOperationBuffer(key []byte) []byte { return make([]byte, 0, len(key)+24) }

// gatherResults calls start for each index in [0, count), and then done with all values or the first error.
func gatherResults[T any](count int, start func(index int, done func(T, error)), done func([]T, error)) {
	values, pendingCount := make([]T, count), count
	if count == 0 {
		done(values, nil)
	}
	for index := 0; index < count && pendingCount > 0; index++ {
		start(index, func(value T, err error) {
			switch {
			case pendingCount == 0:
			case err != nil:
				pendingCount = 0
				done(nil, err)
			default:
				values[index] = value
				if pendingCount--; pendingCount == 0 {
					done(values, nil)
				}
			}
		})
	}
}
