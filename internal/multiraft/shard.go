package multiraft

import (
	"golang.org/x/sys/cpu"

	"github.com/kalden/kalden/internal/protocol"
)

const (
	shardCount = 16
	// eventsPerThread is the number of messages or replicas that outweighs waking a thread. A store
	// with few ranges, or with little load, has fewer in a step, and its shards run on the loop.
	eventsPerThread = 48
)

// shard holds the input and output of the replicas whose range IDs are equal modulo shardCount.
//
// While Store.runShards blocks the loop, the shards can run concurrently. Code in a shard may read
// the store, but may change only its shard, its replicas and its part of a replicaList or logBatch.
// Everything else, including the use of the loop, goes through replica.runOnLoop.
type shard struct {
	index int
	// inbox holds the messages of peers, and synced the responses that a log write has released.
	inbox  []peerMessage
	synced []heldResponses

	outboxes      outboxSet
	loopCallbacks []loopCallback
	entryBuffer   []byte
	_             cpu.CacheLinePad
}

type loopCallback struct {
	// replica is nil if the callback belongs to no local replica.
	replica *replica
	run     func()
}

func getShardIndex(rangeID protocol.RangeID) int { return int(rangeID % shardCount) }

func (s *Store) getShard(rangeID protocol.RangeID) *shard { return &s.shards[getShardIndex(rangeID)] }

// runShards calls run for each shard for which countEvents is positive, and then runs their loop
// callbacks. The result does not depend on the order of the shards. It reports whether any ran.
func (s *Store) runShards(countEvents func(*Store, *shard) int, run func(*Store, *shard)) bool {
	active, eventCount := s.activeShards[:0], 0
	for index := range s.shards {
		if count := countEvents(s, &s.shards[index]); count > 0 {
			active, eventCount = append(active, &s.shards[index]), eventCount+count
		}
	}
	s.isInShards = true
	if threadCount := eventCount / eventsPerThread; threadCount > 1 {
		s.options.Loop.RunParallel(len(active), threadCount, func(index int) { run(s, s.activeShards[index]) })
	} else {
		for _, h := range active {
			run(s, h)
		}
	}
	s.isInShards = false
	for _, h := range active {
		for _, callback := range h.loopCallbacks {
			if r := callback.replica; r != nil {
				r.isSuspended = false
				s.pending.addReplica(r)
			}
			callback.run()
		}
		h.loopCallbacks = clearSlice(h.loopCallbacks)
	}
	return eventCount > 0
}

// runOnLoop runs callback at once or, if called in a shard, when all shards have finished. Until
// then the replica is suspended, which keeps its events in order.
func (r *replica) runOnLoop(callback func()) {
	if !r.store.isInShards {
		callback()
		return
	}
	r.isSuspended = true
	r.shard.loopCallbacks = append(r.shard.loopCallbacks, loopCallback{r, callback})
}

// replicaList is an ordered set of replicas, with one part for each shard.
type replicaList struct {
	bit   uint16
	taken []*replica
	parts [shardCount]struct {
		_            cpu.CacheLinePad
		items, spare []*replica
	}
}

func (l *replicaList) addReplica(r *replica) {
	if r.listBits&l.bit == 0 {
		r.listBits |= l.bit
		part := &l.parts[r.shard.index]
		part.items = append(part.items, r)
	}
}

func (l *replicaList) countInShard(h *shard) int { return len(l.parts[h.index].items) }

func (l *replicaList) hasReplicas() bool {
	for index := range l.parts {
		if len(l.parts[index].items) > 0 {
			return true
		}
	}
	return false
}

// takePart empties the part of one shard. The result is valid until the next call.
func (l *replicaList) takePart(shardIndex int) []*replica {
	part := &l.parts[shardIndex]
	items := part.items
	part.items, part.spare = clearSlice(part.spare), items
	for _, r := range items {
		r.listBits &^= l.bit
	}
	return items
}

// takeReplicas empties the list. The result is valid until the next call.
func (l *replicaList) takeReplicas() []*replica {
	l.taken = clearSlice(l.taken)
	for index := range l.parts {
		if len(l.parts[index].items) > 0 {
			l.taken = append(l.taken, l.takePart(index)...)
		}
	}
	return l.taken
}
