package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// minHugePageHeapBytes keeps small nodes, of which a machine may run hundreds, on small pages.
const minHugePageHeapBytes = 512 << 20

// adviseHugePages asks for transparent huge pages for the first heapBytes of the Go heap, which the
// runtime does not do itself. The allocation is never touched: it only makes the runtime map the
// addresses that later allocations reuse.
func adviseHugePages(heapBytes int64) {
	if heapBytes >= minHugePageHeapBytes {
		for _, block := range allocateUntouched(heapBytes) {
			_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // Only advice.
		}
		runtime.GC()
	}
}
