package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFreeBlocksRetainNoLocksAndNoLargeBuffers(t *testing.T) {
	var locks arena[lock]
	var list lockList
	var created []*lock
	for range 2*arenaBlockLength + 5 {
		added, block := locks.allocateObject(&lockBlocks)
		*added = lock{block: block, valueBuffer: make([]byte, 2*maxRecycledValueBytes)}
		added.value = added.valueBuffer
		list.pushLock(added, scopeRange)
		created = append(created, added)
	}
	for _, removed := range created[1:] {
		list.removeLock(removed, scopeRange)
		locks.releaseObject(&lockBlocks, removed.block, (*lock).clearReferences)
	}
	for _, released := range created[arenaBlockLength:] {
		require.Zero(t, released.links)
		require.Nil(t, released.value)
		require.Nil(t, released.valueBuffer)
	}
	require.NotNil(t, created[0].value)
}
