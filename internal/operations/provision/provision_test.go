package provision

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/server/config"
)

func newTopology() Topology {
	return Topology{
		Nodes: []Member{
			{Name: "n1", Rack: "a", Address: "10.0.0.1:7400"},
			{Name: "n2", Rack: "b", Address: "n2.example:7400", ListenAddress: ":7400"},
			{Name: "n3", Rack: "c", Address: "[fd00::3]:7400"},
		},
		Gateways: []Member{{Name: "g1", Address: "10.0.0.9:7401", Hosts: []string{"ledger.example"}}},
	}
}

func createCluster(t *testing.T) Layout {
	t.Helper()
	layout := Layout(t.TempDir())
	require.NoError(t, layout.Create(newTopology()))
	return layout
}

func getLeaf(t *testing.T, settings *tls.Config) *x509.Certificate {
	t.Helper()
	certificate, err := settings.GetCertificate(nil)
	require.NoError(t, err)
	return certificate.Leaf
}

func verifyLeaf(leaf *x509.Certificate, authorities *x509.CertPool, host string, usage x509.ExtKeyUsage) error {
	_, err := leaf.Verify(x509.VerifyOptions{Roots: authorities, DNSName: host, KeyUsages: []x509.ExtKeyUsage{usage}})
	return err
}

func TestProcessDirectoriesAreSelfContained(t *testing.T) {
	layout := createCluster(t)
	nodeDirectory, gatewayDirectory := filepath.Join(t.TempDir(), "node"), filepath.Join(t.TempDir(), "gateway")
	require.NoError(t, os.Rename(layout.GetNodeDirectory("n2"), nodeDirectory))
	require.NoError(t, os.Rename(layout.GetGatewayDirectory("g1"), gatewayDirectory))
	require.NoError(t, os.RemoveAll(string(layout)))

	node, err := config.LoadNode(GetConfigFile(nodeDirectory))
	require.NoError(t, err)
	require.Len(t, node.Seeds, 3)
	nodeTLS, err := node.LoadClusterTLS()
	require.NoError(t, err)
	gateway, err := config.LoadGateway(GetConfigFile(gatewayDirectory))
	require.NoError(t, err)
	gatewayTLS, err := gateway.LoadClusterTLS()
	require.NoError(t, err)
	apiTLS, err := gateway.LoadAPITLS()
	require.NoError(t, err)

	require.Equal(t, "CN=n2.example:7400,OU=node", getLeaf(t, nodeTLS).Subject.String())
	require.NoError(t, verifyLeaf(getLeaf(t, nodeTLS), gatewayTLS.RootCAs, "n2.example", x509.ExtKeyUsageServerAuth))
	require.NoError(t, verifyLeaf(getLeaf(t, gatewayTLS), nodeTLS.ClientCAs, "", x509.ExtKeyUsageClientAuth))
	require.NoError(t, verifyLeaf(getLeaf(t, apiTLS), apiTLS.RootCAs, "ledger.example", x509.ExtKeyUsageServerAuth))

	rootKey, err := evidence.ReadPublicKey(gateway.EvidenceKeyFile)
	require.NoError(t, err)
	signer, err := evidence.ReadSigner(gateway.SigningKeyFile, evidence.PurposeRecords)
	require.NoError(t, err)
	require.NoError(t, signer.GetCertificate().CheckIssuer(rootKey))
}

func TestSecretsArePrivateAndTheRootKeyStaysWithTheOperator(t *testing.T) {
	layout := createCluster(t)
	rootKey, err := os.ReadFile(layout.GetRootKeyFile())
	require.NoError(t, err)
	secretCount := 0
	require.NoError(t, filepath.Walk(string(layout), func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte("PRIVATE KEY")) || bytes.Contains(content, []byte(`"token"`)) {
			secretCount++
			require.Equal(t, config.SecretMode, info.Mode().Perm(), path)
		}
		require.Equal(t, path == layout.GetRootKeyFile(), bytes.Contains(content, rootKey), path)
		return err
	}))
	require.Equal(t, 3+3+4+1, secretCount, "operator, nodes, gateway, client")
}

