package devcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func getProcessAttributes() *syscall.SysProcAttr { return nil }

// getMachineMemory returns the bytes of physical memory.
func getMachineMemory() (int64, error) {
	total, err := unix.SysctlUint64("hw.memsize")
	return int64(total), err
}
