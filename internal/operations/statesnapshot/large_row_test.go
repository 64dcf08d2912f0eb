package statesnapshot

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
)

func TestRowOfALeafTableCanExceedTheSizeOfAFile(t *testing.T) {
	t.Parallel()
	const leafBytes, largeID = 60_000, 20
	store := &memoryStore{files: map[string][]byte{}}
	snapshot := (&Backup{Store: store, TemporaryDirectory: t.TempDir()}).NewEmptySnapshot()
	expected, tableHash := map[uint64][]verifier.IndexedLeaf{}, ""
	for round, leafCounts := range []map[uint64]int{{10: 1, largeID: tiles.MaxFileSize/leafBytes + 1, 30: 1}, {largeID: 200}, {40: 1}} {
		snapshot.stateRoot.CutoffTimestamp++
		changes, err := snapshot.backup.createLeafChanges()
		require.NoError(t, err)
		for subjectID, leafCount := range leafCounts {
			for range leafCount {
				index := len(expected[subjectID])
				leaf := verifier.IndexedLeaf{Index: uint64(index), Data: bytes.Repeat([]byte{byte(index)}, leafBytes)}
				expected[subjectID] = append(expected[subjectID], leaf)
				require.NoError(t, changes.appendLeaf(subjectID, leaf))
			}
		}
		tableHash, err = snapshot.writeLeafTable(t.Context(), tableHash, changes)
		require.NoError(t, err)
		require.NoError(t, changes.file.Close())
		actual := map[uint64][]verifier.IndexedLeaf{}
		require.NoError(t, snapshot.backup.visitLeafTable(t.Context(), tableHash, func(subjectID uint64, leaves []verifier.IndexedLeaf) error {
			actual[subjectID] = leaves
			return nil
		}))
		require.True(t, reflect.DeepEqual(expected, actual), "round=%d", round)
		if round == 0 {
			hashes, err := snapshot.backup.listTableFiles(tableHash)
			require.NoError(t, err)
			require.Len(t, store.files, len(hashes), "the scan and the removal of a snapshot need all its files")
		}
	}
}
