// Package storage keeps the rows of all ranges of a store in Pebble, behind a write-back buffer
// per range. Pebble has no write-ahead log: the Raft log replays whatever was not flushed. Every
// write is one atomic ingestion of sstables, so Pebble's memtable is always empty. Rows with random
// keys are flushed to runs, which the package merges itself; docs/internals/storage.md has the layout.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt marks errors caused by damaged or missing files, as opposed to failed I/O.
var ErrCorrupt = errors.New("stored data is corrupt")

// Column is an independent key space. A range owns its span in every column.
type Column byte

// Columns. Locks are separate so that opening a range can list them without scanning its data.
const (
	ColumnData Column = iota + 1
	ColumnLock
	// columnMetadata holds the store's metadata, which belongs to no range.
	columnMetadata
	// ColumnOdd alternates with ColumnData, so that one can be cleared while the other is written.
	ColumnOdd
	// ColumnRetained holds the rows that outlive the clearing of those two.
	ColumnRetained
	columnLimit
)

// rangeColumns are the columns of a range, and dataColumns those that count toward its size.
var (
	rangeColumns = [...]Column{ColumnData, ColumnLock, ColumnOdd, ColumnRetained}
	dataColumns  = [...]Column{ColumnData, ColumnOdd, ColumnRetained}
)

const (
	stagingDirectoryName = "staging"
	defaultCacheBytes    = 8 << 20
	backgroundScanCount  = 2
	// deterministicCompactionInterval is the number of writes between synchronous compactions.
	deterministicCompactionInterval = 16
)

// Options configures an Engine.
type Options struct {
	FS         vfs.FS
	Directory  string
	CacheBytes int64
	Logger     *slog.Logger
	// IsDeterministic is for simulation: no file is touched after a call has returned, and no
	// result depends on timing.
	IsDeterministic bool
	// RetainsFiles keeps obsolete sstables until ReleaseFiles, so that the caller can first check
	// that the database is complete.
	RetainsFiles bool
	// Fail is called, from any goroutine, when a read or background job fails for a reason other
	// than a damaged sstable. It does not return.
	Fail func(error)
}

// Engine is the Pebble database of a store. Flush.Write, Ingestion.Commit and ReplaceSpans block,
// are durable when they return, and are never called concurrently with each other.
type Engine struct {
	options  Options
	database *pebble.DB
	files    *retainingFS
	cache    blockCache
	// writerOptions is for the base.
	writerOptions sstable.WriterOptions
	readerOptions sstable.ReaderOptions
	// suspectPaths has a key for each sstable that LocateDamage has yet to examine.
	suspectPaths sync.Map
	// damagedPaths holds those that it has found damaged.
	damagedPaths map[string]bool
	// tableSizes maps the path of each sstable that has been opened to its size.
	tableSizes sync.Map
	manifests  manifestFS

	viewSlots        [viewSlotCount]viewSlot
	openedRangeCount atomic.Uint64
	stagedFileCount  atomic.Uint64
	writeCount       int

	// commitMutex serializes the changes of runs, with their ingestions, and guards merger.
	commitMutex sync.Mutex
	runs        atomic.Pointer[runList]
	lastRunID   atomic.Uint64
	merger      merger
	residency   residency
	// preloads is nil until the first of the preloadCount calls of PreloadAccounts.
	preloads     atomic.Pointer[preloadTable]
	preloadCount atomic.Uint64
	// snapshotCount counts the calls of NewAccountSnapshot, and extraReadCount the sstables that they have read after their first.
	snapshotCount, extraReadCount atomic.Uint64

	// pageAge estimates how far the last entry of an archived page lies before the newest archived one.
	pageAge atomic.Uint64

	filters filterRegistry
	// scanSlots is the semaphore of ScanInBackground, and the others are those of the two steps of ScanColumnsInBackground.
	scanSlots, prefetchSlots, columnScanSlots chan struct{}

	// compactionEnded wakes the goroutine that invalidates iterators. Pebble reports the event
	// under a mutex that closing an iterator also takes.
	compactionEnded chan struct{}
	closing         chan struct{}
	background      sync.WaitGroup

	// resources maps each open Snapshot and Ingestion to the function that releases it.
	resources sync.Map
}

