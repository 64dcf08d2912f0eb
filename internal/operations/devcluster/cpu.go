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
