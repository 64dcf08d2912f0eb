package gateway

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The garbage collector runs more often to keep the process within softLimitBytes, which leaves room
	// for the executable in the documented 0.9 GiB. Only thousands of connections or a full memory budget reach it.
	softLimitBytes = 820 << 20
	// Garbage may always add 1/garbageDivisor to the live memory. At a fixed limit, collections would run continuously, and prolong an overload.
	garbageDivisor    = 12
	heapLimitInterval = 100 * time.Millisecond
)

// limitHeap sets the runtime's memory limit until ctx is done.
func limitHeap(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
	}
	ticker := time.NewTicker(heapLimitInterval)
	defer ticker.Stop()
	for previousLimit := int64(0); ; {
		metrics.Read(samples)
		usedBytes := int64(-ballastBytes)
		for _, sample := range samples {
			usedBytes += int64(sample.Value.Uint64())
		}
		// Each setting stops the world.
		if limit := ballastBytes + max(softLimitBytes, usedBytes+usedBytes/garbageDivisor); limit != previousLimit {
			debug.SetMemoryLimit(limit)
			previousLimit = limit
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
