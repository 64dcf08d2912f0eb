//go:build !linux

package eventloop

import "errors"

var errNoAffinity = errors.New("CPU affinity needs Linux")

// ListAllowedCPUs fails on this system.
func ListAllowedCPUs() ([]int, error) { return nil, errNoAffinity }

// RestrictThreads fails on this system.
func RestrictThreads([]int) error { return errNoAffinity }

func pinGoroutine(int) error { return errNoAffinity }
