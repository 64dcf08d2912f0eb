package storage

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// A statement page reads each run of the archive that has one of its entries. The newest runs therefore merge into one
// recent run, once the reads that this would have saved have moved as many bytes as the merge writes. A ledger
// whose pages nobody reads pays nothing. Until then the smallest runs stay in memory (journal/decisions/recent-run.md).

var archivedAccounts = familyID{ColumnData, archivedAccountRegion}

const (
	// mergeBytesPerRead is the size of a block, and merging it takes about the CPU time of one file read.
	mergeBytesPerRead = 4 << 10
	// A run whose entries span maxAgeFactor times the age of a page's last entry grows no further. Few pages read beyond it.
	maxAgeFactor = 3
	// A sample changes the estimate of that age by at most 1/pageAgeDivisor.
	pageAgeDivisor = 64
	// The merges that are due are examined after each flush, and after every mergeCheckReadCount extra reads.
	mergeCheckReadCount = 1024
	// Resident data blocks take at most Options.CacheBytes divided by smallRunDivisor.
	smallRunDivisor = 2
)

// ScanArchivedEntries is Scan, or ScanReverse, of one account in a result of NewAccountSnapshot. It records how old the last row was.
func (s *Snapshot) ScanArchivedEntries(startKey, endKey []byte, isReverse bool, visit func(key, value []byte) bool) {
	if isReverse {
		s.GetRows().ScanReverse(ColumnData, startKey, endKey, visit)
		return
	}
	var oldestTimestamp uint64
	s.GetRows().Scan(ColumnData, startKey, endKey, func(key, value []byte) bool {
		oldestTimestamp = ^keyspace.GetKeyPrefix(key[len(key)-8:])
		return visit(key, value)
	})
	if runs := s.stored.runs.getFamily(archivedAccounts).runs; len(runs) > 0 && 0 < oldestTimestamp && oldestTimestamp < runs[0].suffixes.highestTimestamp {
		s.engine.recordPageAge(runs[0].suffixes.highestTimestamp - oldestTimestamp)
	}
}

// recordPageAge moves Engine.pageAge toward the median of the ages. Concurrent calls can lose a sample.
func (e *Engine) recordPageAge(age uint64) {
	switch median := e.pageAge.Load(); {
	case median == 0:
		e.pageAge.Store(age)
	case age > median:
		e.pageAge.Store(median + min(age-median, median/pageAgeDivisor+1))
	default:
		e.pageAge.Store(median - min(median-age, median/pageAgeDivisor+1))
	}
}

// recordTableRead precedes the reads of table by a scan from the newest entry of an account down.
func (v *view) recordTableRead(table *runTable, resident *residentTable) {
	if !v.isCountingReads || resident != nil && resident.blocks != nil {
		return
	}
	if v.tableReadCount++; v.tableReadCount > 1 {
		table.extraReadCount.Add(1)
	}
	table.isReadByPages.Store(true)
}

// admitSmallRuns gives what remains of the budget, up to a share of it, to the data blocks of the smallest runs that pages have read.
func (u *residencyUpdate) admitSmallRuns(runs []run) {
	budgetBytes := min(u.budgetBytes, u.engine.options.CacheBytes/smallRunDivisor)
	for _, r := range slices.SortedStableFunc(slices.Values(runs), func(a, b run) int { return cmp.Compare(a.byteCount, b.byteCount) }) {
		for _, table := range r.tables {
			if !u.isIndexed[table] {
				continue
			}
			resident := *table.resident.Load()
			if int64(table.sizeBytes) > budgetBytes || int64(r.byteCount) > u.engine.options.CacheBytes/smallRunDivisor {
				resident.blocks = nil
			} else if resident.blocks == nil && table.isReadByPages.Load() && len(resident.index) > 0 && !u.engine.isClosing() {
				if blocks, err := resident.reader.readBlocks(nil, resident.index); err == nil {
					resident.blocks = blocks
				}
			}
			budgetBytes -= int64(len(resident.blocks))
			table.resident.Store(&resident)
		}
	}
}

// recordExtraReads follows a snapshot that has read tableReadCount sstables.
func (e *Engine) recordExtraReads(tableReadCount uint64) {
	if tableReadCount < 2 {
		return
	}
	if total := e.extraReadCount.Add(tableReadCount - 1); total%mergeCheckReadCount < tableReadCount-1 && !e.HasSuspectTables() {
		e.runInBackground(e.maintainRuns)
	}
}

// findRecentMerge returns the merge of the most runs that their extra reads have paid for, or nil. One such merge runs at a time.
func (m *merger) findRecentMerge(list *runList, pageAge, maxBytes uint64) *merge {
	if slices.ContainsFunc(m.merges, func(running *merge) bool { return running.isRecent }) {
		return nil
	}
	var inputs []run
	var byteCount, readCount uint64
	runs := list.getFamily(archivedAccounts).runs
	for index, r := range runs {
		if byteCount += r.byteCount; byteCount > maxBytes || m.isMerging(r) || r.suffixes.measureSpan()/maxAgeFactor > pageAge {
			break
		}
		var runReadCount uint64
		for _, table := range r.tables {
			runReadCount += table.extraReadCount.Load()
		}
		// The reads of newer runs pay for no older one that pages do not reach.
		if readCount += runReadCount; index > 0 && runReadCount > 0 && readCount*mergeBytesPerRead >= byteCount {
			inputs = runs[:index+1]
		}
	}
	if inputs == nil {
		return nil
	}
	visitTables(inputs, func(_ uint64, table *runTable) { table.extraReadCount.Store(0) }) // A merge that fails is paid for again.
	return &merge{family: archivedAccounts, inputs: inputs, isRecent: true}
}
