package storage

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// runTable is an sstable of a run. A run never changes, so the keys and the filter stay valid when Pebble rewrites or excises the sstable.
type runTable struct {
	// keys includes the keys of all its rows.
	keys      keyInterval
	path      string
	sizeBytes uint64
	// resident is nil while only Pebble reads the sstable.
	resident atomic.Pointer[residentTable]
	// isUnlocated means that no single file is known to have the rows.
	isUnlocated atomic.Bool
	// extraReadCount counts the pages that have read its file after that of a newer run.
	extraReadCount atomic.Uint64
	isReadByPages  atomic.Bool
}

// findTables returns the tables that overlap keys.
func (r *run) findTables(keys keyInterval) []*runTable {
	tables := r.tables[sort.Search(len(r.tables), func(index int) bool { return bytes.Compare(keys.start, r.tables[index].keys.end) < 0 }):]
	count := 0
	for count < len(tables) && bytes.Compare(tables[count].keys.start, keys.end) < 0 {
		count++
	}
	return tables[:count]
}

func (r run) needsLocating() bool {
	return r.tables == nil || slices.ContainsFunc(r.tables, func(table *runTable) bool { return table.isUnlocated.Load() })
}

// locateTables sets the tables of the runs that need it, before list is published. It reads no file.
func (e *Engine) locateTables(list *runList) {
	listTables := sync.OnceValue(e.ListTables)
	for id, f := range list.iterateFamilies {
		if !slices.ContainsFunc(f.runs, run.needsLocating) {
			continue
		}
		f.runs = slices.Clone(f.runs)
		for index := range f.runs {
			if r := &f.runs[index]; r.needsLocating() {
				r.tables = r.selectTables(listTables(), regions[id.region])
			}
		}
	}
}

// selectTables returns those of all that have rows of r in region, in key order. The result is not nil.
func (r *run) selectTables(all []Table, region keyInterval) []*runTable {
	runKeys, selected := keyInterval{appendRunKey(nil, r.id, region.start), appendRunKey(nil, r.id, region.end)}, []*runTable{}
	residents := map[string]*residentTable{}
	for _, previous := range r.tables {
		residents[previous.path] = previous.resident.Load()
	}
	for _, table := range all {
		if table.bounds.overlapsInterval(runKeys) {
			_, keys, _ := cutRunInterval(table.bounds.clipTo(runKeys))
			added := &runTable{keys: keys, path: table.path, sizeBytes: table.SizeBytes}
			added.resident.Store(residents[table.path])
			// Only ingestMerged writes an sstable of several runs, and a compaction divides it.
			added.isUnlocated.Store(getRunID(table.bounds.start) != r.id || getRunID(table.bounds.end) != r.id)
			selected = append(selected, added)
		}
	}
	slices.SortFunc(selected, func(a, b *runTable) int { return bytes.Compare(a.keys.start, b.keys.start) })
	for index := 1; index < len(selected); index++ {
		if selected[index].keys.overlapsInterval(selected[index-1].keys) {
			whole := &runTable{keys: region}
			whole.isUnlocated.Store(true)
			return []*runTable{whole}
		}
	}
	return selected
}
