package storage

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// rowModel maps Pebble keys, metadata included, to values.
type rowModel map[string]string

// listRows returns the keys and values of a span, alternating.
func (m rowModel) listRows(column Column, startKey, endKey []byte, isReverse bool) []string {
	var keys, rows []string
	for key := range m {
		if Column(key[0]) == column && key[1:] >= string(startKey) && key[1:] < string(endKey) {
			keys = append(keys, key)
		}
	}
	if slices.Sort(keys); isReverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		rows = append(rows, key[1:], m[key])
	}
	return rows
}

// replaceSpan makes the span equal to that of source.
func (m rowModel) replaceSpan(source rowModel, startKey, endKey []byte) {
	isInSpan := func(key, _ string) bool {
		return Column(key[0]) != columnMetadata && key[1:] >= string(startKey) && key[1:] < string(endKey)
	}
	maps.DeleteFunc(m, isInSpan)
	for key, value := range source {
		if isInSpan(key, value) {
			m[key] = value
		}
	}
}

func (m rowModel) applyMetadata(metadata []MetadataWrite) {
	for _, write := range metadata {
		key := string(appendPebbleKey(nil, columnMetadata, write.Key))
		if m[key] = string(write.Value); write.Value == nil {
			delete(m, key)
		}
	}
}

func openEngine(t testing.TB, fileSystem vfs.FS, isDeterministic bool) *Engine {
	engine, err := Open(Options{FS: fileSystem, Directory: "store/rows", CacheBytes: 1 << 20, IsDeterministic: isDeterministic})
	require.NoError(t, err)
	return engine
}

func readAllRows(t testing.TB, engine *Engine) rowModel {
	rows := rowModel{}
	for _, column := range rangeColumns {
		engine.OpenRange(nil, []byte{0xff}).Scan(column, nil, nil, func(key, value []byte) bool {
			rows[string(appendPebbleKey(nil, column, key))] = string(value)
			return true
		})
	}
	require.NoError(t, engine.ScanMetadata(func(key, value []byte) error {
		rows[string(appendPebbleKey(nil, columnMetadata, key))] = string(value)
		return nil
	}))
	return rows
}

func stageSnapshot(t testing.TB, snapshot *Snapshot, target *Engine, chunkBytes int) *Ingestion {
	ingestion := target.NewIngestion(snapshot.startKey, snapshot.endKey)
	for {
		chunk, isLast, err := snapshot.AppendChunk([]byte("header"), chunkBytes)
		require.NoError(t, err)
		require.NoError(t, ingestion.AddChunk(chunk[len("header"):]))
		if isLast {
			return ingestion
		}
	}
}

type modelTest struct {
	t               *testing.T
	random          *rand.Rand
	isDeterministic bool
	// hasEntryKeys makes each key of an account that of an entry, at or before timestamp.
	hasEntryKeys bool
	timestamp    uint64
	fileSystem   *crashableFS
	engine       *Engine
	ranges       []*Range

	// visible is what reads return, durable is what survives a crash, and flushed is what
	// durable becomes when flush is written.
	visible, durable, flushed rowModel
	flush                     *Flush
	snapshot                  *Snapshot
	snapshotRows              rowModel
}

// drawKey returns keys that often share their first eight bytes, or differ only by trailing zeros.
func (m *modelTest) drawKey() []byte {
	key := []byte([]string{"\x02", "\x03", "\x03", "\x04", "\x05", "\x06", "\x06\xff\x03", "\x06\xff\x05"}[m.random.IntN(8)])
	if m.hasEntryKeys && key[len(key)-1] == byte(keyspace.TableAccount) {
		// The timestamps rise slowly, so that the bounds of the runs differ and overlap.
		m.timestamp++
		key = keyspace.AppendAccountKey(key[:len(key)-1], fmt.Sprint(m.random.IntN(3)))
		return keyspace.AppendDescending(key, (m.timestamp-m.random.Uint64N(m.timestamp)>>m.random.IntN(8))/16)
	}
	if m.random.IntN(2) == 0 {
		key = append(key, "common-prefix"...)
	}
	for range m.random.IntN(5) {
		key = append(key, byte(m.random.IntN(4)*85))
	}
	return key
}

