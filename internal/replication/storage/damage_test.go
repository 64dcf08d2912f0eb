package storage

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const damageRangeCount, damageRowCount = 8, 100

// firstDamageKey starts the keys of the fixture. It is above all tables, at whose bounds a flush ends an sstable.
const firstDamageKey = 0x10

// damageFixture is a closed database of damageRangeCount ranges, of about three blocks each, in one sstable.
type damageFixture struct {
	files *vfs.MemFS
	table Table
}

func newDamageRow(rangeIndex, rowIndex int) (key, value []byte) {
	key, value = []byte{firstDamageKey + byte(rangeIndex), byte(rowIndex)}, make([]byte, 500)
	_, _ = rand.NewChaCha8([32]byte{key[0], key[1]}).Read(value)
	return key, value
}

func getDamageSpan(rangeIndex int) (startKey, endKey []byte) {
	return []byte{firstDamageKey + byte(rangeIndex)}, []byte{firstDamageKey + byte(rangeIndex+1)}
}

func newDamageFixture(t *testing.T) damageFixture {
	f := damageFixture{files: vfs.NewCrashableMem()}
	engine := f.openEngine(t)
	flushDamageRows(t, engine)
	f.table = slices.MaxFunc(engine.ListTables(), func(a, b Table) int { return int(a.SizeBytes) - int(b.SizeBytes) })
	require.NoError(t, engine.Close())
	return f
}

func flushDamageRows(t *testing.T, engine *Engine) {
	rows := engine.OpenRange([]byte{firstDamageKey}, []byte{firstDamageKey + damageRangeCount})
	for index := range damageRangeCount * damageRowCount {
		key, value := newDamageRow(index/damageRowCount, index%damageRowCount)
		rows.Set(ColumnData, key, value)
	}
	require.NoError(t, engine.BeginFlush([]*Range{rows}, []MetadataWrite{{Key: []byte("k"), Value: []byte("v")}}).Write())
}

func (f damageFixture) cloneFiles() damageFixture {
	return damageFixture{f.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), f.table}
}

func (f damageFixture) openEngine(t *testing.T) *Engine {
	engine, err := Open(Options{FS: f.files, Directory: "/rows", IsDeterministic: true, CacheBytes: 1})
	require.NoError(t, err)
	return engine
}

