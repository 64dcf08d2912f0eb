package multiraft

import (
	"slices"

	"golang.org/x/sys/cpu"
)

// replicaList is an ordered set of replicas, with one part for each shard. A result of its take
// methods is valid until the next call for the same part.
type replicaList struct {
	bit   uint16
	taken []*replica
	parts [shardCount]struct {
		_            cpu.CacheLinePad
		items, taken []*replica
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

func (l *replicaList) countReplicas() (count int) {
	for index := range l.parts {
		count += len(l.parts[index].items)
	}
	return count
}

func (l *replicaList) hasReplicas() bool {
	for index := range l.parts {
		if len(l.parts[index].items) > 0 {
			return true
		}
	}
	return false
}

// takeOldest removes up to maxCount replicas from the part of a shard.
func (l *replicaList) takeOldest(h *shard, maxCount int) []*replica {
	part := &l.parts[h.index]
	count := min(maxCount, len(part.items))
	part.taken = append(clearSlice(part.taken), part.items[:count]...)
	part.items = slices.Delete(part.items, 0, count)
	for _, r := range part.taken {
		r.listBits &^= l.bit
	}
	return part.taken
}

func (l *replicaList) takePart(h *shard) []*replica { return l.takeOldest(h, l.countInShard(h)) }

func (l *replicaList) takeReplicas() []*replica {
	l.taken = clearSlice(l.taken)
	for index := range l.parts {
		if items := l.parts[index].items; len(items) > 0 {
			l.taken = append(l.taken, l.takePart(items[0].shard)...)
		}
	}
	return l.taken
}
