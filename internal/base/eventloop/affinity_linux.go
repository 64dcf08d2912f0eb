package eventloop

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// ListAllowedCPUs returns the CPUs on which the calling thread may run.
func ListAllowedCPUs() ([]int, error) {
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

// RestrictThreads restricts the present and future threads of the process to cpus.
func RestrictThreads(cpus []int) error {
	// A new thread inherits the affinity of its creator, which one pass may not yet have reached.
	for isDone, isRestricted := false, map[int]bool{}; !isDone; {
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

// pinGoroutine gives the caller a thread of its own on cpu. The runtime creates no thread from it.
func pinGoroutine(cpu int) error {
	runtime.LockOSThread()
	return setAffinity(0, cpu)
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
