package mvcc

import (
	"sync"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// A range's rounds run on any thread, so the locks and accounts of earlier ones are rarely in the CPU cache. A batch
// therefore passes each write through a pipeline, whose stages are stageDistance writes apart. Each starts to load
// what the next one reads: the buckets and the cache slot, then the lock, then its account.
const (
	stageDistance  = 6
	pipelineLength = 3 * stageDistance
	// The first stage takes chunkLength writes at once, so that their TLB misses overlap.
	chunkLength = 24
	// ringSize is a power of two. The ring also holds the single prewrites of a whole signed batch, which are decoded together.
	ringSize = 2 * evidence.MaxBatchSize
)

// writeBatch implements multiraft.Batch.
type writeBatch struct {
	machine *Machine
	decoder entryDecoder
	lines   prefetch.List
	// writes is a ring. Each count is the number of writes that have passed one stage.
	writes                                                  [ringSize]write
	decodedCount, lockCount, lockedStateCount, appliedCount uint
}

var writeBatches = sync.Pool{New: func() any { return new(writeBatch) }}

// OpenBatch implements multiraft.BatchMachine.
func (m *Machine) OpenBatch(encoded []byte) multiraft.Batch {
	b := writeBatches.Get().(*writeBatch)
	b.machine, b.decodedCount, b.lockCount, b.lockedStateCount, b.appliedCount = m, 0, 0, 0, 0
	b.decoder.openEntry(encoded)
	return b
}

// Close implements multiraft.Batch.
func (b *writeBatch) Close() error {
	defer writeBatches.Put(b)
	b.machine = nil
	return b.decoder.finishEntry()
}

// decodeChunk decodes the next chunkLength writes, and the rest of their signed batch.
func (b *writeBatch) decodeChunk() {
	firstCount := b.decodedCount
	for ; b.decoder.hasWrite() && b.decodedCount < b.appliedCount+ringSize && (b.decodedCount < firstCount+chunkLength || b.decoder.lacksProofs()); b.decodedCount++ {
		b.decoder.readWrite(&b.writes[b.decodedCount%ringSize])
	}
	for count := firstCount; count < b.decodedCount; count++ {
		w := &b.writes[count%ringSize]
		b.machine.hashWrite(w)
		b.machine.addHashedLines(&b.lines, w)
	}
	b.lines.LoadLines()
}

// takeWrite returns nil after the last write.
func (b *writeBatch) takeWrite() *write {
	m := b.machine
	for b.decodedCount < b.appliedCount+pipelineLength && b.decoder.hasWrite() {
		b.decodeChunk()
	}
	for ; b.lockCount < min(b.decodedCount, b.appliedCount+2*stageDistance); b.lockCount++ {
		if w := &b.writes[b.lockCount%ringSize]; w.code.hasTrait(prefetchesLock) {
			m.prefetchLock(w.lockHash)
		}
	}
	for ; b.lockedStateCount < min(b.decodedCount, b.appliedCount+stageDistance); b.lockedStateCount++ {
		if w := &b.writes[b.lockedStateCount%ringSize]; w.code.hasTrait(prefetchesLock) {
			m.prefetchLockedState(w.lockHash)
		}
	}
	if b.appliedCount == b.decodedCount {
		return nil
	}
	b.appliedCount++
	return &b.writes[(b.appliedCount-1)%ringSize]
}

// ApplyAsLeader implements multiraft.Batch.
func (b *writeBatch) ApplyAsLeader(count int, results []byte, outcomes *multiraft.Outcomes) []byte {
	m := b.machine
	for range count {
		w := b.takeWrite()
		if w == nil {
			invariant.Failf("entry ends after operation_count=%d, before the operations of its requests", b.appliedCount)
		}
		extended, offset := codec.BeginBytes(results)
		if outcomes == nil {
			extended = m.executeWrite(w, extended)
		} else {
			extended, outcomes.Encoded = m.recordOutcome(w, outcomes.AreRequested, extended, outcomes.Encoded)
		}
		results = codec.EndBytes(extended, offset)
	}
	return results
}

// ApplyAsFollower implements multiraft.Batch.
func (b *writeBatch) ApplyAsFollower(outcomes []byte) (count int) {
	remaining := codec.NewReader(outcomes)
	for w := b.takeWrite(); w != nil; w, count = b.takeWrite(), count+1 {
		if m := b.machine; remaining.Len() > 0 {
			m.followOutcome(w, remaining.ReadBytes())
		} else {
			m.ignoredResult = m.executeWrite(w, m.ignoredResult[:0])
		}
	}
	return count
}
