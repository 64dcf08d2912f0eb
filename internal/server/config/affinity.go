package config

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// maxCPU is the highest number in the kernel's default CPU set.
const maxCPU = 1023

// CPUAffinity gives the event loop of a process a fixed CPU of its own.
type CPUAffinity struct {
	LoopCPU int `json:"loop_cpu"`
	// WorkerCPUs run all other threads.
	WorkerCPUs []int `json:"worker_cpus"`
}

func (a *CPUAffinity) validateFields() error {
	switch {
	case a == nil:
		return nil
	case len(a.WorkerCPUs) == 0 || slices.Contains(a.WorkerCPUs, a.LoopCPU):
		return fmt.Errorf("cpu_affinity.worker_cpus=%v must list CPUs other than loop_cpu=%d", a.WorkerCPUs, a.LoopCPU)
	case min(a.LoopCPU, slices.Min(a.WorkerCPUs)) < 0 || max(a.LoopCPU, slices.Max(a.WorkerCPUs)) > maxCPU:
		return fmt.Errorf("cpu_affinity.loop_cpu=%d and worker_cpus=%v must be from 0 to %d", a.LoopCPU, a.WorkerCPUs, maxCPU)
	}
	return nil
}

// NewLoop applies the CPU settings to the process, and returns its loop, which the calling goroutine must run.
func (p *Process) NewLoop() (*eventloop.Runner, error) {
	loop, cpuCount := eventloop.NewRunner(), p.CPUCount
	if affinity := p.CPUAffinity; affinity != nil {
		if err := loop.PinToCPU(affinity.LoopCPU, affinity.WorkerCPUs); err != nil {
			return nil, fmt.Errorf("cpu_affinity: %w", err)
		}
		cpuCount = cmp.Or(cpuCount, 1+len(affinity.WorkerCPUs))
	}
	if cpuCount > 0 {
		runtime.GOMAXPROCS(cpuCount)
	}
	if p.CPUAffinity == nil && !p.IsPinningDisabled {
		loop.ReserveCPUWhenBusy()
	}
	return loop, nil
}
