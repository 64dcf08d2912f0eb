//go:build reproductions

package reproductions

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

const scriptTimeout = 150 * time.Second

var (
	failureComment = regexp.MustCompile(`(?m)^# Expected failure: (.+)$`)
	variantComment = regexp.MustCompile(`(?m)^# Variant: (.+)$`)
)

// TestKnownBugs needs the environment of .ci/check-known-bugs. A script without a verdict fails it.
func TestKnownBugs(t *testing.T) {
	require.FileExists(t, os.Getenv("KALDEN_BINARY"))
	paths, err := filepath.Glob("testdata/scripts/*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, filepath.Base(path), "FAIL: "+readFailurePattern(t, path), func(t *testing.T) {
				exitCode, output := runScript(t, path)
				require.Zero(t, exitCode, "%s", output)
			})
		})
	}
}

// readFailurePattern returns the regular expression that the verdict of the script at path must match.
func readFailurePattern(t *testing.T, path string) string {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	match := failureComment.FindSubmatch(source)
	require.NotNil(t, match, "path=%s has no line that matches %q", path, failureComment)
	return string(match[1])
}

// TestFixedBugs needs the same environment. It runs each script without a flag, and with the flag of each variantComment.
func TestFixedBugs(t *testing.T) {
	require.FileExists(t, os.Getenv("KALDEN_BINARY"))
	paths, err := filepath.Glob("testdata/fixed/*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		startFixedBugTest(t, path)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range variantComment.FindAllStringSubmatch(string(source), -1) {
			startFixedBugTest(t, path, match[1])
		}
	}
}

func startFixedBugTest(t *testing.T, path string, flags ...string) {
	t.Run(filepath.Base(path)+strings.Join(flags, ""), func(t *testing.T) {
		t.Parallel()
		exitCode, output := runScript(t, path, flags...)
		require.Zero(t, exitCode, "%s", output)
	})
}

// runScript returns exitCode -1 if the script cannot start or a signal ends it.
func runScript(t *testing.T, path string, flags ...string) (exitCode int, output []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	script := exec.CommandContext(ctx, path, append([]string{os.Getenv("KALDEN_BINARY")}, flags...)...)
	// After SIGTERM a script stops its cluster and deletes its data.
	script.Cancel, script.WaitDelay = func() error { return script.Process.Signal(syscall.SIGTERM) }, 20*time.Second
	output, err := script.CombinedOutput()
	if err != nil {
		output = fmt.Appendln(output, err)
	}
	return script.ProcessState.ExitCode(), output
}
