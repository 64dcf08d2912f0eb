package devcluster

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getProcessAttributes makes a child end with its parent, even if the parent is killed.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// startCommand starts a child that inherits timerSlack from the calling thread.
func startCommand(command *exec.Cmd, timerSlack time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The slack only saves CPU time, so a failure is harmless. Zero restores the default.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	err := command.Start()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
	return err
}

// getMachineMemory returns the bytes of physical memory, or the container's limit if that is lower.
func getMachineMemory() (int64, error) {
	var info syscall.Sysinfo_t
	if err := syscall.Sysinfo(&info); err != nil {
		return 0, err
	}
	total := int64(info.Totalram) * int64(info.Unit)
	// The file is absent without cgroup v2, and holds "max" without a limit.
	content, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	if limit, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
		total = min(total, limit)
	}
	return total, nil
}
