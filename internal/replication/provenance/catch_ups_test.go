package provenance_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
)

func TestCatchUpsAreAppendedRecreatedAndDiscarded(t *testing.T) {
	const storeID, sectorSize = 7, 512
	files := vfs.NewMem()
	options := provenancetest.NewOptions("node", files)
	options.CreateVolatileFile = func() error { return nil }
	catchUps := []provenance.CatchUp{{RangeID: 1, ReplicaID: 2, AppliedIndex: 3}, {RangeID: 4, ReplicaID: 5, AppliedIndex: 6}}
	anchor := provenance.NewVolatileAnchor(options)
	require.NoError(t, anchor.WriteCounter(storeID, 1, false, catchUps[0]))
	require.NoError(t, anchor.WriteCounter(storeID, 2, false, catchUps[1]))
	require.NoError(t, anchor.WriteCounter(storeID, 3, false))
	require.Equal(t, catchUps, anchor.ReadCatchUps(storeID))
	require.Empty(t, anchor.ReadCatchUps(storeID+1))

	content, err := provenance.ReadFile(files, options.VolatileFile)
	require.NoError(t, err)
	require.Len(t, content, sectorSize, "an earlier release accepts no other size")

	catchUpFile := options.VolatileFile + provenance.CatchUpSuffix
	require.NoError(t, files.Remove(options.VolatileFile))
	require.NoError(t, files.Remove(catchUpFile))
	isRecreated, err := anchor.RecreateDeletedFile()
	require.NoError(t, err)
	require.True(t, isRecreated)
	require.Equal(t, catchUps, anchor.ReadCatchUps(storeID))

	file, err := files.OpenReadWrite(catchUpFile, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{1}, 0)
	require.NoError(t, err)
	require.Empty(t, anchor.ReadCatchUps(storeID), "a damaged catch-up is accepted")
	_, err = file.WriteAt([]byte{0}, 0)
	require.NoError(t, err)
	require.Equal(t, catchUps, anchor.ReadCatchUps(storeID))

	require.NoError(t, provenance.NewVolatileAnchor(options).WriteCounter(storeID, 4, false))
	require.Empty(t, anchor.ReadCatchUps(storeID), "the next process has kept the catch-ups")
}
