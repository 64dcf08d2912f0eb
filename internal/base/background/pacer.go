// Package background makes the work that no transfer waits for yield to the work that one does.
//
// Each process has one Pacer. Background work is divided into steps, whose cost is in bytes. The Pacer
// starts them at a rate that is unlimited while the process serves no transfers, and otherwise follows
// the latency of its online work (journal/decisions/background-work.md).
package background

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// Class is a kind of background work. Classes with waiting steps share the rate by their weights.
type Class int

// Classes.
const (
	// ClassReplication restores copies: catch-up and snapshots, and so repair and balancing.
	ClassReplication Class = iota
	// ClassRequest is the reads and writes of archiving, audits, exports and backups.
	ClassRequest
	// ClassVerification is scrubbing, the checksums of replicas and the random reads of state roots.
	ClassVerification
	ClassCount
)

var (
	classWeights = [ClassCount]int64{4, 2, 1}
	classNames   = [ClassCount]string{"replication", "request", "verification"}
)

// totalWeight is the sum of classWeights.
const totalWeight = 7

func (c Class) String() string { return classNames[c] }

const (
	// MaxDelay bounds the wait of a step, so that pacing makes no deadline pass and no sender retransmit.
	MaxDelay = 200 * time.Millisecond
	// burstDuration of the rate can be spent ahead, which keeps small steps in one batch of the loop.
	burstDuration = time.Millisecond
)

type step struct {
	start     func()
	costBytes int
	dueTime   time.Duration
}

type classState struct {
	waiting []step
	// virtualTime is the charged cost divided by the weight. The class with the lowest starts next.
	virtualTime int64
	// paidTime is when the class's share of the rate will have covered its own charges.
	paidTime time.Duration
}

// Statistics describes a Pacer.
type Statistics struct {
	// BytesPerSecond is the current limit, or 0 if there is none.
	BytesPerSecond float64
	ChargedBytes   [ClassCount]uint64
}

// Pacer starts steps of background work. All methods run on the loop. It sets no timer while no step waits.
type Pacer struct {
	loop    eventloop.Loop
	limit   rateLimit
	classes [ClassCount]classState
	// paidTime is when the rate will have covered all charges.
	paidTime time.Duration
	// virtualTime is that of the class of the latest step.
	virtualTime  int64
	chargedBytes [ClassCount]uint64
	triggerSteps func()
}

// NewPacer returns a Pacer without a limit.
func NewPacer(loop eventloop.Loop) *Pacer {
	p := &Pacer{loop: loop}
	p.triggerSteps = eventloop.NewDelayedTrigger(loop, burstDuration, p.startSteps)
	return p
}

// Schedule charges costBytes and calls start, within MaxDelay and possibly before it returns. The steps
// of a class start in order.
func (p *Pacer) Schedule(class Class, costBytes int, start func()) {
	now, state := p.loop.Now(), &p.classes[class]
	if len(state.waiting) == 0 {
		state.virtualTime = max(state.virtualTime, p.virtualTime)
	}
	if p.limit.advancePeriod(now); p.hasBudget(now) && p.chooseClass(now) == ClassCount {
		p.startStep(class, step{start: start, costBytes: costBytes})
		return
	}
	state.waiting = append(state.waiting, step{start, costBytes, now + MaxDelay})
	p.triggerSteps()
}

// Charge adds a cost that was unknown when its step started.
func (p *Pacer) Charge(class Class, costBytes int) {
	p.chargedBytes[class] += uint64(costBytes)
	p.classes[class].virtualTime += int64(costBytes) / classWeights[class]
	if p.limit.usedBytes += costBytes; p.limit.bytesPerSecond > 0 {
		now := p.loop.Now()
		duration := time.Duration(float64(costBytes) / p.limit.bytesPerSecond * float64(time.Second))
		p.paidTime = min(max(p.paidTime, now-burstDuration)+duration, now+MaxDelay)
		state := &p.classes[class]
		state.paidTime = min(max(state.paidTime, now-burstDuration)+duration*totalWeight/time.Duration(classWeights[class]), now+MaxDelay)
	}
}

// RecordLatency adds a sample of online work. byteCount is the size of the writes that the sample accepted from clients.
func (p *Pacer) RecordLatency(signal Signal, latency time.Duration, byteCount int) {
	p.limit.advancePeriod(p.loop.Now())
	p.limit.signals[signal].addSample(latency)
	p.limit.onlineBytes += byteCount
}

// GetStatistics returns the current statistics.
func (p *Pacer) GetStatistics() Statistics {
	p.limit.advancePeriod(p.loop.Now())
	return Statistics{BytesPerSecond: p.limit.bytesPerSecond, ChargedBytes: p.chargedBytes}
}

func (p *Pacer) hasBudget(now time.Duration) bool {
	return p.limit.bytesPerSecond == 0 || p.paidTime <= now+burstDuration
}

// isDue reports whether the first waiting step of state starts without budget. Overdue steps can exceed the
// whole rate, and would otherwise leave each other class only one step per MaxDelay.
func (state *classState) isDue(now time.Duration) bool {
	return min(state.waiting[0].dueTime, state.paidTime) <= now
}

// chooseClass returns the class whose step is due or has the next turn, or ClassCount if no step waits.
func (p *Pacer) chooseClass(now time.Duration) Class {
	chosen := ClassCount
	for class := range ClassCount {
		switch state := &p.classes[class]; {
		case len(state.waiting) == 0:
		case state.isDue(now):
			return class
		case chosen == ClassCount || state.virtualTime < p.classes[chosen].virtualTime:
			chosen = class
		}
	}
	return chosen
}

func (p *Pacer) startSteps() {
	now := p.loop.Now()
	p.limit.advancePeriod(now)
	for class := p.chooseClass(now); class != ClassCount; class = p.chooseClass(now) {
		state := &p.classes[class]
		next := state.waiting[0]
		if !p.hasBudget(now) && !state.isDue(now) {
			p.limit.isLimiting = true
			p.triggerSteps()
			return
		}
		state.waiting[0], state.waiting = step{}, state.waiting[1:]
		p.startStep(class, next)
	}
}

func (p *Pacer) startStep(class Class, next step) {
	p.virtualTime = p.classes[class].virtualTime
	p.Charge(class, next.costBytes)
	next.start()
}
