package router

import (
	"slices"
	"time"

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

// queueConfirmation leaves the choice to the end of the flush, when it is known which nodes get a frame anyway.
func (r *Router) queueConfirmation(batch *request, read protocol.Request) {
	read.Kind, read.Operations = protocol.KindConfirm, nil
	batch.confirmation.query = read
	r.unaskedReads = append(r.unaskedReads, batch)
}

func (r *Router) askQuorums(now time.Duration) {
	for _, batch := range r.unaskedReads {
		r.askQuorum(batch, now)
	}
	r.unaskedReads = resetSlice(r.unaskedReads)
}

// askQuorum asks voters, the fastest first, until the responsive ones among them complete a quorum.
func (r *Router) askQuorum(batch *request, now time.Duration) {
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
		r.askVoter(state, index, now)
	}
	for index, voter := range state.voters {
		if state.canAsk(index) && voter.latency.needsSample(now) {
			r.askVoter(state, index, now)
		}
	}
	state.hedgeTime = now + timeout
	r.unhedgedReads = append(r.unhedgedReads, state.query.ID)
	r.scheduleHedge(now, state.hedgeTime)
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

func (r *Router) askVoter(state *confirmation, index int, now time.Duration) {
	state.asked |= 1 << index
	state.voters[index].latency.recordQuery(state.query.ID, now)
	r.appendToFrame(state.voters[index], &state.query)
}

func (r *Router) askRemainingVoters(state *confirmation, now time.Duration) {
	for index := range state.voters {
		if state.canAsk(index) {
			state.askedLater |= 1 << index
			r.askVoter(state, index, now)
		}
	}
}

// scheduleHedge makes hedgeReads run no later than hedgeResolution after dueTime.
func (r *Router) scheduleHedge(now, dueTime time.Duration) {
	if r.nextHedgeTime <= now || dueTime+hedgeResolution < r.nextHedgeTime {
		r.nextHedgeTime = max(dueTime, now+hedgeResolution)
		r.loop.After(r.nextHedgeTime-now, r.hedgeReads)
	}
}

// hedgeReads asks the remaining voters of each read whose quorum is late.
func (r *Router) hedgeReads() {
	now := r.loop.Now()
	r.unhedgedReads = slices.DeleteFunc(r.unhedgedReads, func(id uint64) bool {
		sent, isInFlight := r.transmissions[id]
		if !isInFlight {
			return true
		}
		state := &sent.request.confirmation
		if now < state.hedgeTime {
			r.scheduleHedge(now, state.hedgeTime)
			return false
		}
		if !state.isQuorum(state.confirmed) {
			r.askRemainingVoters(state, now)
		}
		return true
	})
}
