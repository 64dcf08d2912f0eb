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

// repeatAdminName gives the credentials of layout the names admin, admin-2 and admin, as a manual edit can.
func repeatAdminName(t *testing.T, layout Layout) {
	require.NoError(t, layout.Update(func(directory *Directory) error {
		require.NoError(t, directory.CreateCredential("admin-2", "cards", []config.Role{config.RolePost}, false))
		require.NoError(t, directory.CreateCredential("reports", "reports", []config.Role{config.RoleRead}, false))
		file, err := directory.ReadCredentials()
		require.NoError(t, err)
		file.Credentials[2].Name = AdminCredential
		return directory.writeCredentials(file, file.Credentials)
	}))
}

func TestRepeatedNameIsRevokedAsAWholeAndOtherwiseRefused(t *testing.T) {
	layout := createCluster(t)
	repeatAdminName(t, layout)
	_, err := layout.ReadGrant(AdminCredential)
	require.ErrorContains(t, err, "several credentials")
	require.NoError(t, layout.Update(func(directory *Directory) error {
		require.ErrorContains(t, directory.GrantRoles(AdminCredential, []config.Role{config.RolePost}), "several credentials")
		require.ErrorContains(t, directory.CreateCredential(AdminCredential, "cards", []config.Role{config.RolePost}, false), "exists")
		return directory.RevokeCredential(AdminCredential)
	}))
	credentials, err := layout.ListCredentials()
	require.NoError(t, err)
	require.Len(t, credentials, 1)
	require.Equal(t, "admin-2", credentials[0].Name)
}

func TestRestoreIssuesEachGrantOfARepeatedName(t *testing.T) {
	original, restored := createCluster(t), Layout(t.TempDir())
	repeatAdminName(t, original)
	identities, err := config.ReadIdentities(original.getOperatorFile(credentialsFile))
	require.NoError(t, err)
	require.NoError(t, restored.CreateWithContent(newTopology(), Content{
		RootKey: evidence.DeriveKey("root"), Identities: identities, WriteStore: func(string, multiraft.Manifest) error { return nil },
	}))
	for name, expectedIdentity := range map[string]string{"admin-1": "admin", "admin-2": "cards", "admin-3": "reports"} {
		grant, err := restored.ReadGrant(name)
		require.NoError(t, err)
		require.Equal(t, expectedIdentity, grant.Identity)
	}
	require.NoFileExists(t, restored.GetClusterFile(AdminCredential))
}
