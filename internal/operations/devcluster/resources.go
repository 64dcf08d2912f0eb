package devcluster

import (
	"fmt"
	"math"
	"time"

	"github.com/kalden/kalden/internal/server/config"
)

const (
	// processOverheadMiB is what a process needs beside its caches and buffers.
	processOverheadMiB = 40
	// maxNodeMemoryMiB is the most that a node gets unless Options.MemoryMiB asks for more.
	maxNodeMemoryMiB = 4096
	// maxProcessesPerCore is the density above which heartbeats alone would saturate the machine.
	maxProcessesPerCore = 64
	// timerSlackPerScale is the timer slack for each unit of TimeoutScale above 1. After every wake-up
	// the Go runtime polls at intervals of 20 µs, which is a third of the CPU time of an idle process.
	timerSlackPerScale = 250 * time.Microsecond
)

// Resources are the settings that fit a cluster to its machine.
type Resources struct {
	// MemoryMiB is the memory setting of each node.
	MemoryMiB int64
	// NodeCPUCount and GatewayCPUCount are GOMAXPROCS of each process.
	NodeCPUCount, GatewayCPUCount int
	TimeoutScale                  float64
}

// planResources fills the zero fields of options.Resources for a machine, or says why the cluster cannot fit.
func planResources(options Options, coreCount int, machineMiB int64) (Resources, error) {
	processCount := options.NodeCount + options.GatewayCount
	if limit := coreCount * maxProcessesPerCore; processCount > limit {
		return Resources{}, fmt.Errorf("nodes=%d and gateways=%d do not fit this machine: its %d cores carry at most %d processes",
			options.NodeCount, options.GatewayCount, coreCount, limit)
	}
	plan := options.Resources
	// Nodes share half of the memory. The rest is for gateways, clients and the page cache.
	if plan.MemoryMiB == 0 {
		plan.MemoryMiB = min(max(machineMiB/2/int64(options.NodeCount)-processOverheadMiB, config.MinMemoryMiB), maxNodeMemoryMiB)
	}
	if neededMiB := int64(options.NodeCount)*plan.MemoryMiB + int64(processCount)*processOverheadMiB; neededMiB > machineMiB*9/10 {
		return Resources{}, fmt.Errorf("nodes=%d with memory_mib=%d and gateways=%d do not fit this machine: they need %d MiB, over 90%% of its %d MiB",
			options.NodeCount, plan.MemoryMiB, options.GatewayCount, neededMiB, machineMiB)
	}
	// Idle Go schedulers spin, so the processes together get little more than the machine's cores.
	// Two is the minimum: with one, a blocking system call delays the event loop.
	share := min(max(coreCount*3/2/processCount, 2), coreCount)
	if plan.NodeCPUCount == 0 {
		// Go polls the network only from an idle processor, so a node needs more than it keeps busy.
		plan.NodeCPUCount = max(share, min(coreCount*3/2/options.NodeCount, coreCount/2))
	}
	if plan.GatewayCPUCount == 0 {
		plan.GatewayCPUCount = max(share, min(coreCount/4/options.GatewayCount, 4))
	}
	// A process waits for a core in proportion to the number of processes that share it.
	if plan.TimeoutScale == 0 {
		plan.TimeoutScale = math.Ceil(max(float64(processCount)/float64(coreCount)/1.5, float64(options.RoundTrip+options.RackRoundTrip)/float64(roundTripPerScale)))
	}
	return plan, nil
}
