package oracle

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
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
	// Callers join the last element of unsent.
	unsent, inFlight, free       []*batch
	scheduleFlush, scheduleSweep func()
	// lastClock is the latest reading of a set clock, and lastClockUptime the Loop.GetUptime of its arrival.
	lastClock       ClockStatus
	lastClockUptime time.Duration
	// unsetError is the outcome of the latest batch that the oracle answered, if that wraps ErrClockUnset.
	unsetError error
	// tailChanges is complete up to highestTimestamp, the highest one received.
	tailChanges      []keyspace.TailChange
	highestTimestamp uint64
	revocations      Revocations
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
	c.addCaller(deadline, waiter)
}

// GetCommitTimestamp is GetTimestamp for a transaction that changes the keys of writes, which it copies.
// Reads rely on every commit timestamp coming from this method, after all of those keys are locked.
func (c *Client) GetCommitTimestamp(writes []Write, deadline time.Duration, waiter Waiter) {
	joined := c.addCaller(deadline, waiter)
	for _, write := range writes {
		joined.writes.addWrite(len(joined.callers)-1, write)
	}
}

// GetReadTimestamp is GetTimestamp, and also completes watches before it passes waiter a timestamp. After
// an error it can still change them.
func (c *Client) GetReadTimestamp(watches []Watch, deadline time.Duration, waiter Waiter) {
	joined := c.addCaller(deadline, waiter)
	for index := range watches {
		joined.addWatch(&watches[index])
	}
}

func (c *Client) addCaller(deadline time.Duration, waiter Waiter) *batch {
	if len(c.unsent) == 0 || c.unsent[len(c.unsent)-1].isFull() {
		c.unsent = append(c.unsent, c.allocateBatch())
	}
	joined := c.unsent[len(c.unsent)-1]
	joined.callers, joined.latestDeadline = append(joined.callers, caller{waiter, deadline}), max(joined.latestDeadline, deadline)
	c.scheduleFlush()
	return joined
}

// IsUnavailable is protocol.Sender.IsUnavailable for the oracle's range.
func (c *Client) IsUnavailable() bool { return c.sender.IsUnavailable(oracleKey) }

// CheckClock returns an error that wraps ErrClockUnset from such a failure until an allocation succeeds.
func (c *Client) CheckClock() error { return c.unsetError }

func (c *Client) sendBatches() {
	for len(c.unsent) > 0 && len(c.inFlight) < maxBatchesInFlight {
		next := c.unsent[0]
		c.unsent, c.inFlight = slices.Delete(c.unsent, 0, 1), append(c.inFlight, next)
		c.sender.Send(protocol.KindRead, next.latestDeadline, next)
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
	c.unsent = slices.DeleteFunc(c.unsent, func(waiting *batch) bool {
		expireCallers(waiting.callers)
		return waiting.latestDeadline <= now
	})
	for _, waiter := range expired {
		waiter.HandleTimestamp(0, errDeadlineExceeded)
	}
}
