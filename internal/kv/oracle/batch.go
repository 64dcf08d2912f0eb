package oracle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/prefetch"
)

// maxBatchBytes is exceeded by at most the keys of a batch's last caller.
const maxBatchBytes = 256 << 10

// caller is one GetTimestamp call. In a batch, a nil waiter has timed out.
type caller struct {
	waiter   Waiter
	deadline time.Duration
}

// batch is the protocol.Operation that allocates one timestamp for each of its callers. No caller
// is added after Send, so every execution, retries included, starts after all callers asked.
type batch struct {
	client         *Client
	callers        []caller
	latestDeadline time.Duration
	writes         writeList
	watches        []*Watch
	watchedHashes  []byte
}

func (b *batch) addWatch(watch *Watch) {
	b.watches, b.watchedHashes = append(b.watches, watch), binary.LittleEndian.AppendUint32(b.watchedHashes, watch.Hash)
}

func (b *batch) isFull() bool {
	return len(b.callers) == maxBatchSize || len(b.watchedHashes)+len(b.writes.hashes)+len(b.writes.details) >= maxBatchBytes
}

// GetKey implements protocol.Operation.
func (*batch) GetKey() []byte { return oracleKey }

// AppendTo implements protocol.Operation.
func (b *batch) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(b.client.appendKnownCount(buffer), operationAllocateForKeys), len(b.callers))
	return append(codec.AppendBytes(codec.AppendBytes(buffer, b.watchedHashes), b.writes.hashes), b.writes.details...)
}

// Complete implements protocol.Operation.
func (b *batch) Complete(result []byte, err error) {
	first, err := b.client.acceptAllocation(result, err, len(b.callers), b.watches...)
	if err == nil || errors.Is(err, ErrClockUnset) {
		b.client.unsetError = err
	}
	for index, member := range b.callers {
		prefetch.ForBatch(b.callers, index, func(next *caller) any { return next.waiter })
		switch {
		case member.waiter == nil:
		case err != nil:
			member.waiter.HandleTimestamp(0, err)
		default:
			member.waiter.HandleTimestamp(first+uint64(index), nil)
		}
	}
	clear(b.callers)
	clear(b.watches)
	client := b.client
	*b = batch{
		client: client, callers: b.callers[:0], writes: writeList{hashes: b.writes.hashes[:0], details: b.writes.details[:0]},
		watches: b.watches[:0], watchedHashes: b.watchedHashes[:0],
	}
	client.inFlight = slices.DeleteFunc(client.inFlight, func(other *batch) bool { return other == b })
	client.free = append(client.free, b)
	if len(client.unsent) > 0 {
		client.scheduleFlush()
	}
}

// decodeAllocation rejects count timestamps that include zero, which means none, or exceed an int64.
func decodeAllocation(result []byte, sendErr error, count int, watches ...*Watch) (first uint64, err error) {
	if sendErr != nil {
		return 0, fmt.Errorf("get timestamp from the oracle: %w", sendErr)
	}
	reader := codec.NewReader(result)
	resultType := reader.ReadUint8()
	if resultType == resultClockUnset {
		return 0, fmt.Errorf("%w: %s", ErrClockUnset, reader.ReadRest())
	}
	if first = reader.ReadUint64(); len(watches) > 0 {
		floor := reader.ReadUint64()
		for _, watch := range watches {
			watch.readAnswer(&reader, first, floor)
		}
	}
	if resultType != resultOK || reader.Finish() != nil || first == 0 || first-1 > math.MaxInt64-uint64(count) {
		return 0, fmt.Errorf("get timestamp from the oracle: result=%x: %w", result, codec.ErrMalformed)
	}
	return first, nil
}
