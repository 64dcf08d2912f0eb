package storage

import "github.com/cockroachdb/pebble/v2/sstable/block"

// PrefetchAccount asks the operating system for the blocks that probably hold the newest row of an account, or if
// isHistory all its entries, and does not wait for them. It is safe on any goroutine, also after Close.
func (r *Range) PrefetchAccount(accountKey []byte, isHistory bool) {
	list, filters := r.engine.runs.Load(), r.engine.runFilters.getSet()
	pebbleKey, isFound := make([]byte, 0, runPrefixBytes+len(accountKey)), false
	for _, column := range [...]Column{ColumnData, ColumnOdd, ColumnRetained} {
		if column == ColumnRetained && isFound {
			return
		}
		runs, _ := list.findRuns(column, accountKey)
		for _, candidate := range runs {
			pebbleKey = appendRunKey(pebbleKey[:0], candidate.id, accountKey)
			if _, table := filters.findTable(candidate.id, pebbleKey); table != nil {
				if handle, isUnique := table.findBlock(candidate.id, pebbleKey); isUnique {
					table.reader.prefetchBlock(handle)
				}
				if isFound = true; !isHistory || column == ColumnRetained {
					break
				}
			}
		}
	}
}

func (s *sharedReader) prefetchBlock(handle block.Handle) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.reader != nil {
		_ = s.file.Prefetch(int64(handle.Offset), int64(handle.Length+block.TrailerLen)) // The read reports any failure.
	}
}
