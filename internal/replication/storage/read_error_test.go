package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// faultyReadFS passes the content of each read of an sstable to changeRead, which may modify it or fail the read.
type faultyReadFS struct {
	vfs.FS
	changeRead func(content []byte) error
}

func (f *faultyReadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return faultyReadFile{file, f}, nil
}

type faultyReadFile struct {
	vfs.File
	files *faultyReadFS
}

func (f faultyReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	if err == nil && f.files.changeRead != nil {
		err = f.files.changeRead(buffer)
	}
	return byteCount, err
}

var readFaults = map[string]func(content []byte) error{
	"eio":      func([]byte) error { return syscall.EIO },
	"timeout":  func([]byte) error { return syscall.ETIMEDOUT },
	"eof":      func([]byte) error { return io.EOF },
	"bit_flip": func(content []byte) error { content[0] ^= 1; return nil },
}

// Garbage collection of runs and the repair of damage share exciseIntervals.
func TestReadErrorAtAnyMomentOfExcisionHidesNoRow(t *testing.T) {
	intact := newDamageFixture(t)
	excised := Damage(getColumnIntervals(getDamageSpan(3))[:1])
	for name, fault := range readFaults {
		abortCount := 0
		for intactReadCount, isDone := 0, false; !isDone; intactReadCount++ {
			f, readCount := intact.cloneFiles(), 0
			files := &faultyReadFS{FS: f.files}
			engine, err := Open(Options{FS: files, Directory: "/rows", IsDeterministic: true, CacheBytes: 1})
			require.NoError(t, err)
			files.changeRead = func(content []byte) error {
				// Two reads fail, because one with EIO is repeated.
				if readCount++; readCount > intactReadCount && readCount <= intactReadCount+2 {
					return fault(content)
				}
				return nil
			}
			func() {
				defer func() {
					if cause, isError := recover().(error); isError {
						require.ErrorIs(t, cause, ErrExcisionAborted)
						require.NotErrorIs(t, cause, ErrCorrupt)
						abortCount++
					}
				}()
				_, _ = engine.exciseIntervals(excised) // Whatever it returns, the other rows must remain.
				isDone = readCount <= intactReadCount
			}()
			restarted := f.cloneFiles().openEngine(t)
			t.Run(fmt.Sprint(name, "/", intactReadCount), func(t *testing.T) { requireRowsOutside(t, restarted, excised) })
			require.NoError(t, restarted.Close())
		}
		require.Positive(t, abortCount, name)
	}
}

func TestReadErrorAtAnyMomentOfSnapshotOmitsNoRow(t *testing.T) {
	intact := newDamageFixture(t)
	readSnapshot := func(changeRead func(content []byte) error) (stream []byte, err error) {
		files := &faultyReadFS{FS: intact.cloneFiles().files}
		engine, err := Open(Options{FS: files, Directory: "/rows", IsDeterministic: true, CacheBytes: 1})
		require.NoError(t, err)
		files.changeRead = changeRead
		rows := engine.OpenRange([]byte{firstDamageKey}, []byte{firstDamageKey + damageRangeCount}).NewSnapshot()
		for isLast := false; !isLast && err == nil; {
			stream, isLast, err = rows.AppendChunk(stream, 50_000)
		}
		require.NoError(t, engine.Close())
		return stream, err
	}
	totalReadCount := 0
	expected, err := readSnapshot(func([]byte) error { totalReadCount++; return nil })
	require.NoError(t, err)
	for name, fault := range readFaults {
		for intactReadCount := range totalReadCount {
			readCount := 0
			actual, err := readSnapshot(func(content []byte) error {
				if readCount++; readCount > intactReadCount && readCount <= intactReadCount+2 {
					return fault(content)
				}
				return nil
			})
			require.True(t, err != nil || slices.Equal(expected, actual), "fault=%s intactReadCount=%d", name, intactReadCount)
		}
	}
}

func (f damageFixture) writeFile(t *testing.T, path string, content []byte) {
	file, err := f.files.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, errors.Join(err, file.Close()))
}

func (f damageFixture) findNewestFile(t *testing.T, prefix string) string {
	names, err := f.files.List("/rows")
	require.NoError(t, err)
	return "/rows/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }))
}

func TestValidTableOfAnotherSizeIsDamaged(t *testing.T) {
	other := damageFixture{files: vfs.NewCrashableMem()}
	engine := other.openEngine(t)
	rows := engine.OpenRange(getDamageSpan(0))
	rows.Set(ColumnData, []byte{firstDamageKey}, make([]byte, 10))
	require.NoError(t, engine.BeginFlush([]*Range{rows}, nil).Write())
	other.table = engine.ListTables()[0]
	require.NoError(t, engine.Close())

	for _, isRunning := range []bool{false, true} {
		f := newDamageFixture(t)
		if isRunning {
			engine = f.openEngine(t)
			scrubTables(engine)
		}
		if f.writeFile(t, f.table.path, other.readTable(t)); !isRunning {
			engine = f.openEngine(t)
		}
		require.ErrorIs(t, CatchCorruption(func() { engine.OpenRange(getDamageSpan(0)).Get(ColumnData, []byte{firstDamageKey, 50}) }), ErrCorrupt)
		damage, err := engine.LocateDamage()
		require.NoError(t, err)
		require.Equal(t, damageRangeCount, requireRowsOutside(t, engine, damage))
		requireRepair(t, engine, damage)
	}
}

