package txn

import (
	"encoding/binary"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
)

const (
	recentChunkBytes = 256 << 10
	// maxRecentChunkCount chunks hold about 130,000 records: more than a backup trails at the peak rate.
	maxRecentChunkCount = 128
)

// recentRecords holds the newest records that the client has committed. Only the evidence tail and the backup
// have them besides, so they complete a tail whose survivor lags (docs/range-recovery.md).
type recentRecords struct {
	// chunksByTail holds the oldest chunk first. A chunk is a sequence of length-prefixed leaves.
	chunksByTail [][][]byte
	chunkCount   int
}

func (r *recentRecords) addRecord(tailIndex int, commitTimestamp uint64, stored []byte) {
	for len(r.chunksByTail) <= tailIndex {
		r.chunksByTail = append(r.chunksByTail, nil)
	}
	chunks := r.chunksByTail[tailIndex]
	if len(chunks) == 0 || len(chunks[len(chunks)-1])+binary.MaxVarintLen32+8+len(stored) > recentChunkBytes {
		chunk := r.takeChunk()
		chunks = append(r.chunksByTail[tailIndex], chunk)
		r.chunksByTail[tailIndex] = chunks
	}
	last := &chunks[len(chunks)-1]
	*last = append(codec.AppendUint64(codec.AppendUvarint(*last, 8+len(stored)), commitTimestamp), stored...)
}

// takeChunk reuses the oldest chunk of the longest tail, so a tail that has stopped keeps its share.
func (r *recentRecords) takeChunk() []byte {
	if r.chunkCount < maxRecentChunkCount {
		r.chunkCount++
		return make([]byte, 0, recentChunkBytes)
	}
	longest := &r.chunksByTail[0]
	for index := range r.chunksByTail {
		if len(r.chunksByTail[index]) > len(*longest) {
			longest = &r.chunksByTail[index]
		}
	}
	chunk := (*longest)[0]
	*longest = slices.Delete(*longest, 0, 1)
	return chunk[:0]
}

// ListRecentLeaves returns copies of the newest records that the client has committed, as leaves of the log.
func (c *Client) ListRecentLeaves() (leaves [][]byte) {
	for _, chunk := range slices.Concat(c.recentRecords.chunksByTail...) {
		for reader := codec.NewReader(slices.Clone(chunk)); reader.Len() > 0; {
			leaves = append(leaves, reader.ReadBytes())
		}
	}
	return leaves
}
