//go:build amd64 || arm64

package fastexit

import (
	"errors"
	"fmt"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// holderName is the child's name in the process table, which keeps a signal by name from reaching it.
var holderName = [16]byte([]byte("memory-holder\x00\x00\x00"))

// cloneHolder returns the child's ID, or a negated errno. The child uses neither a stack nor the Go
// runtime: it moves pipeDescriptor to 0, closes all other files, takes name, reads the pipe and exits.
func cloneHolder(pipeDescriptor uintptr, name *[16]byte) int

// StartMemoryHolder starts the child. Call it once. Before Linux 5.9 the child exits at once.
func StartMemoryHolder() error {
	// The write end stays open until this process exits or executes another program.
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return fmt.Errorf("create the pipe of the memory holder: %w", err)
	}
	defer unix.Close(pipe[0])
	// The child inherits this thread's mask, and must never run a signal handler of the runtime.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = ^uint64(0)
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &blocked, &previous); err != nil {
		return fmt.Errorf("block signals: %w", err)
	}
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) }() // It succeeded with the same arguments.
	if result := cloneHolder(uintptr(pipe[0]), &holderName); result < 0 {
		return fmt.Errorf("clone with CLONE_VM: %w", syscall.Errno(-result))
	}
	go reapHolders()
	return nil
}

// reapHolders collects the holder of the program that ran before an exec, which would stay a zombie.
// WCLONE selects only the children that send no SIGCHLD, so os/exec loses none.
func reapHolders() {
	for {
		if _, err := unix.Wait4(-1, nil, unix.WCLONE, nil); err != nil && !errors.Is(err, unix.EINTR) {
			return
		}
	}
}
