package core

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/placement"
)

const (
	// defaultMaxTailRate is 60% of the records per second that one tail can take. Above it, p99 rises (journal/scale-out.md).
	defaultMaxTailRate = 150_000
	// tailGrowthSlack is the ratio of the capacity after an automatic change to the measured rate.
	tailGrowthSlack = 3
	// The count never falls by itself, so a burst shorter than minExcessWindowCount windows does not raise it.
	minExcessWindowCount = 3
	// Durations before scaling.
	tailRateWindow    = 2500 * time.Millisecond
	tailGrowthTimeout = 30 * time.Second
)

// ErrTailCountRefused reports that SetTailCount has not changed the count.
var ErrTailCountRefused = errors.New("the number of evidence tails was not changed")

// readTailSchedule returns a schedule with every change that was complete before the call, and a fresh timestamp.
func (c *Core) readTailSchedule(client placement.Client) (keyspace.TailSchedule, uint64, error) {
	timestamp, err := eventloop.Await(client.Task, func(done func(uint64, error)) { c.Transactions.GetTimestamp(client.Deadline, done) })
	return c.Transactions.GetTailSchedule(), timestamp, err
}

// SetTailCount changes the number of evidence tails to tailCount, from 1 to keyspace.MaxTailCount, and
// returns once new timestamps use it. After an error other than ErrTailCountRefused it may still change.
func (c *Core) SetTailCount(client placement.Client, tailCount int) error {
	// A gateway that is not ready may have a wrong Options.TailCount.
	if err := c.checkService(); err != nil {
		return fmt.Errorf("%w: %w", ErrTailCountRefused, err)
	}
	schedule, _, err := c.readTailSchedule(client)
	if err == nil && schedule.GetLatestCount() != tailCount {
		err = c.replaceTailCount(client, schedule, tailCount)
	}
	for err == nil {
		var timestamp uint64
		if schedule, timestamp, err = c.readTailSchedule(client); err != nil {
			break
		}
		if len(schedule.Changes) == 0 || schedule.Changes[len(schedule.Changes)-1].MinTimestamp <= timestamp {
			return nil
		}
		err = client.WaitToPoll()
	}
	return err
}

// replaceTailCount appends a change to previous, unless the oracle has a later schedule.
func (c *Core) replaceTailCount(client placement.Client, previous keyspace.TailSchedule, tailCount int) error {
	changeIndex := len(previous.Changes)
	if changeIndex >= oracle.MaxTailChangeCount {
		return fmt.Errorf("%w: the cluster has reached the limit of %d changes", ErrTailCountRefused, oracle.MaxTailChangeCount)
	}
	if err := client.PrepareTails(previous.GetLatestCount(), tailCount); err != nil {
		return err
	}
	if err := c.Oracle.ProposeTailCount(client.Task, changeIndex, tailCount, client.Deadline); err != nil {
		return err
	}
	schedule, _, err := c.readTailSchedule(client)
	if err == nil && schedule.GetLatestCount() != tailCount {
		return fmt.Errorf("%w: a concurrent change has set tail_count=%d", ErrTailCountRefused, schedule.GetLatestCount())
	}
	return err
}

// measureRecordRate returns the records per second that are sealed during the next tailRateWindow, if sealing advances.
func (c *Core) measureRecordRate(task *eventloop.Task) (rate float64, isKnown bool) {
	firstHead := c.Sealer.GetLastHead()
	firstTimestamp, firstTime := c.Sealer.GetNewestSample()
	task.Sleep(c.Timing.Apply(tailRateWindow))
	lastHead := c.Sealer.GetLastHead()
	lastTimestamp, lastTime := c.Sealer.GetNewestSample()
	if firstHead.Timestamp == 0 || lastHead.Timestamp <= firstHead.Timestamp || lastTime <= firstTime {
		return 0, false
	}
	// The sealer may be falling behind or catching up, and timestamps do not always advance like the loop's clock.
	recordsPerTimestamp := float64(lastHead.Tree.Size-firstHead.Tree.Size) / float64(lastHead.Timestamp-firstHead.Timestamp)
	return recordsPerTimestamp * min(float64(time.Second), float64(lastTimestamp-firstTimestamp)/(lastTime-firstTime).Seconds()), true
}

// runTailGrowth adds tails while the log grows by more than Options.MaxTailRate records per second, which one
// tail takes. It then also adds those that placement asks for.
func (c *Core) runTailGrowth(task *eventloop.Task, options Options) {
	maxTailRate, logger := float64(cmp.Or(options.MaxTailRate, defaultMaxTailRate)), cmp.Or(options.Logger, slog.Default())
	for excessWindowCount := 0; ; {
		recordRate, isKnown := c.measureRecordRate(task)
		if !isKnown {
			continue
		}
		if excessWindowCount++; recordRate <= maxTailRate {
			excessWindowCount = 0
		}
		// Every gateway measures, because an overload makes them take turns at sealing.
		if excessWindowCount < minExcessWindowCount || !c.Sealer.IsActive() {
			continue
		}
		client := placement.Client{Loop: c.Loop, Task: task, Sender: c.Router, Timing: c.Timing, Deadline: c.Loop.Now() + c.Timing.Apply(tailGrowthTimeout)}
		summary, err := client.GetSummary()
		if err == nil {
			schedule, tailCount := c.Transactions.GetTailSchedule(), summary.MinTailCount
			// Only the first addition costs latency, so later ones come at half the rate, while the tails still split quickly.
			if 2*recordRate > maxTailRate*float64(schedule.GetLatestCount()) {
				tailCount = max(tailCount, int(math.Ceil(tailGrowthSlack*recordRate/maxTailRate)))
			}
			// A second tail on a node adds no capacity.
			if tailCount = min(tailCount, summary.LiveNodeCount, keyspace.MaxTailCount); tailCount <= schedule.GetLatestCount() {
				continue
			}
			logger.Info("adding evidence tails", "tail_count", tailCount, "records_per_second", math.Round(recordRate))
			err = c.replaceTailCount(client, schedule, tailCount)
		}
		if err != nil {
			logger.Warn("could not add evidence tails", "error", err)
		}
	}
}