func (f damageFixture) flipBit(t *testing.T, path string, offset int64) {
	file, err := f.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content := []byte{0}
	_, err = file.ReadAt(content, offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{content[0] ^ 1<<(offset%8)}, offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// requireRowsOutside requires all rows of the ranges that damage does not overlap, and returns the number of the others.
func requireRowsOutside(t *testing.T, engine *Engine, damage Damage) (damagedCount int) {
	for rangeIndex := range damageRangeCount {
		if damage.Overlaps(getDamageSpan(rangeIndex)) {
			damagedCount++
			continue
		}
		rowCount := 0
		engine.OpenRange(getDamageSpan(rangeIndex)).Scan(ColumnData, nil, nil, func(_, value []byte) bool {
			if _, expected := newDamageRow(rangeIndex, rowCount); bytes.Equal(expected, value) {
				rowCount++
			}
			return true
		})
		require.Equal(t, damageRowCount, rowCount, "rangeIndex=%d", rangeIndex)
	}
	return damagedCount
}

func scrubTables(engine *Engine) {
	for _, table := range engine.ListTables() {
		engine.ScrubTable(table)
	}
}

// The footer has no checksum, and the next version is one bit away.
func TestTableWithTheVersionOfAnotherFormatIsDamaged(t *testing.T) {
	intact := newDamageFixture(t)
	versionOffset := int64(len(intact.readTable(t)) - len(tableTrailer))
	for version := range byte(9) {
		f := intact.cloneFiles()
		file, err := f.files.OpenReadWrite(f.table.path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{version}, versionOffset)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		engine := f.openEngine(t)
		scrubTables(engine)
		damage, err := engine.LocateDamage()
		require.NoError(t, err)
		require.Equal(t, version == 4, len(damage) == 0, "version=%d", version)
		requireRepair(t, engine, damage)
	}
}

func requireRepair(t *testing.T, engine *Engine, damage Damage) {
	require.NoError(t, engine.LinkSpan("/damaged", []byte{firstDamageKey}, []byte{firstDamageKey + 1}))
	isDone, err := engine.ExciseDamage(damage)
	require.NoError(t, err)
	require.True(t, isDone)
	scrubTables(engine)
	require.False(t, engine.HasSuspectTables())
	requireRowsOutside(t, engine, damage)
	flushDamageRows(t, engine)
	require.NoError(t, engine.Compact())
	require.NoError(t, engine.Close())
}

func (f damageFixture) readTable(t *testing.T) []byte {
	file, err := f.files.Open(f.table.path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func TestMissingOrResizedTableDamagesOnlyItsRanges(t *testing.T) {
	intact := newDamageFixture(t)
	content := intact.readTable(t)
	for name, changed := range map[string][]byte{"missing": nil, "truncated": content[:30_000], "extended": slices.Concat(content, make([]byte, 100))} {
		t.Run(name, func(t *testing.T) {
			f := intact.cloneFiles()
			require.NoError(t, f.files.Remove(f.table.path))
			if changed != nil {
				file, err := f.files.Create(f.table.path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(changed)
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
			engine := f.openEngine(t)
			require.True(t, engine.HasSuspectTables())
			require.ErrorIs(t, CatchCorruption(func() { engine.OpenRange(getDamageSpan(0)).Get(ColumnData, []byte{firstDamageKey, 50}) }), ErrCorrupt)
			damage, err := engine.LocateDamage()
			require.NoError(t, err)
			require.Equal(t, damageRangeCount, requireRowsOutside(t, engine, damage))
			require.False(t, damage.Overlaps(getDamageSpan(damageRangeCount)))
			requireRepair(t, engine, damage)
		})
	}
}

func TestUnreadableSectorDamagesOnlyItsRange(t *testing.T) {
	f := newDamageFixture(t)
	engine, err := Open(Options{Directory: "/rows", IsDeterministic: true, FS: errorfs.Wrap(f.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == f.table.path && operation.Offset > 10_000 && operation.Offset < 25_000 {
			return syscall.EIO
		}
		return nil
	}))})
	require.NoError(t, err)
	require.ErrorIs(t, CatchCorruption(func() { engine.OpenRange(getDamageSpan(0)).Get(ColumnData, []byte{firstDamageKey, 50}) }), ErrCorrupt)
	damage, err := engine.LocateDamage()
	require.NoError(t, err)
	require.Equal(t, 1, requireRowsOutside(t, engine, damage))
	requireRepair(t, engine, damage)
}

func TestReadAndCompactionReportDamage(t *testing.T) {
	f := newDamageFixture(t)
	f.flipBit(t, f.table.path, 25_000)
	for name, access := range map[string]func(*Engine) error{
		"get": func(engine *Engine) error {
			return CatchCorruption(func() { engine.OpenRange(getDamageSpan(0)).Get(ColumnData, []byte{firstDamageKey, 50}) })
		},
		"compaction": func(engine *Engine) error {
			flushDamageRows(t, engine)
			return engine.Compact()
		},
	} {
		engine := f.cloneFiles().openEngine(t)
		require.ErrorIs(t, access(engine), ErrCorrupt, name)
		damage, err := engine.LocateDamage()
		require.NoError(t, err)
		require.Equal(t, 1, requireRowsOutside(t, engine, damage), name)
		require.NoError(t, engine.Close())
	}
}

func TestWritesSucceedAboveDamagedBlock(t *testing.T) {
	f := newDamageFixture(t)
	f.flipBit(t, f.table.path, 25_000)
	for name, write := range map[string]func(*Engine, *Range) error{
		"flush": func(engine *Engine, rows *Range) error { return engine.BeginFlush([]*Range{rows}, nil).Write() },
		"snapshot": func(engine *Engine, _ *Range) error {
			chunk := []byte{snapshotVersion, byte(ColumnData), 2, firstDamageKey, 50, 3, 'n', 'e', 'w'}
			return engine.ReplaceSpans([]Span{{[]byte{firstDamageKey, 50}, []byte{firstDamageKey, 52}, [][]byte{chunk}}}, nil)
		},
	} {
		engine := f.cloneFiles().openEngine(t)
		rows := engine.OpenRange(getDamageSpan(0))
		rows.Set(ColumnData, []byte{firstDamageKey, 50}, []byte("new"))
		rows.Delete(ColumnData, []byte{firstDamageKey, 51})
		require.NoError(t, write(engine, rows), name)
		require.True(t, engine.HasSuspectTables(), name)
		value, _ := engine.OpenRange(getDamageSpan(0)).Get(ColumnData, []byte{firstDamageKey + 1, 0})
		require.Len(t, value, 500, name)
		damage, err := engine.LocateDamage()
		require.NoError(t, err)
		require.Equal(t, 1, requireRowsOutside(t, engine, damage), name)

		// With the bit restored, the write is visible.
		damageFixture{files: engine.files.FS.(*vfs.MemFS)}.flipBit(t, f.table.path, 25_000)
		rows = engine.OpenRange(getDamageSpan(0))
		value, _ = rows.Get(ColumnData, []byte{firstDamageKey, 50})
		require.Equal(t, "new", string(value), name)
		_, found := rows.Get(ColumnData, []byte{firstDamageKey, 51})
		require.False(t, found, name)
		require.NoError(t, engine.Close())
	}
}

func TestExcisionKeepsRowsBeyondUnreportedDamage(t *testing.T) {
	f := newDamageFixture(t)
	engine := f.openEngine(t)
	flushDamageRows(t, engine)
	for _, table := range engine.ListTables() {
		if table.SizeBytes == f.table.SizeBytes && table.path != f.table.path {
			f.flipBit(t, table.path, 25_000)
			engine.ScrubTable(table)
		}
	}
	f.flipBit(t, f.table.path, 40_000) // The next block, at which the excision would end.
	var damage Damage
	for _, expectedIsDone := range []bool{false, true} {
		var err error
		damage, err = engine.LocateDamage()
		require.NoError(t, err)
		isDone, err := engine.ExciseDamage(damage)
		require.NoError(t, err)
		require.Equal(t, expectedIsDone, isDone)
	}
	require.NoError(t, engine.Compact())
	require.LessOrEqual(t, requireRowsOutside(t, engine, damage), 2)
	require.NoError(t, engine.Close())
}

func TestLostPebbleMetadataDeletesNoTable(t *testing.T) {
	intact := newDamageFixture(t)
	names, err := intact.files.List("/rows")
	require.NoError(t, err)
	for _, prefix := range []string{"marker.manifest.", "marker.format-version.", "MANIFEST-"} {
		f := intact.cloneFiles()
		path := "/rows/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })]
		options := Options{FS: f.files, Directory: "/rows", IsDeterministic: true, RetainsFiles: true}
		if prefix == "MANIFEST-" {
			info, err := f.files.Stat(path)
			require.NoError(t, err)
			f.flipBit(t, path, info.Size()-20)
			engine, err := Open(options)
			require.NoError(t, err)
			require.Empty(t, engine.ListTables(), "Pebble ignores a damaged last record")
			require.NoError(t, engine.Close())
		} else {
			require.NoError(t, f.files.Remove(path))
			_, err := Open(options)
			require.ErrorIs(t, err, ErrCorrupt, prefix)
		}
		_, err := f.files.Stat(f.table.path)
		require.NoError(t, err, prefix)
	}
}
