package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestMain(m *testing.M) {
	// This is the default of -parallel. Most tests run a cluster, which needs several processors.
	if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/4))); err != nil {
		panic(err)
	}
	devclustertest.RunTests(m)
}

// selectedClusters maps the name of a test to its cluster file. It replaces t.Setenv, which excludes t.Parallel.
var selectedClusters sync.Map

// selectCluster sets KALDEN_CLUSTER for the commands of t and of its subtests.
func selectCluster(t *testing.T, clusterFile string) {
	selectedClusters.Store(t.Name(), clusterFile)
	t.Cleanup(func() { selectedClusters.Delete(t.Name()) })
}

// getSelectedCluster returns the cluster file of t or of its nearest ancestor that has one, or "".
func getSelectedCluster(t *testing.T) string {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if clusterFile, isSelected := selectedClusters.Load(name); isSelected {
			return clusterFile.(string)
		}
	}
	return ""
}

// newKaldenCommand returns a command of the real binary, in an empty working directory.
func newKaldenCommand(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), devclustertest.GetBinary(t), args...)
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), clusterVariable+"="+getSelectedCluster(t))
	return command
}

func captureKalden(t *testing.T, args ...string) (stdout, stderr string, err error) {
	t.Helper()
	var stdoutBuffer, stderrBuffer bytes.Buffer
	command := newKaldenCommand(t, args...)
	command.Stdout, command.Stderr = &stdoutBuffer, &stderrBuffer
	err = command.Run()
	return stdoutBuffer.String(), stderrBuffer.String(), err
}

// runKalden requires the command to succeed, and returns its standard output.
func runKalden(t *testing.T, args ...string) string {
	t.Helper()
	stdout, stderr, err := captureKalden(t, args...)
	require.NoError(t, err, "kalden %q\n%s\n%s", args, stdout, stderr)
	return stdout
}

// runKaldenJSON is runKalden with --json, and decodes the output.
func runKaldenJSON(t *testing.T, args ...string) (result map[string]any) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(runKalden(t, append(args, "--json")...)), &result))
	return result
}

// requireKaldenFailure requires the command to exit with status 1 and to print expectedMessage as an error.
func requireKaldenFailure(t *testing.T, expectedMessage string, args ...string) {
	t.Helper()
	stdout, stderr, err := captureKalden(t, args...)
	require.EqualError(t, err, "exit status 1", "kalden %q\n%s\n%s", args, stdout, stderr)
	require.Contains(t, stderr, expectedMessage)
}
