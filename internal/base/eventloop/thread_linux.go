package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleepThread is for delays below 1 ms, which time.Sleep rounds up in an otherwise idle process.
func sleepThread(delay time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) // A signal only shortens the delay.
}

// yieldThread lets a thread run that the kernel has queued behind this one.
func yieldThread() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
