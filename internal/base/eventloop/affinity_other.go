//go:build !linux

package eventloop

import (
	"errors"
)

var errNoAffinity = errors.New("CPU affinity needs Linux")

func listAllowedCPUs() ([]int, error) { return nil, errNoAffinity }

func restrictThreads([]int, int) error { return errNoAffinity }

func newScheduler() cpuScheduler { return nil }

func lockLoopThread() cpuScheduler { return nil }

// PinToCPU fails on this system.
func (*Runner) PinToCPU(int, []int) error { return errNoAffinity }
