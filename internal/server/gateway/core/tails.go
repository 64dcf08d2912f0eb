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
	// defaultMaxTailRate is 80% of the records per second that one tail can take.
	defaultMaxTailRate = 200_000
	// tailGrowthSlack is the ratio of the capacity after an automatic change to the measured rate.
	tailGrowthSlack = 1.25
	// Durations before scaling.
	tailRateWindow    = 5 * time.Second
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

// runTailGrowth adds tails while this gateway seals more than Options.MaxTailRate records per second and tail.
func (c *Core) runTailGrowth(task *eventloop.Task, options Options) {
	maxTailRate, logger := float64(cmp.Or(options.MaxTailRate, defaultMaxTailRate)), cmp.Or(options.Logger, slog.Default())
	for {
		firstHead, wasActive, startTime := c.Sealer.GetLastHead(), c.Sealer.IsActive(), c.Loop.Now()
		task.Sleep(c.Timing.Apply(tailRateWindow))
		if !wasActive || !c.Sealer.IsActive() {
			continue
		}
		// Timestamps cover the longer time while the sealer catches up, and the loop while they are ahead of the ledger clock.
		lastHead := c.Sealer.GetLastHead()
		duration := max(c.Loop.Now()-startTime, time.Duration(lastHead.Timestamp-firstHead.Timestamp))
		recordRate, schedule := float64(lastHead.Tree.Size-firstHead.Tree.Size)/duration.Seconds(), c.Transactions.GetTailSchedule()
		if recordRate <= maxTailRate*float64(schedule.GetLatestCount()) {
			continue
		}
		client := placement.Client{Loop: c.Loop, Task: task, Sender: c.Router, Timing: c.Timing, Deadline: c.Loop.Now() + c.Timing.Apply(tailGrowthTimeout)}
		summary, err := client.GetSummary()
		if err == nil {
			// A second tail on a node adds no capacity.
			tailCount := min(int(math.Ceil(tailGrowthSlack*recordRate/maxTailRate)), summary.LiveNodeCount, keyspace.MaxTailCount)
			if tailCount <= schedule.GetLatestCount() {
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
