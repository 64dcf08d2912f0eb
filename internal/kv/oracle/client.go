package oracle

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// maxBatchesInFlight bounds the batches that pile up while the oracle does not answer. A limit
	// that is reached otherwise makes callers wait for an earlier round trip in addition to their own.
	maxBatchesInFlight = 256
	// sweepInterval is the precision of callers' deadlines.
	sweepInterval = 10 * time.Millisecond
)

var (
	oracleKey           = keyspace.TableOracle.GetStartKey()
	errDeadlineExceeded = fmt.Errorf("get timestamp from the oracle: %w", protocol.ErrDeadlineExceeded)
)

// ErrClockUnset reports that the oracle could not learn the time after an outage of all its voters.
// It wraps protocol.ErrDeadlineExceeded, because callers treat it like any unavailable range.
var ErrClockUnset = fmt.Errorf("wait for the ledger clock to be set: %w", protocol.ErrDeadlineExceeded)

// Waiter receives the outcome of GetTimestamp.
type Waiter interface {
	// HandleTimestamp is called exactly once, on the loop, and never from within GetTimestamp.
	HandleTimestamp(timestamp uint64, err error)
}

// WaiterFunc adapts a function to Waiter.
type WaiterFunc func(timestamp uint64, err error)

// HandleTimestamp implements Waiter.
func (f WaiterFunc) HandleTimestamp(timestamp uint64, err error) { f(timestamp, err) }

// Client batches the timestamp requests of one process. All methods run on the loop.
type Client struct {
	loop   eventloop.Loop
	sender protocol.Sender
	// unsent holds the callers that no batch includes yet.
	unsent                       []caller
	inFlight, free               []*batch
	scheduleFlush, scheduleSweep func()
	// lastClock is the latest reading of a set clock, and lastClockUptime the Loop.GetUptime of its arrival.
	lastClock       ClockStatus
	lastClockUptime time.Duration
	// unsetError is the outcome of the latest batch that the oracle answered, if that wraps ErrClockUnset.
	unsetError error
}

// caller is one GetTimestamp call. In a batch, a nil waiter has timed out.
type caller struct {
	waiter   Waiter
	deadline time.Duration
}

// batch is the protocol.Operation that allocates one timestamp for each of its callers. No caller
// is added after Send, so every execution, retries included, starts after all callers asked.
type batch struct {
	client  *Client
	callers []caller
}

// NewClient returns a Client that reaches the oracle through sender.
func NewClient(loop eventloop.Loop, sender protocol.Sender) *Client {
	client := &Client{loop: loop, sender: sender}
	client.scheduleFlush = eventloop.NewTrigger(loop, client.sendBatches)
	client.scheduleSweep = eventloop.NewDelayedTrigger(loop, sweepInterval, client.expireCallers)
	return client
}

// GetTimestamp passes waiter a timestamp that no other caller gets, and that exceeds every
// timestamp delivered in any process before this call. If there is none by deadline, on the scale
// of Loop.Now, the error wraps protocol.ErrDeadlineExceeded.
func (c *Client) GetTimestamp(deadline time.Duration, waiter Waiter) {
	c.unsent = append(c.unsent, caller{waiter, deadline})
	c.scheduleFlush()
}

// IsUnavailable is protocol.Sender.IsUnavailable for the oracle's range.
func (c *Client) IsUnavailable() bool { return c.sender.IsUnavailable(oracleKey) }

// CheckClock returns an error that wraps ErrClockUnset from such a failure until an allocation succeeds.
func (c *Client) CheckClock() error { return c.unsetError }

func (c *Client) sendBatches() {
	for len(c.unsent) > 0 && len(c.inFlight) < maxBatchesInFlight {
		next := c.allocateBatch()
		count := min(len(c.unsent), maxBatchSize)
		next.callers = append(next.callers, c.unsent[:count]...)
		c.unsent = slices.Delete(c.unsent, 0, count)
		c.inFlight = append(c.inFlight, next)
		var latestDeadline time.Duration
		for _, member := range next.callers {
			latestDeadline = max(latestDeadline, member.deadline)
		}
		c.sender.Send(protocol.KindRead, latestDeadline, next)
		c.scheduleSweep()
	}
}

func (c *Client) allocateBatch() *batch {
	lastIndex := len(c.free) - 1
	if lastIndex < 0 {
		return &batch{client: c}
	}
	next := c.free[lastIndex]
	c.free = c.free[:lastIndex]
	return next
}

// expireCallers fails the callers whose deadlines have passed. It runs while any batch is in flight.
func (c *Client) expireCallers() {
	now := c.loop.Now()
	var expired []Waiter
	expireCallers := func(callers []caller) {
		for index, member := range callers {
			if member.waiter != nil && member.deadline <= now {
				expired = append(expired, member.waiter)
				callers[index].waiter = nil
			}
		}
	}
	for _, sent := range c.inFlight {
		expireCallers(sent.callers)
		c.scheduleSweep()
	}
	expireCallers(c.unsent)
	c.unsent = slices.DeleteFunc(c.unsent, func(member caller) bool { return member.waiter == nil })
	for _, waiter := range expired {
		waiter.HandleTimestamp(0, errDeadlineExceeded)
	}
}

// GetKey implements protocol.Operation.
func (*batch) GetKey() []byte { return oracleKey }

// AppendTo implements protocol.Operation.
func (b *batch) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(append(buffer, operationAllocate), len(b.callers))
}

// Complete implements protocol.Operation.
func (b *batch) Complete(result []byte, err error) {
	first, err := decodeAllocation(result, err, len(b.callers))
	if err == nil || errors.Is(err, ErrClockUnset) {
		b.client.unsetError = err
	}
	for index, member := range b.callers {
		prefetch.ForBatch(b.callers, index, func(next *caller) any { return next.waiter })
		switch {
		case member.waiter == nil:
		case err != nil:
			member.waiter.HandleTimestamp(0, err)
		default:
			member.waiter.HandleTimestamp(first+uint64(index), nil)
		}
	}
	clear(b.callers)
	b.callers = b.callers[:0]
	client := b.client
	client.inFlight = slices.DeleteFunc(client.inFlight, func(other *batch) bool { return other == b })
	client.free = append(client.free, b)
	if len(client.unsent) > 0 {
		client.scheduleFlush()
	}
}

// decodeAllocation rejects count timestamps that include zero, which means none, or exceed an int64.
func decodeAllocation(result []byte, sendErr error, count int) (first uint64, err error) {
	if sendErr != nil {
		return 0, fmt.Errorf("get timestamp from the oracle: %w", sendErr)
	}
	reader := codec.NewReader(result)
	resultType := reader.ReadUint8()
	if resultType == resultClockUnset {
		return 0, fmt.Errorf("%w: %s", ErrClockUnset, reader.ReadRest())
	}
	first = reader.ReadUint64()
	if resultType != resultOK || reader.Finish() != nil || first == 0 || first-1 > math.MaxInt64-uint64(count) {
		return 0, fmt.Errorf("get timestamp from the oracle: result=%x: %w", result, codec.ErrMalformed)
	}
	return first, nil
}
