package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/adminlog"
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
