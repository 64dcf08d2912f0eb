package devcluster

import (
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getProcessAttributes() *syscall.SysProcAttr { return nil }

func startCommand(command *exec.Cmd, _ time.Duration) error { return command.Start() }

// bindPort only checks that nothing listens at address: here, a bound socket would keep the process from listening.
func bindPort(address netip.AddrPort, _ bool) (io.Closer, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	return io.NopCloser(nil), listener.Close()
}

// getMachineMemory returns the bytes of physical memory.
func getMachineMemory() (int64, error) {
	total, err := unix.SysctlUint64("hw.memsize")
	return int64(total), err
}

// dropCachedPages does nothing, because macOS has no posix_fadvise.
func dropCachedPages(*os.File) error { return nil }
