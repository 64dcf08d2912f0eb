package provenance_test

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/provenance"
)

func TestUnreadableAncestorIsNotSynced(t *testing.T) {
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpenDir && operation.Path == "/home" {
			return os.ErrPermission
		}
		return nil
	}))
	require.NoError(t, provenance.WriteOwner(files, "/home/data", provenance.Owner{}))
}
