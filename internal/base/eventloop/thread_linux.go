package eventloop

import "golang.org/x/sys/unix"

// yieldThread lets a thread run that the kernel has queued behind this one.
func yieldThread() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
