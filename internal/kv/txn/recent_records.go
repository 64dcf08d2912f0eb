package txn

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

const (
	// recentChunkBytes leaves several chunks for each of keyspace.MaxTailCount tails.
	recentChunkBytes = 32 << 10
	// maxRecentBytes holds about 120,000 records: more than a backup trails at the peak rate.
	maxRecentBytes = 40 << 20
	// maxObservedBytes bounds the rows that the client has only read, so that lookups evict no record.
	maxObservedBytes = 8 << 20
	// recentHeaderBytes bounds the kind, the two timestamps and the length of an outcome.
	recentHeaderBytes = 1 + 8 + 8 + binary.MaxVarintLen32
	// unknownTailIndex selects the queue of the start timestamps whose tail count the process does not know yet.
	unknownTailIndex = -1
)

// Kinds of outcomes in a chunk.
const (
	recentCommit byte = iota
	recentUnansweredCommit
	// recentRollback ends a recentUnansweredCommit.
	recentRollback
	recentRequestRow
)

// recentRecords holds the newest outcomes that the client has stored or read. A range recovery takes from them what
// the lost replicas had, and knows from them which outcomes no caller has received (docs/operations/range-recovery.md).
type recentRecords struct {
	*sharedOutcomes
	// resolutions has, by start timestamp, the outcomes of which the client does not know yet whether they belong in unresolved.
	resolutions map[uint64]pendingResolution
	// groupCommits has more of them, by the start timestamp of one.
	groupCommits map[uint64]*groupCommit
	// siblings has the records of the results of Client.NewSibling.
	siblings []*recentRecords
	// reads is nil before the first read.
	reads *recentReads
	// inheritedTimestamp is the highest one of the outcomes of earlier processes that the logs have taken over.
	inheritedTimestamp   uint64
	inheritedTailChanges []keyspace.TailChange
}

// sharedOutcomes is shared by a client and its siblings. Siblings only add to it, so only additions take the mutexes.
type sharedOutcomes struct {
	stored, observed outcomeLog
	// unresolved has a second copy of the unanswered commits, and of the outcomes whose evidence lock the client has failed to resolve.
	unresolved outcomeLog
	// lookupTimestamps has the highest final timestamp of the rows that observed has had, by getLookupIndex. It may be nil.
	lookupTimestamps *[1 << lookupPrefixBits]uint64
	lookupMutex      sync.Mutex
}

type outcomeLog struct {
	mutex sync.Mutex
	// queues is indexed by the tail index minus unknownTailIndex.
	queues                  []recentQueue
	byteCount, maxByteCount int
	// uncopied is the next result of TakeUncopiedOutcomes.
	uncopied []byte
	isCopied bool
}

func newRecentRecords() recentRecords {
	return recentRecords{resolutions: map[uint64]pendingResolution{}, groupCommits: map[uint64]*groupCommit{}, sharedOutcomes: &sharedOutcomes{
		stored: outcomeLog{maxByteCount: maxRecentBytes}, observed: outcomeLog{maxByteCount: maxObservedBytes},
		unresolved: outcomeLog{maxByteCount: maxUnresolvedBytes},
	}}
}

// listLogs is in the order of the indexes that AppendRecentOutcomes writes.
func (r *recentRecords) listLogs() []*outcomeLog {
	return []*outcomeLog{&r.stored, &r.observed, &r.unresolved}
}

type recentQueue struct {
	// chunks holds the oldest first.
	chunks []recentChunk
	// evictedTimestamp is the highest final timestamp of an outcome that was dropped.
	evictedTimestamp uint64
}

type recentChunk struct {
	content      []byte
	maxTimestamp uint64
}

func (r *outcomeLog) addOutcome(tailIndex int, kind byte, startTimestamp, timestamp uint64, value []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.queues) <= tailIndex-unknownTailIndex {
		r.queues = append(r.queues, recentQueue{})
	}
	queue, size := &r.queues[tailIndex-unknownTailIndex], recentHeaderBytes+len(value)
	if count := len(queue.chunks); count == 0 || len(queue.chunks[count-1].content)+size > cap(queue.chunks[count-1].content) {
		content := r.takeChunk(max(size, recentChunkBytes))
		queue.chunks = append(queue.chunks, recentChunk{content: content})
	}
	last := &queue.chunks[len(queue.chunks)-1]
	offset := len(last.content)
	last.content = appendOutcome(last.content, kind, startTimestamp, timestamp, value)
	r.addUncopied(kind, last.content[offset:])
	last.maxTimestamp = max(last.maxTimestamp, timestamp)
}

func appendOutcome(content []byte, kind byte, startTimestamp, timestamp uint64, value []byte) []byte {
	return codec.AppendBytes(codec.AppendUint64(codec.AppendUint64(append(content, kind), startTimestamp), timestamp), value)
}

func (r *outcomeLog) getEvictedTimestamp() (highest uint64) {
	for _, queue := range r.queues {
		highest = max(highest, queue.evictedTimestamp)
	}
	return highest
}

// takeChunk evicts the oldest chunks of the longest queues, so a tail that has stopped keeps its share.
func (r *outcomeLog) takeChunk(size int) (content []byte) {
	for r.byteCount += size; r.byteCount > max(r.maxByteCount, size); r.byteCount -= cap(content) {
		longest := &r.queues[0]
		for index := range r.queues {
			if len(r.queues[index].chunks) > len(longest.chunks) {
				longest = &r.queues[index]
			}
		}
		content, longest.evictedTimestamp = longest.chunks[0].content, max(longest.evictedTimestamp, longest.chunks[0].maxTimestamp)
		longest.chunks[0], longest.chunks = recentChunk{}, longest.chunks[1:]
	}
	if cap(content) != size {
		return make([]byte, 0, size)
	}
	return content[:0]
}