// MetadataWrite sets a key of the store's metadata, which is outside all columns. A nil Value
// deletes the key. Of several writes to one key, the last applies. Key must not start with 0xff.
type MetadataWrite struct{ Key, Value []byte }

func appendPebbleKey(buffer []byte, column Column, key []byte) []byte {
	return append(append(buffer, byte(column)), key...)
}

// Open opens or creates the database, and locks its directory against other processes.
func Open(options Options) (*Engine, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if err := checkMarkers(options.FS, options.Directory); err != nil {
		return nil, err
	}
	staging := options.FS.PathJoin(options.Directory, stagingDirectoryName)
	if err := removeStagedFiles(options.FS, staging); err != nil {
		return nil, fmt.Errorf("delete staging directory=%q: %w", staging, err)
	}
	files := &retainingFS{FS: options.FS, isRetaining: options.RetainsFiles}
	engine := &Engine{
		options: options, files: files, scanSlots: make(chan struct{}, backgroundScanCount),
		prefetchSlots: make(chan struct{}, backgroundScanCount), columnScanSlots: make(chan struct{}, backgroundScanCount),
		merger: merger{hasGarbage: true}, compactionEnded: make(chan struct{}, 1), closing: make(chan struct{}),
		manifests: manifestFS{FS: markerFS{files}, directory: options.Directory}, damagedPaths: map[string]bool{},
	}
	engine.options.FS = yieldingFS{badSectorFS{checkpointFS{&engine.manifests, options.FS.PathDir(staging)}, engine}}
	engine.cache.Cache = pebble.NewCache(cmp.Or(options.CacheBytes, defaultCacheBytes))
	defer engine.cache.Unref() // The database has a reference of its own.
	pebbleOptions := engine.newPebbleOptions()
	database, err := engine.openDatabase(pebbleOptions)
	if err != nil {
		return nil, fmt.Errorf("open storage directory=%q: %w", options.Directory, classifyOpenError(err))
	}
	engine.database = database
	engine.writerOptions = pebbleOptions.MakeWriterOptions(0, database.TableFormat())
	engine.writerOptions.DisableValueBlocks = true // Like the span policy of compactions.
	engine.readerOptions = pebbleOptions.MakeReaderOptions()
	if err := cmp.Or(engine.checkMetadataSectors(), engine.loadRunList()); err != nil {
		return nil, fmt.Errorf("open storage directory=%q: %w", options.Directory, errors.Join(err, database.Close()))
	}
	if err := options.FS.MkdirAll(staging, 0o700); err != nil {
		return nil, fmt.Errorf("create staging directory=%q: %w", staging, errors.Join(err, database.Close()))
	}
	if !options.IsDeterministic {
		engine.background.Go(engine.watchCompactions)
	}
	engine.runInBackground(engine.updateResidentTables)
	engine.waitForFileDeletions()
	return engine, nil
}

// classifyError marks Pebble's corruption errors with ErrCorrupt.
func classifyError(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// classifyOpenError also covers missing and truncated files, which pebble.Open does not mark.
func classifyOpenError(err error) error {
	if isLostFile(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return classifyError(err)
}

func isLostFile(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), "size mismatch")
}

func (e *Engine) reportFailure(err error) {
	err = fmt.Errorf("storage directory=%q: %w", e.options.Directory, classifyError(err))
	if e.options.Fail != nil {
		e.options.Fail(err)
	}
	panic(err)
}

func (e *Engine) watchCompactions() {
	for {
		select {
		case <-e.compactionEnded:
			e.invalidateViews()
		case <-e.closing:
			return
		}
	}
}

// waitForFileDeletions keeps the promise of IsDeterministic after files have become obsolete.
func (e *Engine) waitForFileDeletions() {
	if e.options.IsDeterministic {
		e.database.TestOnlyWaitForCleaning()
	}
}

// runInBackground runs work before Close returns. A deterministic engine runs it at once.
func (e *Engine) runInBackground(work func()) {
	if e.options.IsDeterministic {
		work()
	} else {
		e.background.Go(work)
	}
}

// releaseResource releases a Snapshot or Ingestion, unless that has happened.
func (e *Engine) releaseResource(resource any) {
	if release, isOpen := e.resources.LoadAndDelete(resource); isOpen {
		release.(func())()
	}
}

