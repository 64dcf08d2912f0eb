package provision

import (
	"os"
	"path/filepath"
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
