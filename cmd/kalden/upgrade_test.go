//go:build cluster

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/operations/devcluster"
)

const nextOperationLogLine = "applied the operation of the next version"

// buildNextRelease builds this source with one more wire version. That version adds a write to placement,
// which every process sends while it is active, and which would stop a replica of this version.
func buildNextRelease(t *testing.T) string {
	directory := t.TempDir()
	overlay := map[string]string{}
	for path, replacements := range map[string][]string{
		"network/versions/versions.go": {fmt.Sprint("Latest Version = ", versions.Latest), fmt.Sprint("Latest Version = ", versions.Latest+1)},
		"kv/placement/state_machine.go": {
			"var writeActions = []action{", `var writeActions = []action{"next",`,
			"case write.Action == actionRecordRanges:", `case write.Action == "next": m.logger.Info("` + nextOperationLogLine + `"); return response{}, nil
			case write.Action == actionRecordRanges:`,
		},
		"kv/placement/check_in.go": {"\n// CheckIn returns", `
			func (c Client) WriteNext() { _, _ = c.executeRequest(protocol.KindWrite, request{Action: "next"}) }
			// CheckIn returns`},
		"server/membership/membership.go": {"views <- view", "if m.Version.IsActive(versions.Latest) { client.WriteNext() }; views <- view"},
	} {
		source, err := filepath.Abs(filepath.Join("../../internal", path))
		require.NoError(t, err)
		content, err := os.ReadFile(source)
		require.NoError(t, err)
		for index := 0; index < len(replacements); index += 2 {
			require.Contains(t, string(content), replacements[index])
		}
		overlay[source] = filepath.Join(directory, filepath.Base(path))
		require.NoError(t, os.WriteFile(overlay[source], []byte(strings.NewReplacer(replacements...).Replace(string(content))), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	require.NoError(t, err)
	overlayFile, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "kalden")
	require.NoError(t, os.WriteFile(overlayFile, encoded, 0o600))
	output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayFile, "-o", binary, ".").CombinedOutput()
	require.NoError(t, err, string(output))
	return binary
}

// waitForDifferences waits until the status has exactly the expected differences, each as "ATTRIBUTE [NAME...]".
func waitForDifferences(t *testing.T, expected ...string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the differences are %q", expected), func() bool {
		status := runKaldenJSON(t, "status")
		var found []string
		for _, difference := range status["differences"].([]any) {
			fields := difference.(map[string]any)
			found = append(found, fmt.Sprintf("%s %v", fields["attribute"], fields["processes"]))
		}
		return status["is_partial"] == false && fmt.Sprint(found) == fmt.Sprint(expected)
	})
}

func TestRollingUpgradeFailsNoTransfer(t *testing.T) {
	t.Parallel()
	nextBinary := buildNextRelease(t)
	local := startAdminClusterWith(t, devcluster.Options{GatewayCount: 3})
	oldBinary, restartProgram := local.Nodes[0].Command[0], createRestartProgram(t, local.FindProcess)
	installBinary := func(binary string, names ...string) {
		for _, name := range names {
			local.FindProcess(name).Command[0] = binary
		}
		runKalden(t, append([]string{"rolling-restart", "--command", restartProgram, "--gateway-pause", "0"}, names...)...)
	}
	hasAppliedNext := func(node *devcluster.Process) bool {
		return strings.Contains(node.ReadLogTail(1000), nextOperationLogLine)
	}
	requireOldVersion := func() {
		t.Helper()
		require.EqualValues(t, versions.Latest, runKaldenJSON(t, "processes")["cluster_version"])
		require.Empty(t, runKaldenJSON(t, "status")["stopped_replicas"])
		for _, node := range local.Nodes {
			require.False(t, hasAppliedNext(node), node.Name)
		}
	}
	waitForDifferences(t)
	finishLoad := startLoad(t, local.GetClusterFile(), "upgrade")

	// Until the cluster version rises, a process can return to the old binary.
	installBinary(nextBinary, "node-1", "node-2", "gateway-1")
	waitForDifferences(t, "wire_version [node-3 gateway-2 gateway-3]")
	installBinary(oldBinary, "node-2")
	waitForDifferences(t, "wire_version [node-2 node-3 gateway-2 gateway-3]")
	requireOldVersion()

	lastGateway := local.Gateways[2]
	lastGateway.Stop()
	installBinary(nextBinary, "node-2", "node-3", "gateway-2")
	waitForDifferences(t, "wire_version [gateway-3]")
	require.Contains(t, runKalden(t, "status"), fmt.Sprintf("gateway-3: wire_version is %d, expected %d", versions.Latest, versions.Latest+1))
	requireOldVersion()

	installBinary(nextBinary, "gateway-3")
	waitForDifferences(t)
	for _, node := range local.Nodes {
		waitUntil(t, node.Name+" has applied the new operation", func() bool { return hasAppliedNext(node) })
	}
	waitUntil(t, "the status has the new version", func() bool { return runKaldenJSON(t, "status")["cluster_version"] == float64(versions.Latest+1) })

	// The old binary learns the version from the state file, or else from its first connection.
	refusal := fmt.Sprintf("the cluster has version=%d, and this binary supports wire versions %d to %d", versions.Latest+1, versions.Oldest, versions.Latest)
	for _, process := range []*devcluster.Process{local.Nodes[2], lastGateway} {
		process.Stop()
		requireKaldenFailure(t, refusal, process.Command[1:]...)
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(getConfigFile(process)), "cluster-state.json")))
		requireKaldenFailure(t, refusal, process.Command[1:]...)
		require.NoError(t, process.Start())
	}
	require.NoError(t, local.WaitUntilHealthy(t.Context()))
	finishLoad()
}
