package outcomecopy

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// MaxHeldBytes bounds the copies of all gateways on one node. It exceeds what one gateway keeps itself.
	MaxHeldBytes = 64 << 20
	// chunkBytes is the capacity of a chunk, unless it has one larger batch.
	chunkBytes = 512 << 10
)

// Holder is the node's side. The zero value is empty.
type Holder struct {
	// chunks is in order of number, which starts at 1.
	chunks     []*chunk
	lastNumber uint64
	byteCount  int
}

// chunk has consecutive batches of one process of a gateway.
type chunk struct {
	number      uint64
	owner       protocol.OwnerID
	gatewayName string
	outcomes    []byte
}

// HandleFrame takes the protocol.FrameOutcomeCopy of a gateway, and returns the answer.
func (h *Holder) HandleFrame(frame []byte) (answer []byte, _ error) {
	reader := codec.NewReader(frame[1:])
	batchNumber, owner, gatewayName, outcomes := reader.ReadUint64(), protocol.OwnerID(reader.ReadUint64()), string(reader.ReadBytes()), reader.ReadRest()
	if err := cmp.Or(reader.Err(), txn.CheckCopiedOutcomes(outcomes)); err != nil {
		return nil, err
	}
	last := h.findLastChunk(owner)
	if last == nil || len(last.outcomes)+len(outcomes) > cap(last.outcomes) {
		h.lastNumber++
		last = &chunk{h.lastNumber, owner, gatewayName, make([]byte, 0, max(chunkBytes, len(outcomes)))}
		h.chunks, h.byteCount = append(h.chunks, last), h.byteCount+cap(last.outcomes)
	}
	last.outcomes = append(last.outcomes, outcomes...)
	for h.byteCount > MaxHeldBytes {
		h.evictChunk()
	}
	return encodeAnswer(batchNumber), nil
}

func (h *Holder) findLastChunk(owner protocol.OwnerID) *chunk {
	for _, held := range slices.Backward(h.chunks) {
		if held.owner == owner {
			return held
		}
	}
	return nil
}

// evictChunk drops the oldest chunk of the gateway with the most bytes, so one that has stopped keeps its share.
func (h *Holder) evictChunk() {
	byteCounts, maxByteCount := map[string]int{}, 0
	for _, held := range h.chunks {
		byteCounts[held.gatewayName] += cap(held.outcomes)
		maxByteCount = max(maxByteCount, byteCounts[held.gatewayName])
	}
	index := slices.IndexFunc(h.chunks, func(held *chunk) bool { return byteCounts[held.gatewayName] == maxByteCount })
	h.byteCount -= cap(h.chunks[index].outcomes)
	h.chunks = slices.Delete(h.chunks, index, index+1)
}

// GetLastNumber returns the number of the newest chunk, or 0 if there has been none.
func (h *Holder) GetLastNumber() uint64 { return h.lastNumber }

// ReadChunk returns the first chunk whose number is at least minNumber, and which is of none of omittedOwners. number is 0 if there is none.
func (h *Holder) ReadChunk(minNumber uint64, omittedOwners []protocol.OwnerID) (number uint64, outcomes []byte) {
	for _, held := range h.chunks {
		if held.number >= minNumber && !slices.Contains(omittedOwners, held.owner) {
			return held.number, held.outcomes
		}
	}
	return 0, nil
}
