package provision_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

func TestCallersOfALedgerWithoutStoredIdentitiesAreRetired(t *testing.T) {
	layout := provision.Layout(t.TempDir())
	require.NoError(t, layout.CreateWithContent(provision.Topology{
		Nodes:    []provision.Member{{Name: "n1", Rack: "a", Address: "127.0.0.1:7400"}},
		Gateways: []provision.Member{{Name: "g1", Address: "127.0.0.1:7401"}},
	}, provision.Content{
		RootKey: evidence.GenerateKey(), Callers: []string{"shop", "admin", "cards"},
		WriteStore: func(string, multiraft.Manifest) error { return nil },
	}))
	file, err := layout.ReadCredentials()
	require.NoError(t, err)
	require.Equal(t, []string{"cards", "shop"}, file.RetiredIdentities)
	require.Len(t, file.Credentials, 1)
}
