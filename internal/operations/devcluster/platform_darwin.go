package devcluster

import (
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getProcessAttributes() *syscall.SysProcAttr { return nil }

func startCommand(command *exec.Cmd, _ time.Duration) error { return command.Start() }

// getMachineMemory returns the bytes of physical memory.
func getMachineMemory() (int64, error) {
	total, err := unix.SysctlUint64("hw.memsize")
	return int64(total), err
}
