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
	directory := actionDirectory{path: filepath.Join(t.TempDir(), "actions")}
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
	directory := actionDirectory{path: t.TempDir()}
	action := adminlog.PendingAction{Identity: "operator", AdminAction: evidence.AdminAction{RequestTime: 7, Method: "Drain", Parameters: `{"names":["node-3"]}`}}
	require.NoError(t, directory.SaveAction(action))
	content, err := os.ReadFile(directory.getPath(7))
	require.NoError(t, err)
	for bitIndex := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.WriteFile(directory.getPath(7), damaged, 0o600))
		if actions, err := directory.loadActions(); err == nil {
			actions[0].Number = 0 // The recorder ignores it.
			require.Equal(t, []adminlog.PendingAction{action}, actions, "%s", damaged)
		}
	}
}

func TestActionThatTheKeyDoesNotAuthenticateIsMarked(t *testing.T) {
	directory := actionDirectory{t.TempDir(), []byte("key")}
	action := adminlog.PendingAction{Identity: "operator", AdminAction: evidence.AdminAction{RequestTime: 7, Credential: "operator-1", Method: "Drain"}}
	requireCredential := func(expected string) {
		t.Helper()
		actions, err := directory.loadActions()
		require.NoError(t, err)
		require.Len(t, actions, 1)
		require.Equal(t, expected, actions[0].Credential)
	}
	require.NoError(t, directory.SaveAction(action))
	requireCredential("operator-1")
	require.NoError(t, actionDirectory{directory.path, []byte("guess")}.SaveAction(action))
	requireCredential("operator-1 (unverified)")
	require.NoError(t, os.Remove(directory.getDigestPath(7)))
	requireCredential("operator-1 (unverified)")
}

func TestPreviousReleaseCanReadAndRewriteASavedAction(t *testing.T) {
	directory := actionDirectory{t.TempDir(), []byte("key")}
	require.NoError(t, directory.SaveAction(adminlog.PendingAction{Identity: "operator", AdminAction: evidence.AdminAction{RequestTime: 7, Method: "Drain"}}))
	paths, err := filepath.Glob(filepath.Join(directory.path, "*.json"))
	require.NoError(t, err)
	require.Equal(t, []string{directory.getPath(7)}, paths)
	var previous struct {
		Version  int    `json:"version"`
		Identity string `json:"identity"`
		evidence.AdminAction
	}
	require.NoError(t, config.ReadJSON(paths[0], &previous))
	previous.Number = 3
	require.NoError(t, config.WriteJSON(paths[0], previous, config.SecretMode))
	actions, err := directory.loadActions()
	require.NoError(t, err)
	require.Equal(t, []adminlog.PendingAction{{Identity: "operator", AdminAction: previous.AdminAction}}, actions)
	require.NoError(t, directory.RemoveAction(7))
	entries, err := os.ReadDir(directory.path)
	require.NoError(t, err)
	require.Empty(t, entries)
}