func TestCreateRefusesBadInputAndWritesNothing(t *testing.T) {
	for expected, corrupt := range map[string]func(*Topology){
		"name=n1 belongs to another":               func(topology *Topology) { topology.Gateways[0].Name = "n1" },
		"address=10.0.0.1:7400 belongs to another": func(topology *Topology) { topology.Nodes[2].Address = "10.0.0.1:7400" },
		`name="../x"`:      func(topology *Topology) { topology.Nodes[1].Name = "../x" },
		`rack=""`:          func(topology *Topology) { topology.Nodes[1].Rack = "" },
		`rack="A" differs`: func(topology *Topology) { topology.Nodes[1].Rack = "A" },
		"gateways=0":       func(topology *Topology) { topology.Gateways = nil },
		"tail count 300":   func(topology *Topology) { topology.EvidenceTailCount = 300 },
	} {
		topology, directory := newTopology(), filepath.Join(t.TempDir(), "cluster")
		corrupt(&topology)
		require.ErrorContains(t, Layout(directory).Create(topology), expected)
		require.NoDirExists(t, directory)
	}
	require.ErrorContains(t, createCluster(t).Create(newTopology()), `already has "operator"`)
}

func TestAddedNodeHasAnEmptyStore(t *testing.T) {
	layout := createCluster(t)
	addNode := func(directory *Directory) error {
		return directory.AddMembers([]Member{{Name: "n4", Rack: "a", Address: "10.0.0.4:7400"}}, nil)
	}
	require.NoError(t, layout.Update(addNode))
	require.ErrorContains(t, layout.Update(addNode), "name=n4 belongs to another")
	node, err := config.LoadNode(GetConfigFile(layout.GetNodeDirectory("n4")))
	require.NoError(t, err)
	require.NotContains(t, node.Seeds, node.Address)
	entries, err := os.ReadDir(node.DataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestRenewedCertificateIsUsedWithoutRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := createCluster(t)
		node, err := config.LoadNode(GetConfigFile(layout.GetNodeDirectory("n1")))
		require.NoError(t, err)
		settings, err := node.LoadClusterTLS()
		require.NoError(t, err)
		oldLeaf := getLeaf(t, settings)

		time.Sleep(certificateValidity + day)
		require.Error(t, verifyLeaf(oldLeaf, settings.RootCAs, "10.0.0.1", x509.ExtKeyUsageServerAuth))
		require.NoError(t, layout.Update(func(directory *Directory) error {
			_, err := directory.RenewCertificates([]string{"n9"})
			require.ErrorContains(t, err, `name="n9"`)
			directories, err := directory.RenewCertificates([]string{"n1"})
			require.Equal(t, []string{layout.GetNodeDirectory("n1")}, directories)
			return err
		}))
		require.NoError(t, verifyLeaf(getLeaf(t, settings), settings.RootCAs, "10.0.0.1", x509.ExtKeyUsageServerAuth))
	})
}

func TestClientCertificateIsNotTrustedByNodes(t *testing.T) {
	layout := createCluster(t)
	require.NoError(t, layout.Update(func(directory *Directory) error {
		return directory.CreateCredential("app", "app", []config.Role{config.RolePost}, true)
	}))
	cluster, err := config.LoadCluster(layout.GetClusterFile("app"))
	require.NoError(t, err)
	require.Empty(t, cluster.Token)
	pair, err := loadKeyPair(cluster.CertificateFile)
	require.NoError(t, err)
	for caFile, isTrusted := range map[string]bool{apiCAFile: true, clusterCAFile: false} {
		authorities, err := config.LoadCertificatePool(filepath.Join(layout.GetGatewayDirectory("g1"), caFile))
		require.NoError(t, err)
		require.Equal(t, isTrusted, verifyLeaf(pair.certificate, authorities, "", x509.ExtKeyUsageClientAuth) == nil, caFile)
	}
}

func TestNodeRefusesAnotherNodesCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := createCluster(t)
		node, err := config.LoadNode(GetConfigFile(layout.GetNodeDirectory("n1")))
		require.NoError(t, err)
		other, err := config.LoadNode(GetConfigFile(layout.GetNodeDirectory("n2")))
		require.NoError(t, err)
		running, err := node.LoadClusterTLS()
		require.NoError(t, err)
		require.NoError(t, os.Rename(other.ClusterTLS.CertificateFile, node.ClusterTLS.CertificateFile))

		time.Sleep(time.Second)
		require.Equal(t, node.Address, getLeaf(t, running).Subject.CommonName)
		_, err = node.LoadClusterTLS()
		require.ErrorContains(t, err, `CN="n2.example:7400", expected address="10.0.0.1:7400"`)
	})
}
