package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/server/config"
)

func TestRestoredCredentialKeepsItsPrefixes(t *testing.T) {
	original, restored := createCluster(t), Layout(t.TempDir())
	expected := config.Grant{Name: "cards", Identity: "cards", Roles: []config.Role{config.RolePost}, Scope: config.Scope{DebitPrefixes: []string{"cards:"}}}
	require.NoError(t, original.Update(func(directory *Directory) error { return directory.IssueCredential(expected) }))
	identities, err := config.ReadIdentities(original.getOperatorFile(credentialsFile))
	require.NoError(t, err)
	require.NoError(t, restored.CreateWithContent(newTopology(), Content{
		RootKey: evidence.DeriveKey("root"), Identities: identities, WriteStore: func(string, multiraft.Manifest) error { return nil },
	}))
	grant, err := restored.ReadGrant(expected.Name)
	require.NoError(t, err)
	require.Equal(t, expected, grant)
}

func TestRestoreDoesNotIssueARevokedAdminCredential(t *testing.T) {
	original, restored := createCluster(t), Layout(t.TempDir())
	require.NoError(t, original.Update(func(directory *Directory) error { return directory.RevokeCredential(AdminCredential) }))
	identities, err := config.ReadIdentities(original.getOperatorFile(credentialsFile))
	require.NoError(t, err)
	require.NoError(t, restored.CreateWithContent(newTopology(), Content{
		RootKey: evidence.DeriveKey("root"), Identities: identities, WriteStore: func(string, multiraft.Manifest) error { return nil },
	}))
	file, err := restored.ReadCredentials()
	require.NoError(t, err)
	require.Empty(t, file.Credentials)
	require.Equal(t, []string{AdminCredential}, file.RetiredIdentities)
}
