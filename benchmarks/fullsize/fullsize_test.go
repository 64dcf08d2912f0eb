//go:build cluster

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStepsRunOnLoopbackHosts(t *testing.T) {
	directory := t.TempDir()
	output, err := exec.Command("go", "build", "-o", directory, ".", "../../cmd/kalden").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "hosts"), []byte("127.74.0.1 a node gateway\n127.74.0.2 b node generator\n127.74.0.3 c node generator\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "shell"), []byte("#!/bin/sh\nexec sh -c \"$2\"\n"), 0o700))
	runStep := func(args ...string) string {
		output, err := exec.Command(filepath.Join(directory, "fullsize"), append([]string{
			"--directory=" + directory, "--data-directory=" + directory + "/data", "--output-directory=" + directory, "--remote-shell=" + directory + "/shell",
			`--settings={"memory_mib": 512, "timeout_scale": 5}`, "--workload=app", "--accounts=200", "--rate=100", "--warmup=1s", "--duration=2s",
		}, args...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	runStep("provision")
	t.Cleanup(func() { runStep("stop") })
	runStep("start")
	runStep("prepare")
	runStep("measure", "--start-at="+time.Now().Add(10*time.Second).Format(time.RFC3339))
	report := runStep("report")
	require.Regexp(t, `\| 127.74.0.3 \| [1-9]\d* \|[^|]+\|[^|]+\| 0 \|  \|`, report)
	require.Regexp(t, `Per transfer: [1-9]\d* µs in nodes, [1-9]\d* µs in gateways`, report)
}
