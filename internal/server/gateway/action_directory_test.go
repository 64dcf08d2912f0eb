package gateway

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/server/config"
)

func TestActionDirectoryKeepsOrderAndRefusesDamage(t *testing.T) {
	directory := actionDirectory(filepath.Join(t.TempDir(), "actions"))
	newAction := func(requestTime, number uint64) adminlog.PendingAction {
		return adminlog.PendingAction{Identity: "operator", AdminAction: evidence.AdminAction{RequestTime: requestTime, Number: number, Method: "Drain", Parameters: `{"a":"<ä>"}`}}
	}
	actions, err := directory.loadActions()
	require.NoError(t, err)
	require.Empty(t, actions)
	for _, action := range []adminlog.PendingAction{newAction(10, 0), newAction(9, 0), newAction(8, 0), newAction(9, 4)} {
		require.NoError(t, directory.SaveAction(action))
	}
	require.NoError(t, directory.RemoveAction(8))
	require.NoError(t, os.WriteFile(directory.getPath(11)+"123", []byte("{"), 0o600))
	actions, err = directory.loadActions()
	require.NoError(t, err)
	require.Equal(t, []adminlog.PendingAction{newAction(9, 4), newAction(10, 0)}, actions)
	for _, content := range []string{"", "{}"} {
		require.NoError(t, os.WriteFile(directory.getPath(11), []byte(content), 0o600))
		_, err = directory.loadActions()
		require.ErrorContains(t, err, directory.getPath(11))
	}
}

func TestNoFlippedBitChangesASavedAction(t *testing.T) {
	directory := actionDirectory(t.TempDir())
	action := adminlog.PendingAction{Identity: "operator", AdminAction: evidence.AdminAction{RequestTime: 7, Method: "Drain", Parameters: `{"names":["node-3"]}`}}
	require.NoError(t, directory.SaveAction(action))
	content, err := os.ReadFile(directory.getPath(7))
	require.NoError(t, err)
	for bitIndex := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.WriteFile(directory.getPath(7), damaged, 0o600))
		if actions, err := directory.loadActions(); err == nil {
			require.Equal(t, []adminlog.PendingAction{action}, actions, "%s", damaged)
		}
	}

	require.NoError(t, config.WriteJSON(directory.getPath(7), action, config.SecretMode))
	actions, err := directory.loadActions()
	require.NoError(t, err, "a file of the previous release has no digest")
	require.Equal(t, []adminlog.PendingAction{action}, actions)
}
