//go:build amd64 || arm64

package fastexit

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var (
	residentMiB = flag.Int("resident-mib", 1, "memory that the killed process touches")
	victimMode  = flag.String("victim-mode", "", "run as the process that is killed, with the options in this list: holder, huge, exec")
)

func TestMain(m *testing.M) {
	if flag.Parse(); *victimMode == "" {
		m.Run()
		return
	}
	memory, err := unix.Mmap(-1, 0, *residentMiB<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil && strings.Contains(*victimMode, "holder") {
		err = StartMemoryHolder()
	}
	if err == nil && strings.Contains(*victimMode, "exec") {
		err = unix.Exec(os.Args[0], []string{os.Args[0], "-victim-mode", "holder"}, nil)
	}
	if err == nil && strings.Contains(*victimMode, "huge") {
		err = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	}
	if err != nil {
		panic(err)
	}
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	fmt.Println("ready")
	time.Sleep(time.Minute)
}

// startVictim returns a process and its standard output, which stands for a socket.
func startVictim(t testing.TB, mode string) (*exec.Cmd, io.Reader) {
	victim := exec.Command(os.Args[0], "-victim-mode", mode, "-resident-mib", strconv.Itoa(*residentMiB))
	output, err := victim.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, victim.Start())
	t.Cleanup(func() {
		_ = victim.Process.Kill()
		_ = victim.Wait()
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return victim, output
}

func readProcessFile(processID int, name string) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", processID, name)) // A process that has ended has none.
	return string(content)
}

// listHolders returns the state in /proc of each holder of parentID, by process ID.
func listHolders(parentID int) map[int]string {
	states := map[int]string{}
	directories, _ := filepath.Glob("/proc/[0-9]*")
	for _, directory := range directories {
		processID, _ := strconv.Atoi(filepath.Base(directory))
		if fields := strings.Fields(readProcessFile(processID, "stat")); len(fields) > 3 && fields[1] == "(memory-holder)" && fields[3] == strconv.Itoa(parentID) {
			states[processID] = fields[2]
		}
	}
	return states
}

// waitForOnlyHolder returns the ID of the holder of parentID, once it sleeps and there is no other.
func waitForOnlyHolder(t *testing.T, parentID int) (holderID int) {
	require.Eventually(t, func() bool {
		states := listHolders(parentID)
		for holderID = range states {
			return len(states) == 1 && states[holderID] == "S"
		}
		return false
	}, time.Minute, time.Millisecond)
	return holderID
}

func TestHolderKeepsMemoryButNoFileOfKilledProcess(t *testing.T) {
	victim, output := startVictim(t, "holder")
	holderID := waitForOnlyHolder(t, victim.Process.Pid)
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", holderID))
	require.NoError(t, err)
	require.Len(t, descriptors, 1)
	for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGURG, unix.SIGQUIT} {
		require.NoError(t, unix.Kill(holderID, signal))
	}
	// A second writer of the pipe keeps the holder alive, so that the order of events is certain.
	writer, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/0", holderID), os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, victim.Process.Kill())
	_, err = io.ReadAll(output)
	require.NoError(t, err)
	require.Contains(t, readProcessFile(holderID, "status"), "VmRSS")
	require.NoError(t, writer.Close())
	require.Eventually(t, func() bool { return !strings.Contains(readProcessFile(holderID, "status"), "VmRSS") }, time.Minute, time.Millisecond)
}

func TestRestartInPlaceLeavesNoZombie(t *testing.T) {
	victim, _ := startVictim(t, "holder,exec")
	waitForOnlyHolder(t, victim.Process.Pid)
}

// BenchmarkKill measures the time from SIGKILL until the files are closed.
func BenchmarkKill(b *testing.B) {
	for _, mode := range []string{"small", "huge", "small,holder", "huge,holder"} {
		b.Run(mode, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				victim, output := startVictim(b, mode)
				b.StartTimer()
				require.NoError(b, victim.Process.Kill())
				_, _ = io.ReadAll(output)
			}
		})
	}
}
