package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/internal/base/ballast"
)

const (
	// minHugePageHeapBytes keeps small nodes, of which a machine may run hundreds, on small pages.
	minHugePageHeapBytes = 512 << 20
	hugePageBytes        = 2 << 20
	// One thread faults in about 250 MiB a second of memory that the host has not backed, which the heap outgrows at a high rate.
	maxPopulatingThreadCount = 4
	// The populated memory covers growthLeadFactor times the heap's growth so far.
	growthLeadFactor = 3
	// splitInterval is the least time between two passes of splitReleasedPages, which advises splitStepBytes at a time.
	splitInterval  = 2 * time.Second
	splitStepBytes = 8 * hugePageBytes
	heapGoalMetric = "/gc/heap/goal:bytes"
)

// adviseHugePages asks for transparent huge pages for the Go heap, which the runtime does not do
// itself. The allocation only makes the runtime map the addresses that later allocations reuse.
func adviseHugePages(heapBytes int64) {
	if heapBytes < minHugePageHeapBytes {
		return
	}
	var addresses []uintptr
	for _, block := range ballast.AllocateUntouched(heapBytes * goalPercent / 100) {
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // Only advice.
		addresses = append(addresses, uintptr(unsafe.Pointer(&block[0])))
	}
	slices.Sort(addresses)
	// The runtime would otherwise release the blocks over the next seconds, and so undo populateHeap.
	debug.FreeOSMemory()
	go populateHeap(addresses, readRuntimeMetric(heapGoalMetric))
	go splitReleasedPages(addresses[0], addresses[len(addresses)-1]+ballast.BlockBytes)
}

// splitReleasedPages frees the parts of huge pages that the runtime has released. Until memory is scarce, the
// kernel keeps them without counting them as resident. MADV_COLD splits only such pages, and changes no content.
func splitReleasedPages(startAddress, endAddress uintptr) {
	// No metric counts the released pages, but one has the CPU time of releasing them.
	samples, previousSeconds := []metrics.Sample{{Name: "/cpu/classes/scavenge/total:cpu-seconds"}}, 0.0
	for {
		<-notifyOnCollection()
		if metrics.Read(samples); samples[0].Value.Float64() == previousSeconds {
			continue
		}
		previousSeconds = samples[0].Value.Float64()
		for address := startAddress &^ (hugePageBytes - 1); address < endAddress; address += splitStepBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, splitStepBytes, unix.MADV_COLD) // Only advice.
		}
		time.Sleep(splitInterval)
	}
}

// populateHeap faults in the blocks at addresses ahead of the heap's growth beyond initialGoal. The
// first touch of a huge page takes up to 10 ms on a virtual machine, which would stall the loop.
func populateHeap(addresses []uintptr, initialGoal uint64) {
	var threads errgroup.Group
	threads.SetLimit(min(maxPopulatingThreadCount, (runtime.GOMAXPROCS(0)+3)/4))
	for index := 0; index < len(addresses); {
		collected := notifyOnCollection()
		growthBytes := max(readRuntimeMetric(heapGoalMetric), initialGoal) - initialGoal
		for ; index < len(addresses) && uint64(index)*ballast.BlockBytes < growthBytes*growthLeadFactor+initialGoal/2; index++ {
			address := addresses[index]
			threads.Go(func() error {
				// Each call delays changes of the address space, such as those of the C allocator, until it returns.
				for offset := uintptr(0); offset < ballast.BlockBytes; offset += hugePageBytes {
					_, _, _ = unix.Syscall(unix.SYS_MADVISE, address+offset, hugePageBytes, unix.MADV_POPULATE_WRITE) // Only advice.
				}
				return nil
			})
		}
		<-collected
	}
}
