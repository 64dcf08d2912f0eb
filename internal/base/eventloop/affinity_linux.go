package eventloop

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// listAllowedCPUs returns the CPUs on which the calling thread may run.
func listAllowedCPUs() ([]int, error) {
	var set unix.CPUSet
	err := unix.SchedGetaffinity(0, &set)
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
}

// restrictThreads restricts the present and future threads of the process, except one, to cpus.
func restrictThreads(cpus []int, exceptedThreadID int) error {
	// A new thread inherits the affinity of its creator, which one pass may not yet have reached.
	for isDone, isRestricted := false, map[int]bool{exceptedThreadID: true}; !isDone; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		isDone = true
		for _, thread := range threads {
			if threadID, _ := strconv.Atoi(thread.Name()); !isRestricted[threadID] {
				isDone, isRestricted[threadID] = false, true
				if err := setAffinity(threadID, cpus...); err != nil && !errors.Is(err, unix.ESRCH) {
					return err
				}
			}
		}
	}
	return nil
}

// PinToCPU permanently reserves loopCPU for the loop, and restricts all other threads of the process to workerCPUs.
// The goroutine that will call Run calls it, before any task is spawned.
func (r *Runner) PinToCPU(loopCPU int, workerCPUs []int) error {
	r.waits.isPinned = true
	return lockLoopThread().setAffinities([]int{loopCPU}, workerCPUs)
}

func setAffinity(threadID int, cpus ...int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(threadID, &set); err != nil {
		return fmt.Errorf("run a thread on CPUs %v: %w", cpus, err)
	}
	return nil
}