func TestTableThatDisappearsFromRunningEngineDamagesOnlyItsRanges(t *testing.T) {
	f := newDamageFixture(t)
	engine := f.openEngine(t)
	require.NoError(t, f.files.Remove(f.table.path))
	require.ErrorIs(t, CatchCorruption(func() { engine.OpenRange(getDamageSpan(0)).Get(ColumnData, []byte{firstDamageKey, 50}) }), ErrCorrupt)
	damage, err := engine.LocateDamage()
	require.NoError(t, err)
	require.Equal(t, damageRangeCount, requireRowsOutside(t, engine, damage))
	isDone, err := engine.ExciseDamage(damage)
	require.NoError(t, err)
	require.True(t, isDone)
	require.NoError(t, engine.Close())
}

func TestDamageEndsWithItsReadErrors(t *testing.T) {
	files := &faultyReadFS{FS: newDamageFixture(t).files}
	options := Options{FS: files, Directory: "/rows", IsDeterministic: true, CacheBytes: 1}
	engine, err := Open(options)
	require.NoError(t, err)
	files.changeRead = readFaults["eio"]
	scrubTables(engine)
	for range 2 {
		damage, err := engine.LocateDamage()
		require.ErrorIs(t, err, ErrUnreadable)
		require.NotEmpty(t, damage)
	}
	files.changeRead = nil
	damage, err := engine.LocateDamage()
	require.NoError(t, err)
	require.Zero(t, requireRowsOutside(t, engine, damage))
	require.NoError(t, engine.Close())

	files.changeRead = readFaults["eio"]
	_, err = Open(options)
	require.ErrorIs(t, err, ErrUnreadable)
}

func TestScrubberFindsDamagedManifest(t *testing.T) {
	f := newDamageFixture(t)
	engine := f.openEngine(t)
	engine.ScrubManifest()
	require.False(t, engine.HasSuspectTables())
	f.flipBit(t, f.findNewestFile(t, manifestPrefix), 30)
	flushDamageRows(t, engine)
	engine.ScrubManifest()
	_, err := engine.LocateDamage()
	require.ErrorIs(t, err, ErrCorrupt)
	require.NoError(t, engine.Close())
}

func TestDamagedOptionsFileIsReplaced(t *testing.T) {
	f := newDamageFixture(t)
	f.writeFile(t, f.findNewestFile(t, "OPTIONS-"), []byte("[Options]\n  comparer=other\n"))
	engine := f.openEngine(t)
	require.Zero(t, requireRowsOutside(t, engine, nil))
	require.NoError(t, engine.Close())
}

func TestLinkSpanKeepsTablesBesideLostFile(t *testing.T) {
	for name, loseFile := range map[string]func(damageFixture){
		"damaged options": func(f damageFixture) {
			f.writeFile(t, f.findNewestFile(t, optionsPrefix), []byte("[Options]\n  comparer<other\n"))
		},
		"missing options": func(f damageFixture) { require.NoError(t, f.files.Remove(f.findNewestFile(t, optionsPrefix))) },
		"missing sstable": func(f damageFixture) { require.NoError(t, f.files.Remove(f.table.path)) },
	} {
		f := newDamageFixture(t)
		engine := f.openEngine(t)
		loseFile(f)
		require.NoError(t, engine.LinkSpan("/damaged", []byte{firstDamageKey}, []byte{firstDamageKey + 1}), name)
		require.Len(t, listFiles(t, f.files, "/damaged", ".sst"), len(engine.ListTables()), name)
		require.NoError(t, engine.Close())
	}
}

// The statistics of a range deletion read the properties of the sstables that it covers in part.
func TestDamagedPropertiesBlockFailsNoBackgroundJob(t *testing.T) {
	f := newDamageFixture(t)
	var failure atomic.Pointer[error]
	engine, err := Open(Options{FS: f.files, Directory: "/rows", CacheBytes: 1, Fail: func(err error) {
		failure.Store(&err)
		select {}
	}})
	require.NoError(t, err)
	waitForStatistics := func() {
		require.Eventually(t, func() bool {
			if failure.Load() != nil {
				return true
			}
			tables := engine.database.Metrics().Table
			return tables.InitialStatsCollectionComplete && tables.PendingStatsCollectionCount == 0
		}, time.Minute, time.Millisecond)
	}
	waitForStatistics()
	require.NoError(t, engine.readTable(f.table.path, func(reader *sstable.Reader) error {
		layout, err := reader.Layout()
		f.flipBit(t, f.table.path, int64(layout.Properties.Offset))
		return err
	}))
	startKey, endKey := getDamageSpan(3)
	require.NoError(t, engine.ReplaceSpans([]Span{{StartKey: startKey, EndKey: endKey}}, nil))
	waitForStatistics()
	require.Never(t, func() bool { return failure.Load() != nil }, 100*time.Millisecond, time.Millisecond)
	require.NoError(t, engine.Close())
}
