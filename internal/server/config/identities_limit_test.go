package config_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/server/config"
)

func TestIdentitiesOfABackupStayWithinTheirLimit(t *testing.T) {
	file := &config.CredentialsFile{Version: config.FormatVersion}
	addCredential := func(name string, prefixCount int) (roomErr error) {
		credential := config.Credential{Name: name, Identity: name, Roles: []config.Role{config.RoleRead}, TokenSHA256: config.GetDigest([]byte(name))}
		for index := range prefixCount {
			credential.ReadPrefixes = append(credential.ReadPrefixes, fmt.Sprintf("%064d", index))
		}
		roomErr = file.CheckRoomForGrant(credential.GetGrant())
		file.Credentials = append(file.Credentials, credential)
		return roomErr
	}
	readIdentities := func() (config.Identities, error) {
		path := filepath.Join(t.TempDir(), "credentials.json")
		require.NoError(t, config.WriteJSON(path, file, config.SecretMode))
		encoded, sizeErr := config.ReadIdentities(path)
		require.LessOrEqual(t, len(encoded), config.MaxIdentitiesBytes)
		identities, err := config.DecodeIdentities(encoded)
		require.NoError(t, err)
		return identities, sizeErr
	}
	require.NoError(t, addCredential("unlimited", 0))
	require.NoError(t, addCredential("small", 1))
	for index := range 220 {
		require.NoError(t, addCredential(fmt.Sprint("merchant-", index), 256))
	}
	identities, err := readIdentities()
	require.NoError(t, err)
	require.Len(t, identities.LimitedGrants, 221)

	// An earlier release has accepted these.
	for index := range 40 {
		err = addCredential(fmt.Sprint("later-", index), 256)
	}
	require.ErrorContains(t, err, "a backup stores at most")
	identities, err = readIdentities()
	require.ErrorContains(t, err, "a restore will not issue")
	require.Equal(t, []string{"unlimited", "small"}, []string{identities.Grants[0].Name, identities.LimitedGrants[0].Name})
	require.Greater(t, len(identities.LimitedGrants), 221)
	require.Equal(t, len(file.Credentials), len(identities.Grants)+len(identities.LimitedGrants)+len(identities.Retired))
}
