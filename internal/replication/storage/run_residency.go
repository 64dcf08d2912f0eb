package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// residentTable is the immutable part of an sstable that stays in memory. Testing a filter through
// Pebble opens its sstable, which takes 20 times as long (journal/decisions/account-misses.md).
type residentTable struct {
	reader *sharedReader
	index  []indexEntry
	// filter is nil unless it is resident too. filterHandle is zero if the sstable has none.
	filter       []byte
	filterHandle block.Handle
	// blocks is nil unless the stored bytes of all data blocks are resident too.
	blocks []byte
}

// residency chooses the residentTables of an Engine, which take at most Options.CacheBytes.
type residency struct {
	updateMutex  sync.Mutex
	yieldedBytes atomic.Int64
}

// LimitRunFilters limits the filters and indexes of runs to byteCount from the next flush on. byteCount is at most
// Options.CacheBytes. It is safe on any goroutine.
func (e *Engine) LimitRunFilters(byteCount int64) {
	e.residency.yieldedBytes.Store(e.options.CacheBytes - byteCount)
}

// maxResidentArchiveBytes bounds the merged runs of the archive that are resident, which keeps their sstables open.
const maxResidentArchiveBytes = 128 << 30

// groupRunsByPriority returns the runs that transfers read or that are unmerged, then those that statements read, and
// then the archived requests, most of whose lookups the key index spares. Small runs come first in each group.
func (l *runList) groupRunsByPriority() (groups [3][]run) {
	for id, f := range l.iterateFamilies {
		for _, r := range f.runs {
			priority := 0
			if r.tier > 0 && isArchiveRegion(id.region) {
				priority = 1 + id.region - archivedAccountRegion
			}
			groups[priority] = append(groups[priority], r)
		}
	}
	remainingBytes := uint64(maxResidentArchiveBytes)
	for priority, runs := range groups {
		slices.SortFunc(runs, func(a, b run) int { return cmp.Or(cmp.Compare(a.byteCount, b.byteCount), cmp.Compare(a.id, b.id)) })
		if priority > 0 {
			for sumRunBytes(runs) > remainingBytes {
				runs = runs[:len(runs)-1]
			}
			groups[priority], remainingBytes = runs, remainingBytes-sumRunBytes(runs)
		}
	}
	return groups
}

// updateResidentTables loads indexes and filters while they fit, and drops the others. Within a priority all
// indexes come first: each saves a read, and the filter of a large run, which has most accounts, rarely does.
func (e *Engine) updateResidentTables() {
	e.residency.updateMutex.Lock()
	defer e.residency.updateMutex.Unlock()
	list := e.runs.Load()
	update := residencyUpdate{engine: e, budgetBytes: e.options.CacheBytes - e.residency.yieldedBytes.Load(), isIndexed: map[*runTable]bool{}}
	for _, runs := range list.groupRunsByPriority() {
		visitTables(runs, update.admitIndex)
		visitTables(runs, update.admitFilter)
	}
	update.admitSmallRuns(list.getFamily(archivedAccounts).runs)
	for _, f := range list.iterateFamilies {
		visitTables(f.runs, func(_ uint64, table *runTable) {
			if !update.isIndexed[table] {
				table.resident.Store(nil)
			}
		})
	}
}

func visitTables(runs []run, visit func(runID uint64, table *runTable)) {
	for _, r := range runs {
		for _, table := range r.tables {
			visit(r.id, table)
		}
	}
}

// residencyUpdate ignores read errors. The next update tries again, and the reads of rows report any damage.
type residencyUpdate struct {
	engine      *Engine
	budgetBytes int64
	isIndexed   map[*runTable]bool
}

func (u *residencyUpdate) admitIndex(runID uint64, table *runTable) {
	resident := table.resident.Load()
	if resident == nil && u.budgetBytes > 0 && !table.isUnlocated.Load() && !u.engine.isClosing() {
		var err error
		resident, err = u.engine.loadIndex(runID, table.path)
		table.isUnlocated.Store(errors.Is(err, fs.ErrNotExist))
	}
	if resident == nil {
		return
	}
	if u.budgetBytes -= int64(len(resident.index) * indexEntryBytes); u.budgetBytes >= 0 {
		u.isIndexed[table] = true
		table.resident.Store(resident)
	}
}

func (u *residencyUpdate) admitFilter(_ uint64, table *runTable) {
	if !u.isIndexed[table] {
		return
	}
	resident := *table.resident.Load()
	if int64(resident.filterHandle.Length) > u.budgetBytes {
		resident.filter = nil
	} else if resident.filter == nil && resident.filterHandle.Length > 0 && !u.engine.isClosing() {
		resident.filter, _ = resident.reader.readBlock(resident.filterHandle)
	}
	u.budgetBytes -= int64(len(resident.filter))
	table.resident.Store(&resident)
}
