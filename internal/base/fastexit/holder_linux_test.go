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
	victimMode  = flag.String("victim-mode", "", "run as the process that is killed, with the options in this list: holder, huge")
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

func findHolder(parentID int) int {
	directories, _ := filepath.Glob("/proc/[0-9]*")
	for _, directory := range directories {
		processID, _ := strconv.Atoi(filepath.Base(directory))
		if strings.Contains(readProcessFile(processID, "stat"), fmt.Sprintf("(memory-holder) S %d ", parentID)) {
			return processID
		}
	}
	return 0
}

func TestHolderKeepsMemoryButNoFileOfKilledProcess(t *testing.T) {
	victim, output := startVictim(t, "holder")
	var holderID int
	require.Eventually(t, func() bool {
		holderID = findHolder(victim.Process.Pid)
		return holderID != 0
	}, time.Minute, time.Millisecond)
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
