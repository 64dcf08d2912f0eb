package devcluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadCPU returns the CPU time used so far by the running "nodes", "gateways", "relay" and "backup", and by this
// process as "client". It needs Linux's /proc.
func (c *Cluster) ReadCPU() (map[string]time.Duration, error) {
	pidsByRole := map[string][]int{"client": {os.Getpid()}}
	for role, processes := range map[string][]*Process{"nodes": c.Nodes, "gateways": c.Gateways, "relay": c.relays, "backup": c.backups} {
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

// ReadNodeUsage returns the bytes that all programs have written to the cluster's disk so far, or zero if that is
// no block device, and the highest resident memory that a running node has had. It needs Linux.
// The kernel's counter per process is of no use: it adds a whole folio, of up to 2 MiB, for each log write.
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
		peakResidentBytes = max(peakResidentBytes, status.VmHWM)
	}
	return readWrittenBytes(c.GetClusterFile()), peakResidentBytes, nil
}

func readWrittenBytes(path string) uint64 {
	const writtenSectorsField, sectorBytes = 6, 512
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0
	}
	device := uint64(status.Dev) //nolint:unconvert // The type depends on the platform.
	content, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	fields := strings.Fields(string(content))
	if len(fields) <= writtenSectorsField {
		return 0
	}
	sectorCount, _ := strconv.ParseUint(fields[writtenSectorsField], 10, 64)
	return sectorCount * sectorBytes
}
