package relay

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd. On Linux, the runtime's own timers fire up to 1 ms late.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}, fmt.Errorf("create a timerfd: %w", err)
	}
	return preciseTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleepFor blocks the goroutine for duration, which must be positive.
func (t preciseTimer) sleepFor(duration time.Duration) error {
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set a timerfd to duration=%s: %w", duration, err)
	}
	var expirationCount [8]byte
	_, err := t.file.Read(expirationCount[:])
	return err
}

func (t preciseTimer) closeTimer() { _ = t.file.Close() }
