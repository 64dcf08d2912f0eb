package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRowCheckerFindsEachMissingPermanentRowAtAnyChunkSize(t *testing.T) {
	const rowCount, temporaryKey, endKey = 6, 2, 5
	engine := openEngine(t, vfs.NewMem(), true)
	newRange := func(omittedColumn Column, omittedKey byte) *Range {
		rows := engine.OpenRange([]byte{0}, []byte{rowCount})
		for _, column := range dataColumns {
			for key := range byte(rowCount) {
				if column != omittedColumn || key != omittedKey {
					rows.Set(column, []byte{key}, []byte("value"))
				}
			}
		}
		return rows
	}
	older := newRange(0, 0)
	for _, column := range dataColumns {
		for key := range byte(rowCount) {
			for _, chunkBytes := range []int{1, 25, 1000} {
				newer := newRange(column, key)
				newer.Split([]byte{endKey})
				sent, checker := newer.NewSnapshot(), older.NewRowChecker([]byte{0}, []byte{endKey}, func(_ Column, key []byte) bool { return key[0] != temporaryKey })
				var checkErr error
				for isLast := false; !isLast; {
					chunk, isLastChunk, err := sent.AppendChunk(nil, chunkBytes)
					require.NoError(t, err)
					isLast, checkErr = isLastChunk, errors.Join(checkErr, checker.CheckChunk(chunk, isLastChunk))
				}
				if key == temporaryKey || key == endKey {
					require.NoError(t, checkErr)
				} else {
					require.ErrorIs(t, checkErr, ErrRowMissing, "column=%d key=%d chunk_bytes=%d", column, key, chunkBytes)
				}
				sent.Close()
				checker.Close()
			}
		}
	}
	require.NoError(t, engine.Close())
}
