package storage

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// newCountedKey returns a key of one of two tails or journals. A bucket has four indexes.
func newCountedKey(table keyspace.Table, index int) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(table), byte(index / 16)}, uint64(index%16)*bucket{byte(table)}.getPositionCount()/4)
}

func readCountedChunks(rows *Range) (chunks [][]byte, _ error) {
	snapshot := CountedSnapshot{Snapshot: rows.NewSnapshot()}
	defer snapshot.Close()
	for {
		chunk, isLast, err := snapshot.AppendChunk(nil, 20)
		if chunks = append(chunks, chunk); isLast || err != nil {
			return chunks, err
		}
	}
}

// loseRow deletes a stored row behind the back of the engine.
func loseRow(t require.TestingT, engine *Engine, key []byte) {
	writer := engine.newTableWriter()
	require.NoError(t, writer.addRow(appendPebbleKey(nil, ColumnData, key), nil))
	require.NoError(t, writer.finishFile())
	require.NoError(t, engine.ingestFiles(writer.paths))
	engine.invalidateViews()
}

func TestEvidenceCountsFindEachLostRowAndNoOther(t *testing.T) { checkCounts(t, evidenceKeys) }

func TestJournalCountsFindEachLostItemAndNoOther(t *testing.T) { checkCounts(t, journalKeys) }

func checkCounts(t *testing.T, keys keyInterval) {
	rapid.Check(t, func(random *rapid.T) {
		files := vfs.NewMem()
		engine := openEngine(t, files, true)
		defer func() { require.NoError(random, engine.Close()) }()
		ranges := []*Range{engine.OpenRange(keys.start, keys.end)}
		drawKey := func() (key []byte, index int) {
			key = newCountedKey(keyspace.GetTable(keys.start), rapid.IntRange(0, 31).Draw(random, "key_index"))
			return key, slices.IndexFunc(ranges, func(rows *Range) bool { return keyInterval{rows.startKey, rows.endKey}.containsKey(key) })
		}
		reopenRange := func(index int) { ranges[index] = engine.OpenRange(ranges[index].startKey, ranges[index].endKey) }
		for range rapid.IntRange(1, 60).Draw(random, "step_count") {
			key, index := drawKey()
			switch rows, action := ranges[index], rapid.IntRange(0, 15).Draw(random, "action"); action {
			case 0:
				rows.Delete(ColumnData, key)
			case 1:
				rows.ClearColumn(ColumnData)
			case 2:
				if !slices.Equal(key, rows.startKey) {
					ranges = slices.Insert(ranges, index+1, rows.Split(key))
				}
			case 3, 4:
				flushRanges(t, engine, nil, ranges...)
			case 5:
				chunks, err := readCountedChunks(rows)
				require.NoError(random, err)
				ingestion := engine.NewIngestion(rows.startKey, rows.endKey)
				for _, chunk := range chunks {
					require.NoError(random, ingestion.AddChunk(chunk))
				}
				require.NoError(random, ingestion.Commit(nil))
				reopenRange(index)
			case 6: // The range gets a snapshot while the next one is removed.
				chunks, err := readCountedChunks(rows)
				require.NoError(random, err)
				spans := []Span{{rows.startKey, rows.endKey, chunks}}
				if reopenRange(index); index+1 < len(ranges) {
					spans = append(spans, Span{StartKey: ranges[index+1].startKey, EndKey: ranges[index+1].endKey})
					reopenRange(index + 1)
				}
				require.NoError(random, engine.ReplaceSpans(spans, nil))
			default:
				rows.Set(ColumnData, key, fmt.Append(nil, action))
			}
		}
		key, index := drawKey()
		ranges[index].Set(ColumnData, key, []byte("lost"))
		flushRanges(t, engine, nil, ranges...)
		require.NoError(random, engine.Close())
		engine = openEngine(t, files, true)
		for index := range ranges {
			reopenRange(index)
			_, err := readCountedChunks(ranges[index])
			require.NoError(random, err)
		}
		loseRow(random, engine, key)
		_, err := readCountedChunks(ranges[index])
		require.ErrorIs(random, err, ErrRowMissing)
	})
}
