package node

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/prometheus/procfs"
)

const (
	// minBoundedBytes is the smallest setting that bounds a node. Below it the garbage collector would run continuously:
	// without forwarders, a placement replica has a connection from every node, and 1,000 of them take about 40 MiB.
	minBoundedBytes = 256 << 20
	// binaryBytes is the resident part of the executable, which the Go runtime does not count.
	binaryBytes = 40 << 20
	// The governor keeps the resident memory below residentPercent of the setting, and the live heap below
	// livePercent of the heap's limit. The rest absorbs what is allocated until it has reacted.
	residentPercent = 94
	livePercent     = 80
	// recoveryDivisor makes the heap's limit rise again more slowly than it fell.
	recoveryDivisor = 8
	// A cache keeps 1 to shareCount shares of its size.
	shareCount = 8
	// The heap's goal stays below goalPercent of its limit. Above 95% the runtime releases pages in every cycle.
	goalPercent = 88
	// minGCPercent applies while the live heap is near that goal.
	minGCPercent = 15
)

// elasticCache is a cache on the Go heap that can give up memory.
type elasticCache struct {
	fullBytes int64
	setBytes  func(byteCount int64)
	// yieldedShares is the number of shares that it has given up.
	yieldedShares int64
}

// memoryGovernor keeps the resident memory of the process within memory_mib. The caches and buffers together may
// be larger than that, because few nodes fill all of them, and so the caches yield when the rest needs the memory.
type memoryGovernor struct {
	memoryBytes int64
	// heapLimit is the limit of the Go runtime, which counts the ballast although that is not resident.
	heapLimit, maxHeapLimit int64
	// heapGoal is the highest goal so far, unless heapLimit has lowered it.
	heapGoal int64
	// caches yield in this order.
	caches    []elasticCache
	hasWarned bool
}

func newMemoryGovernor(settingBytes, ballastBytes int64) *memoryGovernor {
	memoryBytes := max(settingBytes, minBoundedBytes)
	heapLimit := memoryBytes*residentPercent/100 - binaryBytes - getOffHeapBytes(settingBytes) + ballastBytes/2
	return &memoryGovernor{memoryBytes: memoryBytes, heapLimit: heapLimit, maxHeapLimit: heapLimit}
}

// adjustLimits takes the measurements after a garbage collection. residentBytes is zero if it is unknown.
func (g *memoryGovernor) adjustLimits(liveBytes, residentBytes int64) {
	// The kernel and the C allocator can keep memory resident that the runtime takes for released.
	excessBytes := residentBytes - g.memoryBytes*residentPercent/100
	if excessBytes < 0 {
		excessBytes /= recoveryDivisor
	}
	g.heapLimit = min(max(g.heapLimit-excessBytes, g.maxHeapLimit*3/4), g.maxHeapLimit)

	excessBytes = liveBytes - g.heapLimit*livePercent/100
	for index := range g.caches {
		cache := &g.caches[index]
		if shareBytes := max(cache.fullBytes/shareCount, 1); excessBytes > 0 && cache.yieldedShares < shareCount-1 {
			count := min(excessBytes/shareBytes+1, shareCount-1-cache.yieldedShares)
			cache.yieldShares(count)
			if excessBytes -= count * shareBytes; excessBytes <= 0 {
				return
			}
		}
	}
	if liveBytes > g.heapLimit && !g.hasWarned {
		g.hasWarned = true
		slog.Warn("memory_mib is too small for this node's ranges, locks and connections; raise it", "live_heap_mib", liveBytes>>20, "memory_mib", g.memoryBytes>>20)
	}
	for index := len(g.caches) - 1; index >= 0; index-- {
		if cache := &g.caches[index]; cache.yieldedShares > 0 {
			// The margin of a second share keeps a cache from growing and shrinking in turn.
			if -excessBytes > 2*cache.fullBytes/shareCount {
				cache.yieldShares(-1)
			}
			return
		}
	}
}

// chooseGCPercent keeps the heap's goal from following the live heap down. That varies by the write-back
// buffers, and the runtime would release the difference after each flush and fault it in again.
func (g *memoryGovernor) chooseGCPercent(liveBytes int64) int {
	g.heapGoal = min(max(g.heapGoal, liveBytes*(100+gcPercent)/100), g.heapLimit*goalPercent/100)
	return max(int(g.heapGoal*100/max(liveBytes, 1))-100, minGCPercent)
}

func (c *elasticCache) yieldShares(count int64) {
	c.yieldedShares += count
	c.setBytes(c.fullBytes * (shareCount - c.yieldedShares) / shareCount)
}

// governMemory adjusts the limits after each garbage collection until ctx is done, so an idle node pays nothing.
func (g *memoryGovernor) governMemory(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-notifyOnCollection():
		}
		if readResidentBytes() > g.memoryBytes*residentPercent/100 {
			releaseOffHeapMemory()
		}
		liveBytes, previousLimit := int64(readRuntimeMetric("/gc/heap/live:bytes")), g.heapLimit
		// Each setting stops the world.
		if g.adjustLimits(liveBytes, readResidentBytes()); g.heapLimit != previousLimit {
			debug.SetMemoryLimit(g.heapLimit)
		}
		debug.SetGCPercent(g.chooseGCPercent(liveBytes))
	}
}

// notifyOnCollection returns a channel that is closed after the next garbage collection.
func notifyOnCollection() <-chan struct{} {
	collected := make(chan struct{})
	runtime.AddCleanup(new([16]*byte), func(done chan struct{}) { close(done) }, collected)
	return collected
}

func readRuntimeMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// readResidentBytes returns zero without Linux's /proc.
func readResidentBytes() int64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	statistics, err := process.Stat()
	if err != nil {
		return 0
	}
	return int64(statistics.ResidentMemory())
}
