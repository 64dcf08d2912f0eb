package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/server/config"
)

func addGateway(t *testing.T, layout Layout, member Member) {
	t.Helper()
	require.NoError(t, layout.Update(func(directory *Directory) error { return directory.AddMembers(nil, []Member{member}) }))
}

func TestAddedGatewayHasACheckpointKeyThatCannotHaveBeenRevoked(t *testing.T) {
	layout := createCluster(t)
	addGateway(t, layout, Member{Name: "g2", Address: "10.0.0.10:7401"})
	readSigner := func(name string) *evidence.Signer {
		signer, err := evidence.ReadSigner(filepath.Join(layout.GetGatewayDirectory(name), checkpointKeyFile), evidence.PurposeCheckpoints)
		require.NoError(t, err)
		return signer
	}
	require.NotEqual(t, readSigner("g1").GetKeyID(), readSigner("g2").GetKeyID())
	require.NoError(t, readSigner("g2").GetCertificate().CheckIssuer(readSigner("g1").GetCertificate().RootKey))
}

func TestNewCheckpointKeysRequireAttestations(t *testing.T) {
	layout := createCluster(t)
	change := MemberChange{Gateways: []Member{{Name: "g2", Address: "10.0.0.10:7401"}}}
	require.NoError(t, layout.Update(func(directory *Directory) error { return directory.ChangeMembers(change) }))
	for _, name := range []string{"g1", "g2"} {
		certificate, err := evidence.ReadCertificate(filepath.Join(layout.GetGatewayDirectory(name), checkpointKeyFile))
		require.NoError(t, err)
		require.Equal(t, evidence.AttestingKeyName, certificate.Name, name)
	}
}

func TestAddedGatewayEntersTheClusterFiles(t *testing.T) {
	layout := createCluster(t)
	var expected, actual config.Cluster
	require.NoError(t, config.ReadJSON(layout.GetClusterFile(AdminCredential), &expected))
	expected.Gateways = append(expected.Gateways, config.ClusterGateway{Name: "g2", URL: "https://10.0.0.10:7401"})
	addGateway(t, layout, Member{Name: "g2", Address: "10.0.0.10:7401"})
	require.NoError(t, config.ReadJSON(layout.GetClusterFile(AdminCredential), &actual))
	require.Equal(t, expected, actual)

	require.NoError(t, os.RemoveAll(filepath.Dir(layout.GetClusterFile(AdminCredential))))
	addGateway(t, layout, Member{Name: "g3", Address: "10.0.0.11:7401"})
}

func TestEachSuccessorOfANodeHasAHigherServerGeneration(t *testing.T) {
	layout := createCluster(t)
	topology, err := layout.ReadTopology()
	require.NoError(t, err)
	member, previousGeneration := topology.Nodes[0], uint64(0)
	replacement := MemberChange{RemovedNames: []string{member.Name}, Nodes: []Member{member}}
	for _, changes := range [][]MemberChange{{replacement}, {replacement}, {{RemovedNames: replacement.RemovedNames}, {Nodes: replacement.Nodes}}} {
		for _, change := range changes {
			require.NoError(t, layout.Update(func(directory *Directory) error { return directory.ChangeMembers(change) }))
		}
		settings, err := config.LoadNode(GetConfigFile(layout.GetNodeDirectory(member.Name)))
		require.NoError(t, err)
		require.Greater(t, settings.ServerGeneration, previousGeneration)
		previousGeneration = settings.ServerGeneration
	}
}

// A restore may be given the topology of the lost cluster, whose system ranges were on other nodes.
func TestSeedsOfANewClusterIncludeItsSystemHosts(t *testing.T) {
	topology := Topology{Gateways: []Member{{Name: "g1", Address: "g:7401"}}, Seeds: []string{"n0:7400"}}
	for index := range 30 {
		topology.Nodes = append(topology.Nodes, Member{Name: fmt.Sprint("n", index), Rack: fmt.Sprint("r", index%3), Address: fmt.Sprintf("n%d:7400", index)})
	}
	manifests, err := PlanManifests(&topology, nil, 1)
	require.NoError(t, err)
	for index, manifest := range manifests {
		require.Equal(t, index == 0 || HoldsSystemRange(manifest), slices.Contains(topology.Seeds, topology.Nodes[index].Address), "index=%d", index)
	}
}
