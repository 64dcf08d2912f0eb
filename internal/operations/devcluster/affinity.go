package devcluster

import (
	"runtime"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// minCPUsPerPinnedLoop leaves three quarters of the machine to the other threads.
const minCPUsPerPinnedLoop = 4

// pinLoops sets the CPU affinity of the members, and of the calling process.
func (c *Cluster) pinLoops(nodes, gateways []provision.Member) error {
	loopCount := len(nodes) + len(gateways)
	if runtime.GOOS != "linux" || runtime.GOMAXPROCS(0) < minCPUsPerPinnedLoop*loopCount {
		return nil
	}
	cpus, err := eventloop.ListAllowedCPUs()
	if err != nil || len(cpus) < minCPUsPerPinnedLoop*loopCount {
		return err
	}
	for _, members := range [][]provision.Member{nodes, gateways} {
		for index := range members {
			members[index].CPUAffinity = &config.CPUAffinity{LoopCPU: cpus[c.PinnedLoopCount], WorkerCPUs: cpus[loopCount:]}
			c.PinnedLoopCount++
		}
	}
	return eventloop.RestrictThreads(cpus[loopCount:])
}