func (m *modelTest) drawMetadata() (metadata []MetadataWrite) {
	for range m.random.IntN(4) {
		write := MetadataWrite{Key: []byte{byte(m.random.IntN(4))}}
		if m.random.IntN(3) > 0 {
			write.Value = fmt.Append(nil, m.random.Uint32())
		}
		metadata = append(metadata, write)
	}
	return metadata
}

func (m *modelTest) findRange(key []byte) int {
	return slices.IndexFunc(m.ranges, func(r *Range) bool { return string(key) < string(r.endKey) })
}

func (m *modelTest) writeRows(column Column) {
	for range m.random.IntN(60) {
		key := m.drawKey()
		target, pebbleKey := m.ranges[m.findRange(key)], string(appendPebbleKey(nil, column, key))
		if m.random.IntN(4) == 0 {
			target.Delete(column, key)
			delete(m.visible, pebbleKey)
			continue
		}
		m.visible[pebbleKey] = strings.Repeat(fmt.Sprint(m.random.Uint32()), m.random.IntN(20))
		if m.random.IntN(8) == 0 {
			m.visible[pebbleKey] = "\x00" + m.visible[pebbleKey]
		}
		target.Set(column, key, []byte(m.visible[pebbleKey]))
	}
}

// writePages sets consecutive archived rows, of which some may be beyond the range.
func (m *modelTest) writePages(column Column) {
	var keys []string
	for len(keys) < 300 {
		if key := m.drawKey(); keyspace.IsArchiveKey(key) {
			keys = append(keys, string(key))
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys[m.random.IntN(260):][:1+m.random.IntN(40)])
	target := m.ranges[m.findRange([]byte(keys[0]))]
	var encoder PageEncoder
	for _, key := range keys {
		value := strings.Repeat(fmt.Sprint(m.random.Uint32()), m.random.IntN(200))
		if encoder.AddRow([]byte(key), append([]byte{}, value...)); key < string(target.endKey) {
			m.visible[string(appendPebbleKey(nil, column, []byte(key)))] = value
		}
	}
	target.SetPages(column, DecodePages(encoder.FinishPages(), func(_, _ []byte) bool { return true }))
}

func (m *modelTest) checkGets(column Column) {
	for range 20 {
		key := m.drawKey()
		expected, isExpected := m.visible[string(appendPebbleKey(nil, column, key))]
		value, found := m.ranges[m.findRange(key)].Get(column, key)
		require.Equal(m.t, isExpected, found, "key=%x", key)
		require.Equal(m.t, expected, string(value), "key=%x", key)
	}
}

func (m *modelTest) checkScan(source *Range, column Column) {
	startKey, endKey, isReverse, limit := m.drawKey(), m.drawKey(), m.random.IntN(2) == 0, 2<<m.random.IntN(10)
	if m.random.IntN(2) == 0 {
		startKey, endKey = nil, []byte{9}
	} else if length := measureAccountKey(startKey); length > 0 {
		endKey = append(slices.Clone(startKey[:length]), 200)
		if m.hasEntryKeys {
			endKey = keyspace.AppendDescending(endKey[:length], m.random.Uint64N(m.timestamp)/32)
		}
	}
	scan := source.Scan
	if isReverse {
		scan = source.ScanReverse
	}
	var rows []string
	scan(column, startKey, endKey, func(key, value []byte) bool {
		rows = append(rows, string(key), string(value))
		return len(rows) < limit
	})
	expected := m.visible.listRows(column, []byte(max(string(startKey), string(source.startKey))),
		[]byte(min(string(endKey), string(source.endKey))), isReverse)
	require.Equal(m.t, expected[:min(limit, len(expected))], rows)
}

// advanceFlush runs the next of BeginFlush, Write and Finish.
func (m *modelTest) advanceFlush() {
	switch {
	case m.flush == nil:
		m.flushed = maps.Clone(m.durable)
		var members []*Range
		for _, index := range m.random.Perm(len(m.ranges))[m.random.IntN(len(m.ranges)+1)/2:] {
			members = append(members, m.ranges[index])
			m.flushed.replaceSpan(m.visible, m.ranges[index].startKey, m.ranges[index].endKey)
		}
		metadata := m.drawMetadata()
		m.flushed.applyMetadata(metadata)
		m.flush = m.engine.BeginFlush(members, metadata)
		for _, member := range members {
			require.Zero(m.t, member.GetBufferedBytes())
		}
	case m.flushed != nil:
		require.NoError(m.t, m.flush.Write())
		m.durable, m.flushed = m.flushed, nil
	default:
		m.flush.Finish()
		m.flush = nil
	}
}

// replaceSpan closes the ranges of a span, calls commit, and expects the rows of source.
func (m *modelTest) replaceSpan(startKey, endKey []byte, source rowModel, commit func([]MetadataWrite) error) {
	if m.flushed != nil {
		m.advanceFlush()
	}
	first := m.findRange(startKey)
	last := slices.IndexFunc(m.ranges, func(r *Range) bool { return string(r.endKey) == string(endKey) })
	for _, replaced := range m.ranges[first : last+1] {
		replaced.Close()
	}
	metadata := m.drawMetadata()
	require.NoError(m.t, commit(metadata))
	m.visible.replaceSpan(source, startKey, endKey)
	m.durable.replaceSpan(source, startKey, endKey)
	m.durable.applyMetadata(metadata)
	m.ranges = slices.Replace(m.ranges, first, last+1, m.engine.OpenRange(startKey, endKey))
}

// advanceSnapshot takes a snapshot of source, or restores the one taken earlier.
func (m *modelTest) advanceSnapshot(source *Range) {
	if m.snapshot == nil {
		m.snapshot, m.snapshotRows = source.NewSnapshot(), maps.Clone(m.visible)
		counted := CountedSnapshot{Snapshot: source.NewSnapshot()}
		_, isLast, err := counted.AppendChunk(nil, math.MaxInt32) // Further chunks would never end if a scan were out of order.
		counted.Close()
		require.NoError(m.t, err)
		require.True(m.t, isLast)
		return
	}
	ingestion := stageSnapshot(m.t, m.snapshot, m.engine, m.random.IntN(4000))
	m.snapshot.Close()
	m.replaceSpan(m.snapshot.startKey, m.snapshot.endKey, m.snapshotRows, ingestion.Commit)
	m.snapshot = nil
}

func (m *modelTest) crashAndReopen() {
	m.fileSystem = &crashableFS{MemFS: m.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: m.random.IntN(2) * 50, RNG: rand.New(rand.NewPCG(m.random.Uint64(), 0))})}
	if m.engine != nil {
		require.NoError(m.t, m.engine.Close())
	}
	m.engine = openEngine(m.t, m.fileSystem, m.isDeterministic)
	require.Equal(m.t, m.durable, readAllRows(m.t, m.engine))
	m.ranges = []*Range{m.engine.OpenRange([]byte{1}, []byte{7})}
	m.visible, m.flush, m.flushed, m.snapshot = maps.Clone(m.durable), nil, nil, nil
}

