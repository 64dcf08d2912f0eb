package client

import "iter"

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
}

// addMessage takes ownership of 1 to maxBatchItemCount calls, whose IDs count up from firstID.
func (t *inFlightTable[Call]) addMessage(calls []*Call) (firstID uint64) {
	if t.messages == nil {
		t.messages = map[uint64]*sentMessage[Call]{}
	}
	t.messages[t.nextNumber] = &sentMessage[Call]{calls: calls, remainingCount: len(calls)}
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

// listCalls yields each ID and call. The caller may remove the current one.
func (t *inFlightTable[Call]) listCalls() iter.Seq2[uint64, *Call] {
	return func(yield func(uint64, *Call) bool) {
		for number, message := range t.messages {
			for index, c := range message.calls {
				if c != nil && !yield(number*maxBatchItemCount+uint64(index), c) {
					return
				}
			}
		}
	}
}
