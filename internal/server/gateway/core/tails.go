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

// Durations before scaling.
const (
	tailRateWindow    = 2500 * time.Millisecond
	tailChangeTimeout = 30 * time.Second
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
	if err == nil && (schedule.GetLatestCount() != tailCount || schedule.GetConfiguredCount() != tailCount) {
		err = c.replaceTailCount(client, schedule, tailCount, false)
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
func (c *Core) replaceTailCount(client placement.Client, previous keyspace.TailSchedule, tailCount int, isAutomatic bool) error {
	changeIndex := len(previous.Changes)
	if changeIndex >= oracle.MaxTailChangeCount {
		return fmt.Errorf("%w: the cluster has reached the limit of %d changes", ErrTailCountRefused, oracle.MaxTailChangeCount)
	}
	if err := client.PrepareTails(previous.GetLatestCount(), tailCount); err != nil {
		return err
	}
	if err := c.Oracle.ProposeTailCount(client.Task, changeIndex, tailCount, isAutomatic, client.Deadline); err != nil {
		return err
	}
	schedule, _, err := c.readTailSchedule(client)
	if err == nil && (schedule.GetLatestCount() != tailCount || !isAutomatic && schedule.GetConfiguredCount() != tailCount) {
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

// runTailSizing adds tails while the log grows by more than Options.MaxTailRate records per second, which one
// tail takes, or is about to. It then also adds those that placement asks for. It removes them after Options.TailShrinkAfter.
func (c *Core) runTailSizing(task *eventloop.Task, options Options) {
	policy := tailPolicy{maxRate: float64(cmp.Or(options.MaxTailRate, defaultMaxTailRate)), shrinkAfter: options.TailShrinkAfter}
	logger := cmp.Or(options.Logger, slog.Default())
	for {
		recordRate, isKnown := c.measureRecordRate(task)
		if !isKnown {
			continue
		}
		// Every gateway measures, because an overload makes them take turns at sealing.
		if policy.recordRate(recordRate, c.Loop.Now()); !c.Sealer.IsActive() {
			continue
		}
		client := placement.Client{Loop: c.Loop, Task: task, Sender: c.Router, Timing: c.Timing, Deadline: c.Loop.Now() + c.Timing.Apply(tailChangeTimeout)}
		schedule := c.Transactions.GetTailSchedule()
		tailCount, err := selectTailCount(client, &policy, schedule)
		if err == nil && tailCount != schedule.GetLatestCount() {
			logger.Info("changing the number of evidence tails", "tail_count", tailCount, "records_per_second", math.Round(recordRate))
			err = c.replaceTailCount(client, schedule, tailCount, true)
			policy.lowRateTime = c.Loop.Now()
		}
		if err != nil {
			logger.Warn("could not change the number of evidence tails", "error", err)
		}
	}
}

func selectTailCount(client placement.Client, policy *tailPolicy, schedule keyspace.TailSchedule) (int, error) {
	tailCount, excessRate := schedule.GetLatestCount(), policy.getExcessRate()
	if excessRate == 0 {
		if policy.shouldShrink(schedule, client.Loop.Now()) {
			return schedule.GetConfiguredCount(), nil
		}
		return tailCount, nil
	}
	summary, err := client.GetSummary()
	if err != nil {
		return 0, err
	}
	// A second tail on a node adds no capacity.
	return max(tailCount, min(max(summary.MinTailCount, policy.getCountForRate(excessRate, tailCount)), summary.LiveNodeCount, keyspace.MaxTailCount)), nil
}
