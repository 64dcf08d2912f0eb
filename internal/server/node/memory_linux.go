package node

import (
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/internal/base/ballast"
)

// minHugePageHeapBytes keeps small nodes, of which a machine may run hundreds, on small pages.
const minHugePageHeapBytes = 512 << 20

// adviseHugePages asks for transparent huge pages for the next heapBytes of the Go heap, which the
// runtime does not do itself. The allocation only makes the runtime map the addresses that later
// allocations reuse.
func adviseHugePages(heapBytes int64) {
	if heapBytes < minHugePageHeapBytes {
		return
	}
	var addresses []uintptr
	for _, block := range ballast.AllocateUntouched(heapBytes) {
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // Only advice.
		addresses = append(addresses, uintptr(unsafe.Pointer(&block[0])))
	}
	slices.Sort(addresses)
	runtime.GC()
	go populateHeap(addresses, readRuntimeMetric(heapGoalMetric))
}

const heapGoalMetric = "/gc/heap/goal:bytes"

// populateHeap faults in the blocks at addresses ahead of the heap's growth beyond initialGoal. The
// first touch of a huge page takes up to 10 ms on a virtual machine, which would stall the loop.
func populateHeap(addresses []uintptr, initialGoal uint64) {
	for index := 0; index < len(addresses); {
		<-notifyOnCollection()
		goal := readRuntimeMetric(heapGoalMetric)
		for ; index < len(addresses) && uint64(index)*ballast.BlockBytes < (max(goal, initialGoal)-initialGoal)*5/4+goal/4; index++ {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, addresses[index], ballast.BlockBytes, unix.MADV_POPULATE_WRITE) // Only advice.
		}
	}
}
