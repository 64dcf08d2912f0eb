package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// FuzzSnapshotChunk requires that a chunk either commits inside its span or fails as a whole.
func FuzzSnapshotChunk(f *testing.F) {
	f.Add([]byte{snapshotVersion, byte(ColumnData), 1, 'c', 1, 'v', byte(ColumnLock), 1, 'b', 0})
	f.Fuzz(func(t *testing.T, chunk []byte) {
		engine := openEngine(t, vfs.NewMem(), true)
		ingestion := engine.NewIngestion([]byte("b"), []byte("d"))
		isAccepted := ingestion.AddChunk(chunk) == nil
		require.Equal(t, isAccepted, ingestion.Commit(nil) == nil)
		for pebbleKey := range readAllRows(t, engine) {
			require.True(t, isAccepted && pebbleKey[1:] >= "b" && pebbleKey[1:] < "d", "key=%q", pebbleKey)
		}
		require.NoError(t, engine.Close())
	})
}
