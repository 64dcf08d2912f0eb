package storage

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// runFilter holds the Bloom filters and block indexes of the sstables of one run, in key order. Testing
// a filter through Pebble opens its sstable, which takes 20 times as long (journal/account-misses.md). A run
// never changes, so the filters stay valid when Pebble rewrites or excises those sstables.
type runFilter struct {
	// tables is nil if the run exceeds the budget. byteCount is then a lower bound.
	tables    []tableFilter
	byteCount int64
}

type tableFilter struct {
	// bounds holds whole accounts, so those of consecutive sstables can share one.
	bounds keyInterval
	// block is nil if the sstable has no filter.
	block []byte
	// index and reader serve scanAccount and runCursor. reader is nil if the sstable is left to Pebble.
	index  []indexEntry
	reader *sharedReader
}

// runFilterSet maps the ID of a run to its filter. It is immutable, and takes at most Options.CacheBytes.
type runFilterSet map[uint64]*runFilter

type runFilters struct {
	current      atomic.Pointer[runFilterSet]
	updateMutex  sync.Mutex
	yieldedBytes atomic.Int64
}

// LimitRunFilters limits the filters of runs to byteCount from the next flush on. byteCount is at most
// Options.CacheBytes. It is safe on any goroutine.
func (e *Engine) LimitRunFilters(byteCount int64) {
	e.runFilters.yieldedBytes.Store(e.options.CacheBytes - byteCount)
}

func (f *runFilters) getSet() runFilterSet {
	if current := f.current.Load(); current != nil {
		return *current
	}
	return nil
}

// filterVerdict tells how to look for an account in a run.
type filterVerdict uint8

const (
	// verdictUnknown leaves the test of the filter to Pebble.
	verdictUnknown filterVerdict = iota
	verdictAbsent
	// verdictRead also stands for a filter beyond the budget, which would cost more to read than the account's block.
	verdictRead
)

// testAccount takes the Pebble key of a row in the run.
func (s runFilterSet) testAccount(runID uint64, pebbleKey []byte) filterVerdict {
	verdict, _ := s.findTable(runID, pebbleKey)
	return verdict
}

// findTable is testAccount, and also returns the sstable if exactly one passes its filter.
func (s runFilterSet) findTable(runID uint64, pebbleKey []byte) (verdict filterVerdict, table *tableFilter) {
	filter := s[runID]
	if filter == nil {
		return verdictUnknown, nil
	}
	if filter.tables == nil {
		return verdictRead, nil
	}
	prefix := pebbleKey[:measureFilterPrefix(pebbleKey)]
	tables := filter.tables[sort.Search(len(filter.tables), func(index int) bool { return bytes.Compare(prefix, filter.tables[index].bounds.end) < 0 }):]
	for verdict = verdictAbsent; len(tables) > 0 && bytes.Compare(tables[0].bounds.start, prefix) <= 0; tables = tables[1:] {
		if tables[0].reader == nil {
			return verdictUnknown, nil
		}
		if tables[0].block == nil || filterPolicy.MayContain(pebble.TableFilter, tables[0].block, prefix) {
			if table != nil {
				return verdictRead, nil
			}
			verdict, table = verdictRead, &tables[0]
		}
	}
	return verdict, table
}

// maxResidentArchiveBytes bounds the merged runs of the archive that have a runFilter, which keeps their sstables open.
const maxResidentArchiveBytes = 128 << 30

// archivedAccountKeys is the part of the archive that statements read. The key index spares the rest most lookups.
var archivedAccountKeys = keyInterval{
	keyspace.AppendArchiveKey(nil, keyspace.TableAccount.GetStartKey()), keyspace.AppendArchiveKey(nil, keyspace.TableAccount.GetEndKey()),
}

