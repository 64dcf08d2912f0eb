package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/rowpage"
)

// loseNewestVersion deletes the stored version of key that a read returns, behind the back of the engine, which must then be opened again.
func loseNewestVersion(t require.TestingT, engine *Engine, column Column, key []byte) {
	stored, writer := engine.newView(), engine.newTableWriter()
	defer stored.closeView()
	pebbleKey, remaining := appendPebbleKey(nil, column, key), []byte(nil)
	runs, _ := stored.runs.findRuns(column, key)
	for _, r := range runs {
		if stored.iterator.SetBounds(appendRunKey(nil, r.id, key), appendRunKey(nil, r.id+1, nil)); !stored.iterator.First() {
			continue
		}
		var rows rowpage.Reader
		var builder rowpage.Builder
		hasKey := false
		for rows.OpenPage(stored.iterator.Value()); rows.ReadRow(); {
			if bytes.Equal(rows.Key, key) {
				hasKey = true
			} else {
				builder.AddRow(rows.Key, rows.Value)
			}
		}
		if hasKey {
			if pebbleKey = bytes.Clone(stored.iterator.Key()); builder.GetSize() > 0 {
				remaining = builder.FinishPage(nil)
			}
			break
		}
	}
	require.NoError(t, writer.addRow(pebbleKey, remaining))
	require.NoError(t, writer.finishFile())
	require.NoError(t, engine.ingestFiles(writer.paths))
}

// sectionTest is an engine whose ranges cover one region.
type sectionTest struct {
	t      *testing.T
	files  vfs.FS
	engine *Engine
	ranges []*Range
}

func newSectionTest(t *testing.T, region keyInterval) *sectionTest {
	s := &sectionTest{t: t, files: vfs.NewMem()}
	s.engine = openEngine(t, s.files, true)
	s.ranges = []*Range{s.engine.OpenRange(region.start, region.end)}
	return s
}

func (s *sectionTest) findRange(key []byte) int {
	return slices.IndexFunc(s.ranges, func(rows *Range) bool { return keyInterval{rows.startKey, rows.endKey}.containsKey(key) })
}

func (s *sectionTest) reopenRange(index int) {
	s.ranges[index] = s.engine.OpenRange(s.ranges[index].startKey, s.ranges[index].endKey)
}

func (s *sectionTest) reopenEngine() {
	require.NoError(s.t, s.engine.Close())
	s.engine = openEngine(s.t, s.files, true)
	for index := range s.ranges {
		s.reopenRange(index)
	}
}

// installSnapshot replaces a range by chunks, with an Ingestion if isStaged.
func (s *sectionTest) installSnapshot(index int, chunks [][]byte, isStaged bool) {
	rows := s.ranges[index]
	if isStaged {
		ingestion := s.engine.NewIngestion(rows.startKey, rows.endKey)
		for _, chunk := range chunks {
			require.NoError(s.t, ingestion.AddChunk(chunk))
		}
		require.NoError(s.t, ingestion.Commit(nil))
	} else {
		require.NoError(s.t, s.engine.ReplaceSpans([]Span{{rows.startKey, rows.endKey, chunks}}, nil))
	}
	s.reopenRange(index)
}

