package mvcc

import "sync"

const arenaBlockLength = 32

// arena allocates objects at consecutive addresses. Locks are removed in nearly the order of their
// creation, so both passes then read memory sequentially.
type arena[T any] struct {
	// current has usedCount allocated objects. It is nil while none of them is live.
	current   *arenaBlock[T]
	usedCount int
}

// arenaBlock returns to its pool when its last live object is released.
type arenaBlock[T any] struct {
	liveCount int
	objects   [arenaBlockLength]T
}

// allocateObject returns an object with the content of its last use, and the block to release.
func (a *arena[T]) allocateObject(pool *sync.Pool) (*T, *arenaBlock[T]) {
	if a.current == nil || a.usedCount == arenaBlockLength {
		a.current, a.usedCount = pool.Get().(*arenaBlock[T]), 0
	}
	a.current.liveCount++
	a.usedCount++
	return &a.current.objects[a.usedCount-1], a.current
}

// releaseObject calls clearReferences for the used objects of a block that has become free. Their stale links
// would otherwise keep every later block reachable from one long-lived object.
func (a *arena[T]) releaseObject(pool *sync.Pool, block *arenaBlock[T], clearReferences func(*T)) {
	if block.liveCount--; block.liveCount > 0 {
		return
	}
	usedCount := arenaBlockLength
	if a.current == block {
		a.current, usedCount = nil, a.usedCount
	}
	for index := range usedCount {
		clearReferences(&block.objects[index])
	}
	pool.Put(block)
}