// listFilteredRuns returns the runs that may have a runFilter, small ones first. The merged runs of the archive, which no
// transfer reads, follow from archiveIndex on.
func (l *runList) listFilteredRuns() (runs []run, archiveIndex int) {
	var archived []run
	for id, f := range l.iterateFamilies {
		for _, r := range f.runs {
			if id.region == archiveRegion && r.tier > 0 {
				archived = append(archived, r)
			} else {
				runs = append(runs, r)
			}
		}
	}
	compareSizes := func(a, b run) int { return cmp.Or(cmp.Compare(a.byteCount, b.byteCount), cmp.Compare(a.id, b.id)) }
	slices.SortFunc(runs, compareSizes)
	slices.SortFunc(archived, compareSizes)
	for sumRunBytes(archived) > maxResidentArchiveBytes {
		archived = archived[:len(archived)-1]
	}
	return append(runs, archived...), len(runs)
}

// updateRunFilters loads the filters of new runs and drops those of removed ones.
func (e *Engine) updateRunFilters() {
	e.runFilters.updateMutex.Lock()
	defer e.runFilters.updateMutex.Unlock()
	runs, archiveIndex := e.runs.Load().listFilteredRuns()
	previous := e.runFilters.getSet()
	updated, budgetBytes, listTables := runFilterSet{}, e.options.CacheBytes-e.runFilters.yieldedBytes.Load(), sync.OnceValue(e.ListTables)
	for index, r := range runs {
		filter := previous[r.id]
		if filter != nil && filter.byteCount > budgetBytes {
			filter = &runFilter{byteCount: filter.byteCount}
		} else if filter == nil || filter.tables == nil {
			filter = e.loadRunFilter(r.id, listTables(), budgetBytes, index >= archiveIndex)
		}
		if updated[r.id] = filter; filter != nil && filter.tables != nil {
			budgetBytes -= filter.byteCount
		}
	}
	maps.DeleteFunc(updated, func(_ uint64, filter *runFilter) bool { return filter == nil })
	if !maps.Equal(previous, updated) {
		e.runFilters.current.Store(&updated)
		e.invalidateViews()
	}
}

// loadRunFilter returns nil if it cannot read the filters now. The next update tries again, and the reads
// of rows report any damage. If isArchived, it loads only the sstables that overlap archivedAccountKeys.
func (e *Engine) loadRunFilter(runID uint64, tables []Table, maxBytes int64, isArchived bool) *runFilter {
	accountKeys := keyInterval{appendRunKey(nil, runID, archivedAccountKeys.start), appendRunKey(nil, runID, archivedAccountKeys.end)}
	filter, runKeys := &runFilter{}, keyInterval{appendRunKey(nil, runID, nil), appendRunKey(nil, runID+1, nil)}
	tables = slices.DeleteFunc(slices.Clone(tables), func(table Table) bool { return !table.bounds.overlapsInterval(runKeys) })
	slices.SortFunc(tables, func(a, b Table) int { return bytes.Compare(a.bounds.start, b.bounds.start) })
	for index, table := range tables {
		if e.isClosing() || index > 0 && table.bounds.overlapsInterval(tables[index-1].bounds) {
			return nil
		}
		bounds := table.bounds.alignToPrefixes()
		loaded := tableFilter{bounds: keyInterval{bytes.Clone(bounds.start), bytes.Clone(bounds.end)}}
		if (!isArchived || bounds.overlapsInterval(accountKeys)) && e.loadTableFilter(runID, table.path, &loaded) != nil {
			return nil
		}
		if filter.byteCount += int64(len(loaded.block) + len(loaded.index)*indexEntryBytes); filter.byteCount > maxBytes {
			return &runFilter{byteCount: filter.byteCount}
		}
		filter.tables = append(filter.tables, loaded)
	}
	return filter
}

func (e *Engine) loadTableFilter(runID uint64, path string, filter *tableFilter) (err error) {
	if filter.reader, err = e.openSharedReader(path); err != nil {
		return err
	}
	layout, err := filter.reader.readLayout()
	if err != nil {
		return err
	}
	if handle, hasFilter := layout.FilterByName("fullfilter." + filterPolicy.Name()); hasFilter {
		buffer, err := filter.reader.readBlock(handle, blockkind.Filter, nil)
		if err != nil {
			return err
		}
		filter.block = bytes.Clone(buffer.BlockData())
		buffer.Release()
	}
	filter.index, err = filter.reader.readIndex(runID, layout)
	return err
}