// rememberRecord stores the record of an attempt that has sent its primary commit.
func (a *attempt) rememberRecord(kind byte) {
	r, tailIndex, start := &a.transaction.client.outcomes.recentRecords, a.getEvidenceRow().key[1], a.identity.StartTimestamp
	r.stored.addOutcome(int(tailIndex), kind, start, a.final.value, a.evidence.record)
	if a.isCommitUnanswered {
		r.unresolved.addOutcome(int(tailIndex), kind, start, a.final.value, a.evidence.record)
	} else {
		r.resolutions[start] = pendingResolution{tailIndex, kind, a.final.value, a.evidence.record}
	}
}

// rememberRequest stores a final request row. It must precede each answer that depends on that row.
func (c *OutcomeCache) rememberRequest(log *outcomeLog, digest Digest, request *mvcc.Request) {
	start, tailIndex := request.StartTimestamp, unknownTailIndex
	if _, knownTimestamp := c.options.Oracle.GetTailChanges(); start <= knownTimestamp {
		tailIndex = int(keyspace.GetTailIndex(start, c.CountTails(start, start)))
	}
	log.addOutcome(tailIndex, recentRequestRow, start, request.Timestamp, encodeRecentRequest(digest, request))
}

func encodeRecentRequest(digest Digest, request *mvcc.Request) []byte {
	value := append(append(make([]byte, 0, 128), digest[:]...), byte(request.State))
	return append(codec.AppendBytes(value, request.Fingerprint), request.Reason...)
}

// RecentOutcomes is a copy of the newest outcomes of a client.
type RecentOutcomes struct {
	Committed []Evidence
	// Unanswered has the records whose primary commit was sent, and whose outcome the client has not learned.
	Unanswered []Evidence
	// Requests has the final request rows that the client has read, and its refusals and cancellations.
	Requests []UncommittedRequest
	// FirstTimestamp follows all outcomes of earlier processes.
	FirstTimestamp uint64
	// EvictedTimestamps has, by tail index, the highest final timestamp of an outcome that the client has dropped.
	EvictedTimestamps [keyspace.MaxTailCount]uint64
	LockCoverage      LockCoverage
}

// ListRecentOutcomes returns the outcomes that the client remembers. Only Unanswered is free of duplicates.
func (c *OutcomeCache) ListRecentOutcomes() *RecentOutcomes {
	r, isAnswered := &c.recentRecords, map[uint64]bool{}
	outcomes := &RecentOutcomes{
		FirstTimestamp: c.GetFirstTimestamp(),
		LockCoverage:   LockCoverage{EvictedTimestamp: r.unresolved.getEvictedTimestamp(), EvictedLookupTimestamp: r.observed.getEvictedTimestamp()},
	}
	for _, log := range r.listLogs() {
		for index, queue := range log.queues {
			for tailIndex, timestamp := range outcomes.EvictedTimestamps {
				if queueTailIndex := index + unknownTailIndex; log != &r.unresolved && (queueTailIndex == tailIndex || queueTailIndex == unknownTailIndex) {
					outcomes.EvictedTimestamps[tailIndex] = max(timestamp, queue.evictedTimestamp)
				}
			}
			for _, chunk := range queue.chunks {
				outcomes.addChunk(slices.Clone(chunk.content), isAnswered)
			}
		}
	}
	outcomes.addChunk(r.encodeResolutions(), isAnswered)
	for _, sibling := range r.siblings {
		outcomes.addChunk(sibling.encodeResolutions(), isAnswered)
	}
	outcomes.Unanswered = slices.DeleteFunc(outcomes.Unanswered, func(row Evidence) bool { return isAnswered[row.StartTimestamp] })
	return outcomes
}

func readOutcome(reader *codec.Reader) (kind byte, row Evidence) {
	return reader.ReadUint8(), Evidence{StartTimestamp: reader.ReadUint64(), CommitTimestamp: reader.ReadUint64(), Value: reader.ReadBytes()}
}

// addChunk gives isAnswered a key for each element of Unanswered.
func (o *RecentOutcomes) addChunk(content []byte, isAnswered map[uint64]bool) {
	for reader := codec.NewReader(content); reader.Len() > 0; {
		kind, row := readOutcome(&reader)
		_, isKnown := isAnswered[row.StartTimestamp]
		if isKnown || kind == recentUnansweredCommit {
			isAnswered[row.StartTimestamp] = isAnswered[row.StartTimestamp] || kind == recentCommit || kind == recentRollback
		}
		switch kind {
		case recentRollback:
		case recentCommit:
			o.Committed = append(o.Committed, row)
		case recentUnansweredCommit:
			if !isKnown {
				o.Unanswered = append(o.Unanswered, row)
			}
		default:
			value := codec.NewReader(row.Value)
			o.Requests = append(o.Requests, UncommittedRequest{Digest: Digest(value.ReadFixed(keyspace.DigestSize)), Request: mvcc.Request{
				State: mvcc.RequestState(value.ReadUint8()), StartTimestamp: row.StartTimestamp, Timestamp: row.CommitTimestamp,
				Fingerprint: value.ReadBytes(), Reason: value.ReadRest(),
			}})
		}
	}
}
