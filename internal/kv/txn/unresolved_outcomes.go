package txn

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// An evidence tail that has acknowledged the resolution of a lock has that outcome, so the recovery of a request range
// needs only the other outcomes. The client keeps those apart, where no traffic on other ranges evicts them.

const (
	// maxUnresolvedBytes holds about 30,000 records.
	maxUnresolvedBytes = 8 << 20
	// lookupPrefixBits leading bits of a digest select its element of recentRecords.lookupTimestamps. Unlike a hash,
	// they separate the request ranges.
	lookupPrefixBits = 14
)

// pendingResolution is an outcome whose resolution of the evidence lock is in flight.
type pendingResolution struct {
	tailIndex, kind byte
	timestamp       uint64
	value           []byte
}

// LockCoverage tells what a client may have forgotten of the attempts whose lock a complete evidence tail still has.
type LockCoverage struct {
	// EvictedTimestamp is the highest final timestamp of a dropped outcome or unanswered commit that no tail has acknowledged.
	EvictedTimestamp uint64
	// EvictedLookupTimestamp is that of a dropped request row that the client has only read.
	EvictedLookupTimestamp uint64
	// BoundaryLookupTimestamps is set by RestrictLookupCoverage. It has that timestamp for each result of getLookupIndex
	// that another range may share, which EvictedLookupTimestamp then omits.
	BoundaryLookupTimestamps map[uint16]uint64
}

// GetLookupTimestamp bounds the final timestamp of a dropped row of digest that the client has only read.
func (c *LockCoverage) GetLookupTimestamp(digest Digest) uint64 {
	return max(c.EvictedLookupTimestamp, c.BoundaryLookupTimestamps[getLookupIndex(digest)])
}

// RestrictLookupCoverage omits from coverage the lookups outside requestRanges, so that it applies only to their digests.
func (c *OutcomeCache) RestrictLookupCoverage(coverage *LockCoverage, requestRanges []*protocol.Descriptor) {
	timestamps, evicted := c.recentRecords.lookupTimestamps, coverage.EvictedLookupTimestamp
	if timestamps == nil || evicted == 0 {
		return
	}
	coverage.EvictedLookupTimestamp, coverage.BoundaryLookupTimestamps = 0, map[uint16]uint64{}
	for _, descriptor := range requestRanges {
		firstIndex, lastIndex := getBoundaryIndex(descriptor.StartKey), getBoundaryIndex(descriptor.EndKey)
		for index := firstIndex; index <= lastIndex; index++ {
			if timestamp := min(timestamps[index], evicted); index == firstIndex || index == lastIndex {
				coverage.BoundaryLookupTimestamps[index] = timestamp
			} else {
				coverage.EvictedLookupTimestamp = max(coverage.EvictedLookupTimestamp, timestamp)
			}
		}
	}
}

// getBoundaryIndex is getLookupIndex for the start key or end key of a request range.
func getBoundaryIndex(key []byte) uint16 {
	if keyspace.GetTable(key) != keyspace.TableRequest {
		return 1<<lookupPrefixBits - 1
	}
	var digest Digest
	copy(digest[:], key[1:])
	return getLookupIndex(digest)
}

// finishResolution takes the answer of the evidence tail. It ignores an attempt that has no outcome.
func (r *recentRecords) finishResolution(startTimestamp uint64, answer reply) {
	if answer.status != mvcc.StatusOK {
		if pending, isPending := r.resolutions[startTimestamp]; isPending {
			r.keepUnresolved(startTimestamp, pending)
		}
	}
	delete(r.resolutions, startTimestamp)
}

func (r *recentRecords) keepUnresolved(startTimestamp uint64, pending pendingResolution) {
	r.unresolved.addOutcome(int(pending.tailIndex), pending.kind, startTimestamp, pending.timestamp, pending.value)
}

// trackResolution returns the write that resolves the evidence lock of holder, given the row of its primary.
func (r *recentRecords) trackResolution(key []byte, holder *mvcc.Attempt, request *mvcc.Request) protocol.Operation {
	resolution, start := newResolution(key, holder, request, 0), holder.StartTimestamp
	if !request.State.IsFinal() || request.StartTimestamp != start {
		return resolution
	}
	r.resolutions[start] = pendingResolution{key[1], recentRequestRow, request.Timestamp, encodeRecentRequest(holder.Primary, request)}
	return &protocol.EncodedOperation{Key: key, Payload: resolution.AppendTo(nil), Done: func(result []byte, err error) {
		r.finishResolution(start, decodeReply(result, err))
	}}
}

// encodeResolutions returns the pending ones as the content of a chunk.
func (r *recentRecords) encodeResolutions() (content []byte) {
	resolutions := maps.Clone(r.resolutions)
	for _, commit := range r.groupCommits {
		maps.Insert(resolutions, commit.iterateMembers)
	}
	for _, start := range slices.Sorted(maps.Keys(resolutions)) {
		pending := resolutions[start]
		content = appendOutcome(content, pending.kind, start, pending.timestamp, pending.value)
	}
	return content
}

func getLookupIndex(digest Digest) uint16 {
	return binary.BigEndian.Uint16(digest[:]) >> (16 - lookupPrefixBits)
}

// rememberLookup must precede each answer that depends on a final request row which the client has only read.
func (c *OutcomeCache) rememberLookup(digest Digest, request *mvcc.Request) {
	r := &c.recentRecords
	c.rememberRequest(&r.observed, digest, request)
	r.lookupMutex.Lock()
	defer r.lookupMutex.Unlock()
	if r.lookupTimestamps == nil {
		r.lookupTimestamps = new([1 << lookupPrefixBits]uint64)
	}
	highest := &r.lookupTimestamps[getLookupIndex(digest)]
	*highest = max(*highest, request.Timestamp)
}

// MayHaveEvictedLookup reports whether the client may have read a row of digest with finalTimestamp, and has dropped it since.
func (c *OutcomeCache) MayHaveEvictedLookup(digest Digest, finalTimestamp uint64) bool {
	r := &c.recentRecords
	return r.lookupTimestamps != nil && min(r.lookupTimestamps[getLookupIndex(digest)], r.observed.getEvictedTimestamp()) >= finalTimestamp
}
