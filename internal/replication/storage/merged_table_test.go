package storage

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// By default, Pebble moves the values of keys that share a filter prefix to blocks of their own, and leaves
// handles in the rows. ingestMerged would copy such a handle as the value, and no check would read those blocks.
func TestRowsOfOneAccountKeepTheirValuesInPlace(t *testing.T) {
	engine, err := Open(Options{FS: vfs.NewMem(), Directory: "/rows", IsDeterministic: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	expected := map[string]string{}
	for version := range 2 { // The second overlaps the first, so that a compaction rewrites them.
		writer := engine.newTableWriter()
		for index := range byte(10) {
			key, value := append(keyspace.AppendAccountKey(nil, "merchant"), index), fmt.Sprintf("version=%d index=%d", version, index)
			require.NoError(t, writer.addRow(appendRunKey(nil, 1, key), []byte(value)))
			expected[string(appendRunKey(nil, 1, key))] = value
		}
		require.NoError(t, writer.finishFile())
		require.NoError(t, engine.ingestMerged(writer.paths))
	}
	require.NoError(t, engine.database.Compact(context.Background(), []byte{0}, []byte{0xff}, false))

	for key, expectedValue := range expected {
		value, closer, err := engine.database.Get([]byte(key))
		require.NoError(t, err)
		require.Equal(t, expectedValue, string(value))
		require.NoError(t, closer.Close())
	}
	levels, err := engine.database.SSTables(pebble.WithProperties())
	require.NoError(t, err)
	for _, table := range slices.Concat(levels...) {
		require.Zero(t, table.Properties.NumValuesInValueBlocks)
	}
}
