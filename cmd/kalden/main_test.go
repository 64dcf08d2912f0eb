package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestMain(m *testing.M) {
	if err := os.Unsetenv(clusterVariable); err != nil {
		panic(err)
	}
	devclustertest.RunTests(m)
}

// newKaldenCommand returns a command of the real binary, in an empty working directory.
func newKaldenCommand(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), devclustertest.GetBinary(t), args...)
	command.Dir = t.TempDir()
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
