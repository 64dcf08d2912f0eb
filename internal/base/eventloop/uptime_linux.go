package eventloop

import "golang.org/x/sys/unix"

// uptimeClockID counts the time during which the machine is suspended, unlike CLOCK_MONOTONIC on Linux.
const uptimeClockID = unix.CLOCK_BOOTTIME
