package router

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// This file chooses the voters that confirm a provisional read. The choice affects only latency and
// the number of packets, because confirmation counts the answers whoever was asked.

const (
	// hedgeResolution is the precision of confirmation.hedgeTime. It lets reads share a timer.
	hedgeResolution = time.Millisecond
	// A voter that would need a frame of its own counts as slower by its latency divided by extraFrameDivisor.
	extraFrameDivisor = 4
)

// readConfirmer asks the voters of the provisional reads.
type readConfirmer struct {
	loop  eventloop.Loop
	nodes *nodeSet
	// transmissions is the Router's, and is only read here.
	transmissions map[uint64]transmission
	// unaskedReads holds the provisional reads of the current flush. unhedgedReads holds the request IDs
	// of those that have asked only a bare quorum, and is visited at nextHedgeTime.
	unaskedReads  []*request
	unhedgedReads []uint64
	nextHedgeTime time.Duration
}

// queueConfirmation leaves the choice to the end of the flush, when it is known which nodes get a frame anyway.
func (c *readConfirmer) queueConfirmation(batch *request, read protocol.Request) {
	read.Kind, read.Operations = protocol.KindConfirm, nil
	batch.confirmation.query = read
	c.unaskedReads = append(c.unaskedReads, batch)
}

func (c *readConfirmer) askQuorums(now time.Duration) {
	for _, batch := range c.unaskedReads {
		c.askQuorum(batch, now)
	}
	c.unaskedReads = resetSlice(c.unaskedReads)
}

// askQuorum asks voters, the fastest first, until the responsive ones among them complete a quorum.
func (c *readConfirmer) askQuorum(batch *request, now time.Duration) {
	state := &batch.confirmation
	var timeout time.Duration
	for expected := state.confirmed; !state.isQuorum(expected) || now < batch.entry.nextBareQuorumTime; {
		index := state.chooseVoter()
		if index < 0 {
			return
		}
		if latency := &state.voters[index].latency; latency.isResponsive(now) {
			expected, timeout = expected|1<<index, max(timeout, latency.getTimeout())
		}
		c.askVoter(state, index, now)
	}
	for index, voter := range state.voters {
		if state.canAsk(index) && voter.latency.needsSample(now) {
			c.askVoter(state, index, now)
		}
	}
	state.hedgeTime = now + timeout
	c.unhedgedReads = append(c.unhedgedReads, state.query.ID)
	c.scheduleHedge(now, state.hedgeTime)
}

func (c *confirmation) canAsk(index int) bool { return (c.asked|c.confirmed|c.refused)&(1<<index) == 0 }

// chooseVoter returns the index of the best voter that can be asked, or -1.
func (c *confirmation) chooseVoter() int {
	bestIndex, bestCost := -1, time.Duration(0)
	for index, voter := range c.voters {
		cost := voter.latency.mean
		if len(voter.frame) == 0 {
			cost += cost / extraFrameDivisor
		}
		if c.canAsk(index) && (bestIndex < 0 || cost < bestCost) {
			bestIndex, bestCost = index, cost
		}
	}
	return bestIndex
}

func (c *readConfirmer) askVoter(state *confirmation, index int, now time.Duration) {
	state.asked |= 1 << index
	state.voters[index].latency.recordQuery(state.query.ID, now)
	c.nodes.appendToFrame(state.voters[index], &state.query)
}

func (c *readConfirmer) askRemainingVoters(state *confirmation, now time.Duration) {
	for index := range state.voters {
		if state.canAsk(index) {
			state.askedLater |= 1 << index
			c.askVoter(state, index, now)
		}
	}
}

// scheduleHedge makes hedgeReads run no later than hedgeResolution after dueTime.
func (c *readConfirmer) scheduleHedge(now, dueTime time.Duration) {
	if c.nextHedgeTime <= now || dueTime+hedgeResolution < c.nextHedgeTime {
		c.nextHedgeTime = max(dueTime, now+hedgeResolution)
		c.loop.After(c.nextHedgeTime-now, c.hedgeReads)
	}
}

// hedgeReads asks the remaining voters of each read whose quorum is late.
func (c *readConfirmer) hedgeReads() {
	now := c.loop.Now()
	c.unhedgedReads = slices.DeleteFunc(c.unhedgedReads, func(id uint64) bool {
		sent, isInFlight := c.transmissions[id]
		if !isInFlight {
			return true
		}
		state := &sent.request.confirmation
		if now < state.hedgeTime {
			c.scheduleHedge(now, state.hedgeTime)
			return false
		}
		if !state.isQuorum(state.confirmed) {
			c.askRemainingVoters(state, now)
		}
		return true
	})
}
