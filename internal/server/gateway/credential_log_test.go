package gateway

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/server/config"
)

func TestCredentialLogOmitsNoChange(t *testing.T) {
	settings, directory := &config.Gateway{}, t.TempDir()
	settings.StateFile, settings.ClusterTLS.CAFile, settings.APITLS.CAFile = filepath.Join(directory, "state"), filepath.Join(directory, "ca"), filepath.Join(directory, "ca")
	require.NoError(t, os.WriteFile(settings.APITLS.CAFile, nil, 0o600))
	// runProcess returns the parameters of its records, each of which then fails with recordErr.
	runProcess := func(recordErr error, versions ...[]*config.Credential) (parameters []string) {
		changes, err := newCredentialLog(settings)
		require.NoError(t, err)
		for _, credentials := range versions {
			changes.addVersion(credentials)
		}
		require.Equal(t, recordErr, changes.recordQueuedVersions(func(action adminlog.PendingAction) error {
			parameters = append(parameters, action.Parameters)
			return recordErr
		}))
		return parameters
	}
	original := []*config.Credential{{Name: "admin"}}
	extended := []*config.Credential{original[0], {Name: "cards", Roles: []config.Role{config.RolePost}, TokenSHA256: "token-digest"}}
	const removal = `{"changes":[{"name":"cards","is_removed":true}]}`
	require.Empty(t, runProcess(nil, original, original))
	parameters := runProcess(nil, original, extended, original)
	require.Len(t, parameters, 2)
	require.Contains(t, parameters[0], `"name":"cards","roles":["post"]`)
	require.NotContains(t, parameters[0], "token-digest")
	require.JSONEq(t, removal, parameters[1])
	require.Len(t, runProcess(errors.New("unknown outcome"), extended), 1)
	require.Equal(t, []string{removal}, runProcess(nil, original))
	require.Empty(t, runProcess(nil, original))

	// A manually edited file can repeat a name, and the order of a loaded list is arbitrary.
	duplicate := &config.Credential{Name: "admin", Identity: "payer"}
	parameters = runProcess(nil, []*config.Credential{duplicate, original[0]}, []*config.Credential{original[0], duplicate}, original)
	require.Len(t, parameters, 2)
	require.Contains(t, parameters[0], `"name":"admin","identity":"payer"`)
	require.Contains(t, parameters[0], `"name":"admin","prefix_counts"`)
	require.Contains(t, parameters[1], `"name":"admin","prefix_counts"`)
	require.NotContains(t, parameters[1], "payer")
}