// Close closes the database, and any Range, Snapshot or Ingestion still open, without flushing.
// No other call may be in progress.
func (e *Engine) Close() error {
	close(e.closing)
	e.background.Wait()
	for resource := range e.resources.Range {
		e.releaseResource(resource)
	}
	e.invalidateViews()
	for path := range e.files.readers.Range {
		e.files.closeReader(path)
	}
	if err := e.database.Close(); err != nil {
		return fmt.Errorf("close storage directory=%q: %w", e.options.Directory, err)
	}
	return nil
}

// ScanMetadata calls visit for each metadata key, in order. The arguments are valid during the call.
func (e *Engine) ScanMetadata(visit func(key, value []byte) error) error {
	return e.scanMetadata(nil, runListKey, visit)
}

func (e *Engine) scanMetadata(startKey, endKey []byte, visit func(key, value []byte) error) error {
	iterator := e.newIterator()
	defer closeIterator(iterator)
	iterator.SetBounds(appendPebbleKey(nil, columnMetadata, startKey), appendPebbleKey(nil, columnMetadata, endKey))
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			break
		}
		if err := visit(iterator.Key()[1:], value); err != nil {
			return err
		}
	}
	if err := iterator.Error(); err != nil {
		return fmt.Errorf("scan metadata: %w", classifyError(err))
	}
	return nil
}

// EstimateBytes estimates the flushed size of [startKey, endKey). It is safe on any goroutine,
// and returns 0 if an index block is damaged.
func (e *Engine) EstimateBytes(startKey, endKey []byte) (byteCount uint64) {
	for _, column := range dataColumns {
		byteCount += e.estimateColumnBytes(column, startKey, endKey)
	}
	return byteCount
}

func (e *Engine) estimateColumnBytes(column Column, startKey, endKey []byte) uint64 {
	byteCount := e.estimateStoredBytes(appendPebbleKey(nil, column, startKey), appendPebbleKey(nil, column, endKey))
	for _, s := range e.runs.Load().appendSegments(nil, column, startKey, endKey) {
		for _, r := range s.runs {
			byteCount += e.estimateStoredBytes(appendRunKey(nil, r.id, s.start), appendRunKey(nil, r.id, s.end))
		}
	}
	return byteCount
}

func (e *Engine) estimateStoredBytes(lower, upper []byte) uint64 {
	size, err := e.database.EstimateDiskUsage(lower, upper)
	if err != nil && !pebble.IsCorruptionError(err) {
		e.reportFailure(fmt.Errorf("estimate size of lower=%x upper=%x: %w", lower, upper, err))
	}
	return size
}

// Compact rewrites the base into the last level, which minimizes their size. It blocks.
func (e *Engine) Compact() error {
	err := e.database.Compact(context.Background(), []byte{byte(ColumnData)}, []byte{byte(columnLimit)}, !e.options.IsDeterministic)
	e.invalidateViews()
	e.waitForFileDeletions()
	if err != nil {
		return fmt.Errorf("compact: %w", classifyError(err))
	}
	return nil
}

// ingestFiles atomically and durably adds staged sstables, which must be disjoint.
func (e *Engine) ingestFiles(paths []string) error {
	err := e.database.Ingest(context.Background(), paths)
	if pebble.IsCorruptionError(err) {
		err = e.ingestMerged(paths)
	}
	if err != nil {
		// ingestMerged reads only staged files, so this is never ErrCorrupt.
		return fmt.Errorf("ingest fileCount=%d: %w", len(paths), err)
	}
	return nil
}

// writeFiles is commitFiles for a flush or a replacement, after which it starts the background work that is due.
func (e *Engine) writeFiles(paths []string, metadata []MetadataWrite, counts countChange, change func(*runList) bool) error {
	writer := e.newTableWriter()
	err := e.stageCounts(&writer, counts)
	if err == nil {
		err = e.stageBaseSections(&writer, &counts.base)
	}
	if err == nil {
		err = e.commitFiles(slices.Concat(paths, writer.paths), metadata, change)
	}
	if err != nil {
		writer.removeFiles()
		return err
	}
	e.maintainRuns()
	if e.writeCount++; e.options.IsDeterministic && e.writeCount%deterministicCompactionInterval == 0 {
		if err := e.Compact(); !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	return nil
}
