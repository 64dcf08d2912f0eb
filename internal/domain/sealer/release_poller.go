package sealer

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// One release can end thousands of waits. maxResumedWaiterCount of them end per resumeInterval, so that
// transfers get the loop and the processors in between.
const (
	maxResumedWaiterCount = 32
	resumeInterval        = time.Millisecond
)

// releasePoller holds the callers that wait for one kind of release. They cause one read per interval, however many they are, and need no task.
type releasePoller struct {
	loop     eventloop.Loop
	interval time.Duration
	// readRelease calls setTimestamp unless it fails.
	readRelease                func(task *eventloop.Task, deadline time.Duration) error
	timestamp                  uint64
	waiters                    []releaseWaiter
	triggerPoll, triggerResume func()
}

// releaseWaiter gets one call of done: once the release has reached timestamp, shortly before deadline, or with the error of a read.
type releaseWaiter struct {
	timestamp uint64
	deadline  time.Duration
	done      func(error)
}

func (s *Sealer) createPollers() {
	s.releasePoller = newReleasePoller(s.options.Loop, waitPollInterval, func(task *eventloop.Task, deadline time.Duration) error {
		_, err := s.readRelease(task, deadline)
		return err
	})
	s.cosigningPoller = newReleasePoller(s.options.Loop, cosigningPollInterval, s.readCosignedRelease)
}

func newReleasePoller(loop eventloop.Loop, interval time.Duration, readRelease func(*eventloop.Task, time.Duration) error) *releasePoller {
	p := &releasePoller{loop: loop, interval: interval, readRelease: readRelease}
	p.triggerPoll = eventloop.NewDelayedTrigger(loop, interval, p.pollRelease)
	p.triggerResume = eventloop.NewDelayedTrigger(loop, resumeInterval, p.resumeReleasedWaiters)
	return p
}

func (p *releasePoller) setTimestamp(timestamp uint64) {
	if timestamp > p.timestamp && len(p.waiters) > 0 {
		p.triggerResume()
	}
	p.timestamp = timestamp
}

func (p *releasePoller) addWaiter(waiter releaseWaiter) {
	if p.timestamp >= waiter.timestamp || p.loop.Now()+p.interval >= waiter.deadline {
		waiter.done(nil)
		return
	}
	p.waiters = append(p.waiters, waiter)
	p.triggerPoll()
}

// takeWaiters removes and returns the first maxCount waiters for which isSelected is true.
func (p *releasePoller) takeWaiters(maxCount int, isSelected func(releaseWaiter) bool) (taken []releaseWaiter) {
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter releaseWaiter) bool {
		isTaken := len(taken) < maxCount && isSelected(waiter)
		if isTaken {
			taken = append(taken, waiter)
		}
		return isTaken
	})
	return taken
}

// pollRelease ends the waits that would outlast their deadlines, and reads on behalf of one other waiter.
func (p *releasePoller) pollRelease() {
	nextPollTime := p.loop.Now() + p.interval
	for _, waiter := range p.takeWaiters(len(p.waiters), func(waiter releaseWaiter) bool { return nextPollTime >= waiter.deadline }) {
		waiter.done(nil)
	}
	for _, waiter := range p.takeWaiters(1, func(waiter releaseWaiter) bool { return waiter.timestamp > p.timestamp }) {
		eventloop.Spawn(p.loop, func(task *eventloop.Task) {
			if err := p.readRelease(task, waiter.deadline); err != nil {
				waiter.done(err)
			} else {
				p.addWaiter(waiter)
			}
		})
	}
	if len(p.waiters) > 0 {
		p.triggerPoll()
	}
}

func (p *releasePoller) resumeReleasedWaiters() {
	released := p.takeWaiters(maxResumedWaiterCount, func(waiter releaseWaiter) bool { return waiter.timestamp <= p.timestamp })
	for _, waiter := range released {
		waiter.done(nil)
	}
	if len(released) == maxResumedWaiterCount {
		p.triggerResume()
	}
}
