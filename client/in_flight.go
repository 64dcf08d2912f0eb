package client

import (
	"math"
	"time"
)

// inFlightTable holds the calls of a stream that await a result. An item ID is the number of its
// message times maxBatchItemCount, plus its index, so the map has one entry per message.
type inFlightTable[Call any] struct {
	messages   map[uint64]*sentMessage[Call]
	nextNumber uint64
	callCount  int
}

type sentMessage[Call any] struct {
	// calls is nil at the indexes that have been removed.
	calls          []*Call
	remainingCount int
	// minDeadline is a lower bound of the deadlines of calls.
	minDeadline time.Duration
}

// addMessage takes ownership of 1 to maxBatchItemCount calls, whose IDs count up from firstID.
func (t *inFlightTable[Call]) addMessage(calls []*Call, minDeadline time.Duration) (firstID uint64) {
	if t.messages == nil {
		t.messages = map[uint64]*sentMessage[Call]{}
	}
	t.messages[t.nextNumber] = &sentMessage[Call]{calls: calls, remainingCount: len(calls), minDeadline: minDeadline}
	t.callCount += len(calls)
	t.nextNumber++
	return (t.nextNumber - 1) * maxBatchItemCount
}

// removeCall returns the call with id, or nil if the table does not hold it.
func (t *inFlightTable[Call]) removeCall(id uint64) (removed *Call) {
	number, index := id/maxBatchItemCount, int(id%maxBatchItemCount)
	message := t.messages[number]
	if message == nil || index >= len(message.calls) || message.calls[index] == nil {
		return nil
	}
	removed, message.calls[index] = message.calls[index], nil
	t.callCount--
	if message.remainingCount--; message.remainingCount == 0 {
		delete(t.messages, number)
	}
	return removed
}

// removeExpiredCalls removes and returns the calls whose deadline is not after limit. It skips the
// other messages, so that a tick stays short while an outage keeps many calls in flight.
func (t *inFlightTable[Call]) removeExpiredCalls(limit time.Duration, getDeadline func(*Call) time.Duration) (expired []*Call) {
	for number, message := range t.messages {
		if message.minDeadline > limit {
			continue
		}
		message.minDeadline = math.MaxInt64
		for index, c := range message.calls {
			if c == nil {
				continue
			}
			if deadline := getDeadline(c); deadline <= limit {
				expired = append(expired, t.removeCall(number*maxBatchItemCount+uint64(index)))
			} else {
				message.minDeadline = min(message.minDeadline, deadline)
			}
		}
	}
	return expired
}
