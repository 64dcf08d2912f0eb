//go:build cluster

package main

import (
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// dialProcess completes a TLS handshake with a node, as the first gateway, or with a gateway's API.
func dialProcess(t *testing.T, local *devcluster.Cluster, process *devcluster.Process) *tls.Conn {
	t.Helper()
	gateway, err := config.LoadGateway(getConfigFile(local.Gateways[0]))
	require.NoError(t, err)
	settings, err := gateway.LoadClusterTLS()
	require.NoError(t, err)
	if process.DataDirectory == "" {
		settings = &tls.Config{}
		settings.RootCAs, err = config.LoadCertificatePool(gateway.APITLS.CAFile)
		require.NoError(t, err)
	}
	connection, err := tls.Dial("tcp", process.Address, settings)
	require.NoError(t, err)
	return connection
}

// waitForCredential waits until every gateway accepts, or rejects, the credential in clusterFile.
func waitForCredential(t *testing.T, clusterFile string, isAccepted bool) {
	t.Helper()
	file, err := config.LoadCluster(clusterFile)
	require.NoError(t, err)
	singleGatewayFile := filepath.Join(t.TempDir(), "cluster.json")
	for _, gateway := range file.Gateways {
		file.Gateways = []config.ClusterGateway{gateway}
		require.NoError(t, config.WriteJSON(singleGatewayFile, file, config.SecretMode))
		waitUntil(t, gateway.Name+" has reloaded its credentials", func() bool {
			_, stderr, err := captureKalden(t, "status", "--cluster", singleGatewayFile)
			return isAccepted && err == nil || !isAccepted && strings.Contains(stderr, "unknown or revoked")
		})
	}
}

// renewCertificates calls renew, and waits until every process presents another certificate.
func renewCertificates(t *testing.T, local *devcluster.Cluster, renew func()) {
	t.Helper()
	getSerialNumber := func(process *devcluster.Process) string {
		connection := dialProcess(t, local, process)
		defer connection.Close()
		return connection.ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	oldSerialNumbers := map[*devcluster.Process]string{}
	for _, process := range local.ListProcesses() {
		oldSerialNumbers[process] = getSerialNumber(process)
	}
	renew()
	for process, oldSerialNumber := range oldSerialNumbers {
		waitUntil(t, process.Name+" has reloaded its certificate", func() bool { return getSerialNumber(process) != oldSerialNumber })
	}
}

func TestRotationUnderLoadFailsNoTransfer(t *testing.T) {
	t.Parallel()
	local := startAdminClusterWith(t, devcluster.Options{})
	directory := filepath.Dir(local.GetClusterFile())
	createCredential := func(name string, flags ...string) string {
		runKalden(t, append([]string{"credential", "create", name, "--directory", directory, "--identity", "payments", "--roles", "manage,post,read"}, flags...)...)
		clusterFile := provision.Layout(directory).GetClusterFile(name)
		waitForCredential(t, clusterFile, true)
		return clusterFile
	}
	runKalden(t, "account", "open", "bank", "--currency", "EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency", "EUR")
	postDeposit := func(clusterFile string) map[string]any {
		return runKaldenJSON(t, "transfer", "bank", "alice", "5", "EUR", "--request-key", "deposit", "--cluster", clusterFile)
	}

	oldFile := createCredential("payments-1")
	finishOldLoad := startLoad(t, oldFile, "old")
	deposit := postDeposit(oldFile)
	newFile := createCredential("payments-2", "--certificate")
	finishNewLoad := startLoad(t, newFile, "new")
	finishOldLoad()
	runKalden(t, "credential", "revoke", "payments-1", "--directory", directory)
	waitForCredential(t, oldFile, false)
	require.Equal(t, deposit["transfer_id"], postDeposit(newFile)["transfer_id"])

	renewCertificates(t, local, func() { runKalden(t, "certificate", "renew", "--directory", directory) })
	// New connections of all three kinds now have a renewed certificate at the end that kept running.
	runKalden(t, "rolling-restart", "--command", createRestartProgram(t, local.FindProcess), "--gateway-pause", "0", "node-1", "gateway-1")
	finishNewLoad()
}

func TestCARotationUnderLoadFailsNoTransfer(t *testing.T) {
	t.Parallel()
	local := startAdminClusterWith(t, devcluster.Options{})
	directory, restartProgram := filepath.Dir(local.GetClusterFile()), createRestartProgram(t, local.FindProcess)
	rotateBoth := func(step string) {
		for _, authority := range []string{"cluster", "api"} {
			runKalden(t, "certificate", "rotate-ca", authority, step, "--directory", directory)
		}
	}
	createCredential := func(name string) string {
		runKalden(t, "credential", "create", name, "--directory", directory, "--identity", "payments", "--roles", "manage,post,read", "--certificate")
		clusterFile := provision.Layout(directory).GetClusterFile(name)
		waitForCredential(t, clusterFile, true)
		return clusterFile
	}
	oldFile := createCredential("payments-1")
	gateway, err := config.LoadGateway(getConfigFile(local.Gateways[0]))
	require.NoError(t, err)
	oldGatewayPair, err := tls.LoadX509KeyPair(gateway.ClusterTLS.CertificateFile, gateway.ClusterTLS.KeyFile)
	require.NoError(t, err)
	finishFirstLoad := startLoad(t, oldFile, "first")

	requireKaldenFailure(t, "its first step is trust", "certificate", "rotate-ca", "api", "reissue", "--directory", directory)
	rotateBoth("trust")
	requireKaldenFailure(t, "trust and reissue come first", "certificate", "rotate-ca", "api", "drop", "--directory", directory)
	runKalden(t, "rolling-restart", "--command", restartProgram, "--gateway-pause", "0")
	finishSecondLoad := startLoad(t, oldFile, "second") // The client restarts too.
	finishFirstLoad()

	renewCertificates(t, local, func() { rotateBoth("reissue") })
	// A node that is added during the rotation, and one that restarts, connect to the running ones.
	_, err = local.AddNode()
	require.NoError(t, err)
	waitUntil(t, "the new node is live", func() bool { return runKaldenJSON(t, "status")["live_node_count"] == 4.0 })
	runKalden(t, "rolling-restart", "--command", restartProgram, "--gateway-pause", "0", "node-1", "gateway-1")
	finishThirdLoad := startLoad(t, createCredential("payments-2"), "third")
	finishSecondLoad()
	requireKaldenFailure(t, "credentials=payments-1 have", "certificate", "rotate-ca", "api", "drop", "--directory", directory)
	runKalden(t, "credential", "revoke", "payments-1", "--directory", directory)

	rotateBoth("drop")
	runKalden(t, "rolling-restart", "--command", restartProgram, "--gateway-pause", "0")
	finishThirdLoad()

	oldClient, err := config.LoadCluster(oldFile)
	require.NoError(t, err)
	oldClientPair, err := tls.LoadX509KeyPair(oldClient.CertificateFile, oldClient.KeyFile)
	require.NoError(t, err)
	for _, process := range local.ListProcesses() {
		pair, caFile := &oldGatewayPair, gateway.ClusterTLS.CAFile
		if process.DataDirectory == "" {
			pair, caFile = &oldClientPair, gateway.APITLS.CAFile
		}
		settings := &tls.Config{GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair, nil }}
		settings.RootCAs, err = config.LoadCertificatePool(caFile)
		require.NoError(t, err)
		connection, err := tls.Dial("tcp", process.Address, settings)
		require.NoError(t, err)
		// In TLS 1.3 a client learns on its first read that its certificate was refused.
		_, err = connection.Read(make([]byte, 1))
		require.ErrorContains(t, err, "unknown certificate authority", process.Name)
		_ = connection.Close()
	}
}
