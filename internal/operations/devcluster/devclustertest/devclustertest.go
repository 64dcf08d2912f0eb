// Package devclustertest starts clusters of real processes for tests.
package devclustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
)

const (
	testMemoryMiB = 128
	logTailLength = 40
)

// binaryDirectory exists while RunTests runs.
var binaryDirectory string

// RunTests runs the tests of a package that uses this one, and then deletes the binary. Call it from TestMain.
func RunTests(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "kalden-binary-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

var buildBinary = sync.OnceValues(func() (string, error) {
	path := filepath.Join(binaryDirectory, "kalden")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/kalden/kalden/cmd/kalden").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// GetBinary returns the path of the kalden executable, which the first call builds.
func GetBinary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, binaryDirectory, "TestMain must call devclustertest.RunTests")
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// Start starts a cluster with small memory settings, by default in a temporary directory, and
// stops it after the test. A process that exits by itself fails the test, unless options.OnExit is
// set. A failed test prints the end of each log.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	options.Binary = GetBinary(t)
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.MemoryMiB == 0 {
		options.MemoryMiB = testMemoryMiB
	}
	if options.OnExit == nil {
		options.OnExit = func(_ *devcluster.Process, cause error) { t.Error(cause) }
	}
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		if t.Failed() {
			for _, process := range cluster.ListProcesses() {
				t.Logf("log of %s:\n%s", process.Name, process.ReadLogTail(logTailLength))
			}
		}
	})
	return cluster
}

// OpenClient returns a client with every role, which is closed after the test.
func OpenClient(t testing.TB, cluster *devcluster.Cluster) *client.Client {
	t.Helper()
	opened, err := client.Open(cluster.GetClusterFile())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}
