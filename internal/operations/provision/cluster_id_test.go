package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/server/config"
)

func TestClusterIDSurvivesCARotation(t *testing.T) {
	loadID := func(layout Layout) config.ClusterID {
		node, err := config.LoadNode(GetConfigFile(layout.GetNodeDirectory("n1")))
		require.NoError(t, err)
		id, err := node.LoadClusterID()
		require.NoError(t, err)
		return id
	}
	layout := createCluster(t)
	expected := loadID(layout)
	require.NotEqual(t, expected, loadID(createCluster(t)))
	for _, runStep := range []func(*Directory, Authority) ([]string, error){
		(*Directory).TrustNextAuthority, (*Directory).ReissueCertificates, (*Directory).DropPreviousAuthority,
	} {
		require.NoError(t, layout.Update(func(directory *Directory) error {
			_, err := runStep(directory, ClusterAuthority)
			return err
		}))
		require.Equal(t, expected, loadID(layout))
	}
}