func (m *modelTest) runStep() {
	column, key := rangeColumns[m.random.IntN(len(rangeColumns))], m.drawKey()
	index := m.findRange(key)
	source := m.ranges[index]
	switch choice := m.random.IntN(200); {
	case choice < 3:
		source.ClearColumn(column)
		maps.DeleteFunc(m.visible, func(key, _ string) bool {
			return Column(key[0]) == column && key[1:] >= string(source.startKey) && key[1:] < string(source.endKey)
		})
	case choice < 25 && column != ColumnLock:
		m.writePages(column)
	case choice < 80:
		m.writeRows(column)
	case choice < 110:
		m.checkGets(column)
	case choice < 155:
		m.checkScan(source, column)
	case choice < 185:
		m.advanceFlush()
	case choice < 190 && string(key) != string(source.startKey):
		m.ranges = slices.Insert(m.ranges, index+1, source.Split(key))
	case choice < 197:
		m.advanceSnapshot(source)
	case choice < 199:
		m.replaceSpan(source.startKey, source.endKey, nil, func(metadata []MetadataWrite) error {
			return m.engine.ReplaceSpans([]Span{{StartKey: source.startKey, EndKey: source.endKey}}, metadata)
		})
	default:
		m.crashAndReopen()
	}
}

func TestEngineMatchesModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test := &modelTest{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), isDeterministic: seed%2 == 0, hasEntryKeys: seed >= 24,
				fileSystem: newCrashableFS(), durable: rowModel{},
			}
			test.crashAndReopen()
			for range 1500 {
				test.runStep()
			}
			test.crashAndReopen()
			require.NoError(t, test.engine.Close())
		})
	}
}
