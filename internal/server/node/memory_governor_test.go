package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// governedNode models a node whose caches are always full.
type governedNode struct {
	*memoryGovernor
	cacheBytes [2]int64
}

const governedBytes = 4 << 30

func newGovernedNode() *governedNode {
	n := &governedNode{memoryGovernor: newMemoryGovernor(governedBytes, 0), cacheBytes: [2]int64{governedBytes / 5, governedBytes / 4}}
	for index, byteCount := range n.cacheBytes {
		n.caches = append(n.caches, elasticCache{fullBytes: byteCount, setBytes: func(byteCount int64) { n.cacheBytes[index] = byteCount }})
	}
	return n
}

// collectGarbage lets the heap grow to its limit, beside untrackedBytes, and returns the resident memory.
func (n *governedNode) collectGarbage(otherLiveBytes, untrackedBytes int64) int64 {
	liveBytes := otherLiveBytes + n.cacheBytes[0] + n.cacheBytes[1]
	n.adjustLimits(liveBytes, max(n.heapLimit, liveBytes)+untrackedBytes)
	return max(n.heapLimit, otherLiveBytes+n.cacheBytes[0]+n.cacheBytes[1]) + untrackedBytes
}

func TestCachesYieldInOrderAndRecover(t *testing.T) {
	n := newGovernedNode()
	full := n.cacheBytes
	target := n.heapLimit * livePercent / 100
	n.collectGarbage(target-full[0]-full[1], 0)
	require.Equal(t, full, n.cacheBytes)

	n.collectGarbage(target-full[0]/2-full[1]+1<<20, 0)
	require.Equal(t, [2]int64{full[0] * 3 / 8, full[1]}, n.cacheBytes)
	for range 10 {
		n.collectGarbage(target-full[0]/2-full[1]+1<<20, 0)
		require.Equal(t, [2]int64{full[0] * 3 / 8, full[1]}, n.cacheBytes, "a steady load changes nothing")
	}

	n.collectGarbage(target, 0)
	require.Equal(t, [2]int64{full[0] / 8, full[1] / 8}, n.cacheBytes)
	for range 2 * shareCount {
		n.collectGarbage(0, 0)
	}
	require.Equal(t, full, n.cacheBytes)
}

func TestUntrackedResidentMemoryLowersTheHeapLimit(t *testing.T) {
	n := newGovernedNode()
	require.Less(t, n.collectGarbage(0, governedBytes/8+getOffHeapBytes(governedBytes)), int64(governedBytes))
	require.Less(t, n.heapLimit, n.maxHeapLimit)
	for range 100 {
		n.collectGarbage(0, 0)
	}
	require.Equal(t, n.maxHeapLimit, n.heapLimit)
}

func TestHeapGoalFallsOnlyWithTheLimit(t *testing.T) {
	g := newMemoryGovernor(governedBytes, 0)
	require.Equal(t, gcPercent, g.chooseGCPercent(1<<30))
	require.Equal(t, 200, g.chooseGCPercent(1<<29), "the goal is still 1.5 GiB")
	require.Equal(t, minGCPercent, g.chooseGCPercent(g.heapLimit*livePercent/100))
	g.heapLimit = 100 << 20
	require.Equal(t, goalPercent*100/44-100, g.chooseGCPercent(44<<20))
}
