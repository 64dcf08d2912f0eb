//go:build !linux

package eventloop

import "golang.org/x/sys/unix"

const uptimeClockID = unix.CLOCK_MONOTONIC
