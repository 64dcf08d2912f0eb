package eventloop

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// linuxScheduler represents a claim by a socket with an abstract address, which needs no file or privilege.
// Nothing is read from it.
type linuxScheduler struct{ loopThreadID int }

func newScheduler() cpuScheduler { return linuxScheduler{} }

// lockLoopThread gives the caller a thread of its own. The runtime creates no thread from it, so none inherits its affinity.
func lockLoopThread() cpuScheduler {
	runtime.LockOSThread()
	return linuxScheduler{unix.Gettid()}
}

func getClaimAddress(cpu int) *net.UnixAddr {
	return &net.UnixAddr{Net: "unixgram", Name: fmt.Sprint("@kalden-loop-cpu-", cpu)}
}

func (linuxScheduler) claimCPU(cpu int) io.Closer {
	claim, err := net.ListenUnixgram("unixgram", getClaimAddress(cpu))
	if err != nil {
		return nil
	}
	return claim
}

func (linuxScheduler) isClaimed(cpu int) bool {
	connection, err := net.DialUnix("unixgram", nil, getClaimAddress(cpu))
	return err == nil && connection.Close() == nil
}

func (s linuxScheduler) setAffinities(loopCPUs, workerCPUs []int) error {
	return errors.Join(restrictThreads(workerCPUs, s.loopThreadID), setAffinity(s.loopThreadID, loopCPUs...))
}

func (s linuxScheduler) readRunDelay() (time.Duration, error) {
	statistics, err := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/schedstat", s.loopThreadID))
	var runTime, runDelay time.Duration
	if err == nil {
		_, err = fmt.Sscan(string(statistics), &runTime, &runDelay)
	}
	return runDelay, err
}
