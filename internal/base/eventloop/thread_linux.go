package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// yieldThread lets a thread run that the kernel has queued behind this one.
func yieldThread() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// sleepThread keeps the caller's processor.
func sleepThread(duration time.Duration) {
	timespec := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0) // A signal may end it early.
}
