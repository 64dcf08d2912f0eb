package devcluster

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// ReadCPU returns the CPU time used so far by the running "nodes", "gateways" and "relay", and by this
// process as "client". It needs Linux's /proc.
func (c *Cluster) ReadCPU() (map[string]time.Duration, error) {
	pidsByRole := map[string][]int{"client": {os.Getpid()}}
	for role, processes := range map[string][]*Process{"nodes": c.Nodes, "gateways": c.Gateways, "relay": c.relays} {
		for _, process := range processes {
			if process.IsRunning() {
				pidsByRole[role] = append(pidsByRole[role], process.GetPID())
			}
		}
	}
	usage := map[string]time.Duration{}
	for role, pids := range pidsByRole {
		for _, pid := range pids {
			process, err := procfs.NewProc(pid)
			if err != nil {
				return nil, fmt.Errorf("read the CPU time of pid=%d: %w", pid, err)
			}
			stat, err := process.Stat()
			if err != nil {
				return nil, fmt.Errorf("read the CPU time of pid=%d: %w", pid, err)
			}
			usage[role] += time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	return usage, nil
}

// ReadNodeUsage returns the bytes that the running nodes have written to disk so far, and the highest
// resident memory that one of them has had. It needs Linux's /proc. writtenBytes is zero if the kernel does not count them.
func (c *Cluster) ReadNodeUsage() (writtenBytes, peakResidentBytes uint64, err error) {
	for _, node := range c.Nodes {
		if !node.IsRunning() {
			continue
		}
		process, err := procfs.NewProc(node.GetPID())
		if err != nil {
			return 0, 0, fmt.Errorf("read the memory of pid=%d: %w", node.GetPID(), err)
		}
		status, err := process.NewStatus()
		if err != nil {
			return 0, 0, fmt.Errorf("read the memory of pid=%d: %w", process.PID, err)
		}
		if counters, err := process.IO(); err == nil {
			writtenBytes += counters.WriteBytes
		}
		peakResidentBytes = max(peakResidentBytes, status.VmHWM)
	}
	return writtenBytes, peakResidentBytes, nil
}
