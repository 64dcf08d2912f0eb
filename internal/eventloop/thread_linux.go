package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleepThread is for delays below 1 ms, which time.Sleep rounds up in an otherwise idle process.
func sleepThread(delay time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) // A signal only shortens the delay.
}