func TestSectionsFindALostRowAlsoAfterMergesAndNoOther(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		region := rapid.SampledFrom(regions[:]).Draw(random, "region")
		s := newSectionTest(t, region)
		defer func() { require.NoError(random, s.engine.Close()) }()
		drawRow := func() (_ Column, key []byte, index int) {
			key = append(slices.Clone(region.start), byte(keyspace.TableAccount), rapid.ByteRange(0, 15).Draw(random, "key_index"))
			return rapid.SampledFrom(dataColumns[:]).Draw(random, "column"), key, s.findRange(key)
		}
		copyRange := func(index int) [][]byte {
			chunks, err := readCountedChunks(s.ranges[index])
			require.NoError(random, err)
			s.installSnapshot(index, chunks, rapid.Bool().Draw(random, "is_staged"))
			return chunks
		}
		for range rapid.IntRange(1, 80).Draw(random, "step_count") {
			column, key, index := drawRow()
			switch rows, action := s.ranges[index], rapid.IntRange(0, 15).Draw(random, "action"); action {
			case 0:
				rows.Delete(column, key)
			case 1:
				rows.ClearColumn(column)
			case 2:
				if !slices.Equal(key, rows.startKey) {
					s.ranges = slices.Insert(s.ranges, index+1, rows.Split(key))
				}
			case 3, 4, 5:
				flushRanges(t, s.engine, nil, s.ranges...)
			case 6:
				copyRange(index)
			case 7:
				s.installSnapshot(index, nil, false)
			default:
				rows.Set(column, key, fmt.Append(nil, action))
			}
		}
		column, key, index := drawRow()
		s.ranges[index].Set(column, key, []byte("lost"))
		if flushRanges(t, s.engine, nil, s.ranges...); rapid.Bool().Draw(random, "is_received") {
			copyRange(index)
		}
		s.reopenEngine()
		for _, rows := range s.ranges {
			_, err := readCountedChunks(rows)
			require.NoError(random, err)
		}
		intactChunks, _ := readCountedChunks(s.ranges[index])

		loseNewestVersion(random, s.engine, column, key)
		s.reopenEngine()
		for range rapid.IntRange(0, 12).Draw(random, "flush_count") {
			s.ranges[index].Set(column, getSuccessor(key), []byte("later"))
			flushRanges(t, s.engine, nil, s.ranges...)
		}
		_, err := readCountedChunks(s.ranges[index])
		require.ErrorIs(random, err, ErrRowMissing)

		s.installSnapshot(index, intactChunks, true)
		_, err = readCountedChunks(s.ranges[index])
		require.NoError(random, err)
	})
}

// newRequestRanges returns two request ranges that share one run of several sections.
func newRequestRanges(t *testing.T) *sectionTest {
	s := newSectionTest(t, regions[requestRegion])
	t.Cleanup(func() { require.NoError(t, s.engine.Close()) })
	s.ranges = append(s.ranges, s.ranges[0].Split([]byte{byte(keyspace.TableRequest), 0x80}))
	rows := rowModel{}
	setRandomRows(s.ranges[0].engine.OpenRange(regions[requestRegion].start, regions[requestRegion].end), rows, rand.NewChaCha8([32]byte{}), 3*flushedSectionRowCount)
	for key, value := range rows {
		s.ranges[s.findRange([]byte(key[1:]))].Set(ColumnData, []byte(key[1:]), []byte(value))
	}
	flushRanges(t, s.engine, nil, s.ranges...)
	return s
}

func TestExcisionBesideARangeIsNoLossOfItsRows(t *testing.T) {
	s := newRequestRanges(t)
	s.installSnapshot(1, nil, false)
	runID := listRuns(s.engine, keyspace.TableRequest)[0].id
	isDone, err := s.engine.ExciseDamage(Damage{{appendRunKey(nil, runID, []byte{byte(keyspace.TableRequest), 0x88}), appendRunKey(nil, runID, regions[requestRegion].end)}})
	require.NoError(t, err)
	require.True(t, isDone)
	s.reopenEngine()
	chunks, err := readCountedChunks(s.ranges[0])
	require.NoError(t, err)

	// The sections that the excision has not cut remain.
	reader := chunkReader{startKey: s.ranges[0].startKey, endKey: s.ranges[0].endKey}
	require.NoError(t, reader.readChunk(chunks[0], func(column Column, pebbleKey, _ []byte) error {
		loseNewestVersion(t, s.engine, column, pebbleKey[1:])
		return nil
	}))
	s.reopenEngine()
	_, err = readCountedChunks(s.ranges[0])
	require.ErrorIs(t, err, ErrRowMissing)
}

func TestRunThatHasLostAllItsTablesStaysListedUntilItsRangesAreReplaced(t *testing.T) {
	s := newRequestRanges(t)
	runID := listRuns(s.engine, keyspace.TableRequest)[0].id
	require.NoError(t, s.engine.database.Excise(t.Context(), pebble.KeyRange{Start: appendRunKey(nil, runID, nil), End: appendRunKey(nil, runID+1, nil)}))
	s.reopenEngine()
	s.installSnapshot(1, nil, false) // This collects garbage.
	_, err := readCountedChunks(s.ranges[0])
	require.ErrorIs(t, err, ErrRowMissing)

	s.installSnapshot(0, nil, false)
	require.Empty(t, listRuns(s.engine, keyspace.TableRequest))
	require.NoError(t, s.engine.scanMetadata(getSuccessor(runListKey), []byte{0xff, 0xff}, func(key, _ []byte) error { return fmt.Errorf("key=%x remains", key) }))
}
