package multiraft

import (
	"golang.org/x/sys/cpu"

	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	shardCount = 16
	// With fewer than minParallelReplicaCount replicas, entries grow with the load instead of their
	// number, the replicas stay in the CPU cache, and the shards run on the loop.
	minParallelReplicaCount = 200
	// eventsPerThread is the number of messages or replicas for which a step uses another thread.
	eventsPerThread = 16
)

// shard holds the input and output of the replicas whose range IDs are equal modulo shardCount.
//
// While scheduler.runShards blocks the loop, the shards can run concurrently. Code in a shard may read
// the store, but may change only its shard, its replicas and its part of a replicaList or logBatch.
// Everything else, including the use of the loop, goes through replica.runOnLoop.
type shard struct {
	index int
	// inbox holds the messages of peers, requests those of clients, and synced the responses
	// that a log write has released.
	inbox    []peerMessage
	requests []*clientRequest
	synced   []heldResponses

	// heldWrites is in the order of release times.
	heldWrites []heldWrite

	jobs          shardJobs
	rowPrefetches []rowPrefetch
	// bufferedBytes and logBytes have yet to be added to the counts of the flusher.
	bufferedBytes, logBytes int
	proposedEntryCount      uint64
	// writeSamples and backgroundResultBytes have yet to be reported to the pacer.
	writeSamples          []writeSample
	backgroundResultBytes int
	outboxes              outboxSet
	loopCallbacks         []loopCallback
	// message is reused for each replication message.
	message         decodedMessage
	prefetched      []*replica
	operationBuffer []byte
	entryBuffer     []byte
	_               cpu.CacheLinePad
}

type loopCallback struct {
	// replica is nil if the callback belongs to no local replica.
	replica *replica
	run     func()
}

func getShardIndex(rangeID protocol.RangeID) int { return int(rangeID % shardCount) }

func (s *Store) getShard(rangeID protocol.RangeID) *shard { return &s.shards[getShardIndex(rangeID)] }

func (s *Store) hasManyReplicas() bool { return len(s.replicas) >= minParallelReplicaCount }

func (f *flusher) countShardBytes(h *shard) {
	if f.unmeasuredBytes += h.logBytes; f.unmeasuredBytes >= backlogSampleBytes {
		f.measureBacklog()
	}
	f.bufferedBytes += h.bufferedBytes
	f.unflushedLogBytes += h.logBytes
	h.bufferedBytes, h.logBytes = 0, 0
}

// runOnLoop runs callback at once or, if called in a shard, when all shards have finished. Until
// then the replica is suspended, which keeps its events in order.
func (r *replica) runOnLoop(callback func()) {
	if !r.store.scheduler.isInShards {
		callback()
		return
	}
	r.isSuspended = true
	r.shard.loopCallbacks = append(r.shard.loopCallbacks, loopCallback{r, callback})
}

// runOnLoop runs callback when all shards have finished. Call it in the shard.
func (h *shard) runOnLoop(callback func()) {
	h.loopCallbacks = append(h.loopCallbacks, loopCallback{run: callback})
}
