package devcluster

import (
	"errors"
	"io"
	"net/netip"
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

// bindPort binds a TCP socket to the IPv4 address without listening, and fails if a process listens there.
// The kernel then gives the port to no outgoing connection, while a process can still listen on it.
// With isExclusive, it also fails if any other socket is bound there.
func bindPort(address netip.AddrPort, isExclusive bool) (io.Closer, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket, bound := os.NewFile(uintptr(descriptor), "tcp"), &unix.SockaddrInet4{Port: int(address.Port())}
	copy(bound.Addr[:], address.Addr().AsSlice())
	allowReuse := func() error { return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) }
	if !isExclusive {
		err = allowReuse()
	}
	if err := errors.Join(err, unix.Bind(descriptor, bound), allowReuse()); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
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

func dropCachedPages(file *os.File) error {
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
