package oracle

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// ErrStepRefused reports that StepClock changed nothing.
var ErrStepRefused = errors.New("the ledger clock was not stepped")

// ReadClock passes done the leader's reading of the ledger clock, also while that is not set.
func (c *Client) ReadClock(deadline time.Duration, done func(ClockStatus, error)) {
	c.sendClockOperation([]byte{operationReadClock}, deadline, done)
}

// PredictTimestamp passes done the timestamp that the oracle will reach after delay.
func (c *Client) PredictTimestamp(delay, deadline time.Duration, done func(uint64, error)) {
	c.ReadClock(deadline, func(status ClockStatus, err error) {
		if status.UnsetReason != "" {
			err = fmt.Errorf("%w: %s", ErrClockUnset, status.UnsetReason)
		}
		done(status.PredictTimestamp(delay), err)
	})
}

// StepClock sets the ledger clock to the wall time that a majority of the voters agrees on. It fails
// with ErrStepRefused if there is none, or if that is not near currentTime.
func (c *Client) StepClock(currentTime time.Time, deadline time.Duration, done func(ClockStatus, error)) {
	expectedTime := max(currentTime.Sub(time.Unix(0, 0)), 0) // Unlike UnixNano, Sub saturates.
	c.sendClockOperation(codec.AppendUint64([]byte{operationStepClock}, uint64(expectedTime)), deadline, done)
}

// EstimateClock advances the last reading of a set clock by the local monotonic clock, so that ages
// keep growing while the oracle is down. Before the first reading it returns the local wall time.
func (c *Client) EstimateClock() ClockStatus {
	if c.lastClock.Time == 0 {
		return ClockStatus{Time: c.loop.GetWallTime().UnixNano()}
	}
	return ClockStatus{Time: c.lastClock.Time + int64(c.loop.GetUptime()-c.lastClockUptime), Timeline: c.lastClock.Timeline}
}

func (c *Client) sendClockOperation(operation []byte, deadline time.Duration, done func(ClockStatus, error)) {
	c.sender.Send(protocol.KindRead, deadline, &protocol.EncodedOperation{Key: oracleKey, Payload: operation, Done: func(result []byte, err error) {
		var status ClockStatus
		reader := codec.NewReader(result)
		switch resultType := reader.ReadUint8(); {
		case err != nil:
			err = fmt.Errorf("ask the oracle for the ledger clock: %w", err)
		case resultType == resultStepRefused:
			err = fmt.Errorf("%w: %s", ErrStepRefused, reader.ReadRest())
		case resultType != resultOK || json.Unmarshal(reader.ReadRest(), &status) != nil:
			err = fmt.Errorf("ask the oracle for the ledger clock: result=%x: %w", result, codec.ErrMalformed)
		case status.UnsetReason == "":
			c.lastClock, c.lastClockUptime = status, c.loop.GetUptime()
		}
		done(status, err)
	}})
}
