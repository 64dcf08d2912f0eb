package txn

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

const (
	// recentChunkBytes leaves several chunks for each of keyspace.MaxTailCount tails.
	recentChunkBytes = 32 << 10
	// maxRecentBytes holds about 120,000 records: more than a backup trails at the peak rate.
	maxRecentBytes = 32 << 20
	// recentHeaderBytes bounds the kind, the two timestamps and the length of an outcome.
	recentHeaderBytes = 1 + 8 + 8 + binary.MaxVarintLen32
	// unknownTailIndex selects the queue of the start timestamps whose tail count the process does not know yet.
	unknownTailIndex = -1
)

// Kinds of outcomes in a chunk.
const (
	recentCommit byte = iota
	recentUnansweredCommit
	recentRequestRow
)

// recentRecords holds the newest outcomes that the client has stored or read. A range recovery takes from them what
// the lost replicas had, and knows from them which outcomes no caller has received (docs/range-recovery.md).
type recentRecords struct {
	// queues is indexed by the tail index minus unknownTailIndex.
	queues    []recentQueue
	byteCount int
	// firstTimestamp is the client's first timestamp, which follows all outcomes of earlier processes.
	firstTimestamp uint64
}

type recentQueue struct {
	// chunks holds the oldest first.
	chunks []recentChunk
	// evictedTimestamp is the highest start timestamp of an outcome that was dropped.
	evictedTimestamp uint64
}

type recentChunk struct {
	content           []byte
	maxStartTimestamp uint64
}

func (r *recentRecords) addOutcome(tailIndex int, kind byte, startTimestamp, timestamp uint64, value []byte) {
	for len(r.queues) <= tailIndex-unknownTailIndex {
		r.queues = append(r.queues, recentQueue{})
	}
	queue, size := &r.queues[tailIndex-unknownTailIndex], recentHeaderBytes+len(value)
	if count := len(queue.chunks); count == 0 || len(queue.chunks[count-1].content)+size > cap(queue.chunks[count-1].content) {
		content := r.takeChunk(max(size, recentChunkBytes))
		queue.chunks = append(queue.chunks, recentChunk{content: content})
	}
	last := &queue.chunks[len(queue.chunks)-1]
	last.content = codec.AppendBytes(codec.AppendUint64(codec.AppendUint64(append(last.content, kind), startTimestamp), timestamp), value)
	last.maxStartTimestamp = max(last.maxStartTimestamp, startTimestamp)
}

// takeChunk evicts the oldest chunks of the longest queues, so a tail that has stopped keeps its share.
func (r *recentRecords) takeChunk(size int) (content []byte) {
	for r.byteCount += size; r.byteCount > max(maxRecentBytes, size); r.byteCount -= cap(content) {
		longest := &r.queues[0]
		for index := range r.queues {
			if len(r.queues[index].chunks) > len(longest.chunks) {
				longest = &r.queues[index]
			}
		}
		content, longest.evictedTimestamp = longest.chunks[0].content, max(longest.evictedTimestamp, longest.chunks[0].maxStartTimestamp)
		longest.chunks[0], longest.chunks = recentChunk{}, longest.chunks[1:]
	}
	if cap(content) != size {
		return make([]byte, 0, size)
	}
	return content[:0]
}

// rememberRecord stores the record of an attempt that has sent its primary commit.
func (a *attempt) rememberRecord(kind byte) {
	a.transaction.client.recentRecords.addOutcome(int(a.getEvidenceRow().key[1]), kind, a.identity.StartTimestamp, a.final.value, a.evidence.record)
}

// rememberRequest stores a final request row. It must precede each answer that depends on that row.
func (c *Client) rememberRequest(digest Digest, request *mvcc.Request) {
	start, tailIndex := request.StartTimestamp, unknownTailIndex
	if _, knownTimestamp := c.options.Oracle.GetTailChanges(); start <= knownTimestamp {
		tailIndex = int(keyspace.GetTailIndex(start, c.CountTails(start, start)))
	}
	value := append(append(make([]byte, 0, 128), digest[:]...), byte(request.State))
	c.recentRecords.addOutcome(tailIndex, recentRequestRow, start, request.Timestamp, append(codec.AppendBytes(value, request.Fingerprint), request.Reason...))
}

// RecentOutcomes is a copy of the newest outcomes of a client.
type RecentOutcomes struct {
	Committed []Evidence
	// Unanswered has the records whose primary commit was sent, and may not have been applied.
	Unanswered []Evidence
	// Requests has the final request rows that the client has read, and its refusals and cancellations.
	Requests []UncommittedRequest
	// FirstTimestamp follows all outcomes of earlier processes.
	FirstTimestamp uint64
	// EvictedTimestamps has, by tail index, the highest start timestamp of an outcome that the client has dropped.
	EvictedTimestamps [keyspace.MaxTailCount]uint64
}

// ListRecentOutcomes returns the outcomes that the client remembers.
func (c *Client) ListRecentOutcomes() *RecentOutcomes {
	outcomes := &RecentOutcomes{FirstTimestamp: cmp.Or(c.recentRecords.firstTimestamp, math.MaxUint64)}
	for index, queue := range c.recentRecords.queues {
		for tailIndex, timestamp := range outcomes.EvictedTimestamps {
			if queueTailIndex := index + unknownTailIndex; queueTailIndex == tailIndex || queueTailIndex == unknownTailIndex {
				outcomes.EvictedTimestamps[tailIndex] = max(timestamp, queue.evictedTimestamp)
			}
		}
		for _, chunk := range queue.chunks {
			outcomes.addChunk(slices.Clone(chunk.content))
		}
	}
	return outcomes
}

func (o *RecentOutcomes) addChunk(content []byte) {
	for reader := codec.NewReader(content); reader.Len() > 0; {
		kind, row := reader.ReadUint8(), Evidence{StartTimestamp: reader.ReadUint64(), CommitTimestamp: reader.ReadUint64(), Value: reader.ReadBytes()}
		switch kind {
		case recentCommit:
			o.Committed = append(o.Committed, row)
		case recentUnansweredCommit:
			o.Unanswered = append(o.Unanswered, row)
		default:
			value := codec.NewReader(row.Value)
			o.Requests = append(o.Requests, UncommittedRequest{Digest: Digest(value.ReadFixed(keyspace.DigestSize)), Request: mvcc.Request{
				State: mvcc.RequestState(value.ReadUint8()), StartTimestamp: row.StartTimestamp, Timestamp: row.CommitTimestamp,
				Fingerprint: value.ReadBytes(), Reason: value.ReadRest(),
			}})
		}
	}
}
