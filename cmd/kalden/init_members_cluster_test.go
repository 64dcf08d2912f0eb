//go:build cluster

package main

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/server/config"
)

func TestEachChangeOfMembersIsOneCommandAndOneCopy(t *testing.T) {
	t.Parallel()
	c := startServerCluster(t)
	finishLoad := startLoad(t, getSelectedCluster(t), "members")

	c.requireRefusal("node-1 is running: stop it first", "init", "replace", "node-1")
	c.processes["node-1"].Kill()
	c.runAndDeploy("init", "replace", "node-1", "--address", reserveAddress(t))
	c.waitUntilHealthy(3, 2)
	c.processes["node-2"].Kill()
	c.runAndDeploy("init", "replace", "node-2")
	c.waitUntilHealthy(3, 2)
	c.processes["gateway-1"].Kill()
	c.runAndDeploy("init", "replace", "gateway-1")
	c.waitUntilHealthy(3, 2)

	c.requireRefusal("add a node first", "init", "remove", "node-3")
	c.runAndDeploy("init", "add", "--node", "node-4,c,"+reserveAddress(t), "--gateway", "gateway-3,"+reserveAddress(t))
	c.waitUntilHealthy(4, 3)
	authorities, err := config.LoadCertificatePool(filepath.Join(c.sources["gateway-3"], "api-ca.crt"))
	require.NoError(t, err)
	connection, err := tls.Dial("tcp", c.processes["gateway-3"].Address, &tls.Config{RootCAs: authorities, ServerName: "localhost"})
	require.NoError(t, err)
	require.NoError(t, connection.Close())

	// The address of a decommissioned node is free once that has stopped.
	reuseAddress := []string{"init", "add", "--node", "node-5,c," + c.processes["node-3"].Address}
	c.requireRefusal("belongs to another process", reuseAddress...)
	runKalden(t, "node", "decommission", "node-3")
	c.requireRefusal("decommissioned, and still running", reuseAddress...)
	c.processes["node-3"].Stop()
	c.runAndDeploy(reuseAddress...)
	c.waitUntilHealthy(4, 3)

	c.requireRefusal(`name="node-9" is neither`, "init", "remove", "node-4", "node-9")
	c.requireRefusal("stop these gateways first", "init", "remove", "gateway-2")
	c.processes["gateway-2"].Stop()
	runKalden(t, c.withDirectory("init", "remove", "gateway-2", "node-4")...)
	c.processes["node-4"].Stop()
	c.waitUntilHealthy(3, 2)
	require.NoDirExists(t, c.sources["node-4"])
	clusterFile, err := os.ReadFile(getSelectedCluster(t))
	require.NoError(t, err)
	require.NotContains(t, string(clusterFile), "gateway-2")

	// A name returns to service, although placement has it as decommissioned, but only once its directory is written.
	reuseName := []string{"init", "add", "--node", "node-4,a," + reserveAddress(t)}
	require.NoError(t, os.WriteFile(c.sources["node-4"], nil, config.SecretMode))
	c.requireRefusal("not a directory", reuseName...)
	require.Regexp(t, `node-4 .* decommissioned`, runKalden(t, "node", "list"))
	require.NoError(t, os.Remove(c.sources["node-4"]))
	c.runAndDeploy(reuseName...)
	c.waitUntilHealthy(4, 2)
	finishLoad()

	otherDirectory := filepath.Join(t.TempDir(), "other")
	runKalden(t, "init", "--directory", otherDirectory, "--topology", filepath.Join(string(c.layout), "operator", "topology.json"))
	requireKaldenFailure(t, "this is another cluster", "init", "remove", "node-4", "--directory", otherDirectory, "--cluster", getSelectedCluster(t))
}

func TestRotationStepThatWouldCutOffAProcessIsRefused(t *testing.T) {
	t.Parallel()
	c := startServerCluster(t)
	restart := func(names ...string) {
		runKalden(t, append([]string{"rolling-restart", "--command", createRestartProgram(t, c.findProcess), "--gateway-pause", "0"}, names...)...)
	}
	rotate := func(step string) []string { return c.withDirectory("certificate", "rotate-ca", "cluster", step) }
	finishLoad := startLoad(t, getSelectedCluster(t), "rotation")

	runKalden(t, rotate("trust")...)
	c.copyFile("cluster-ca.crt", "node-1", "node-2", "gateway-1", "gateway-2")
	restart("node-1", "node-2", "node-3", "gateway-1")
	c.processes["gateway-2"].Stop()
	waitForDifferences(t, "cluster_trusted_cas [node-3 gateway-2]")
	c.requireRefusal(": node-3, gateway-2 (down). Copy cluster-ca.crt", "certificate", "rotate-ca", "cluster", "reissue")
	c.copyFile("cluster-ca.crt", "node-3")
	restart("node-3", "gateway-2")
	runKalden(t, rotate("reissue")...)

	c.copyFile("cluster.pem", "node-1", "node-3", "gateway-1", "gateway-2")
	waitForDifferences(t, "cluster_certificate_issuer [node-2]")
	c.requireRefusal(": node-2. Copy cluster.pem", "certificate", "rotate-ca", "cluster", "drop")
	c.copyFile("cluster.pem", "node-2")
	runKalden(t, rotate("drop")...)
	c.copyFile("cluster-ca.crt", "node-1", "node-2", "node-3", "gateway-1", "gateway-2")

	// The last restart also shows a changed setting, and credentials that one gateway lacks.
	replaceFile(t, getConfigFile(c.processes["node-2"]), func(content string) string {
		return strings.Replace(content, `"placement": {}`, `"placement": {"replace_after": "1m"}`, 1)
	})
	restart()
	runKalden(t, c.withDirectory("credential", "create", "reader", "--roles", "read")...)
	c.copyFile("credentials.json", "gateway-2")
	waitForDifferences(t, "credentials [gateway-2]", "placement [node-2]")
	finishLoad()
}
