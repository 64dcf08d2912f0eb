package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOperatorDirectoryAloneRevokesAndRenews(t *testing.T) {
	original := createCluster(t)
	for name, change := range map[string]func(*Directory) error{
		"revoke": func(directory *Directory) error { return directory.RevokeCredential(AdminCredential) },
		"renew": func(directory *Directory) error {
			_, err := directory.RenewCertificates(nil)
			return err
		},
		"rotate": func(directory *Directory) error {
			_, err := directory.TrustNextAuthority(ClusterAuthority)
			return err
		},
	} {
		restored := Layout(t.TempDir())
		require.NoError(t, os.CopyFS(restored.getOperatorFile(""), os.DirFS(original.getOperatorFile(""))))
		require.NoError(t, restored.Update(change), name)
		paths, err := filepath.Glob(restored.GetGatewayDirectory("*") + "/*")
		require.NoError(t, err)
		require.NotEmpty(t, paths, name)
	}
}
