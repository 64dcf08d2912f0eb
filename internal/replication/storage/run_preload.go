package storage

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// This file looks up accounts in the runs before their range needs them, and on another thread. The result describes only
// immutable runs, so no write can outdate it. Reads still consult the buffers first, and the base last.

const (
	// preloadSlotCount exceeds the accounts that miss the cache during one replication.
	preloadSlotCount = 1 << 13
	// preloadViewCount is the number of view slots that concurrent calls of PreloadAccounts use in turn.
	preloadViewCount = 16
)

type preloadTable [preloadSlotCount]atomic.Pointer[preloadedAccount]

func (t *preloadTable) getSlot(accountKey []byte) *atomic.Pointer[preloadedAccount] {
	return &t[xxhash.Sum64(accountKey)%preloadSlotCount]
}

// preloadedAccount is immutable once it is in a preloadTable.
type preloadedAccount struct {
	accountKey []byte
	runs       *runList
	columns    [len(preloadedColumns)]preloadedColumn
}

// preloadedColumns has the periods first, because an entry makes the account's row unnecessary.
var preloadedColumns = [...]Column{ColumnData, ColumnOdd, ColumnRetained}

// preloadedColumn states that the absentCount newest runs of a column have no row of the account. Unless key is
// nil, it is the first of them in the next run. The value of a tombstone is nil.
type preloadedColumn struct {
	absentCount int
	key, value  []byte
}

// findPreloaded returns what is known of the account with which key starts.
func (v *view) findPreloaded(column Column, key []byte) preloadedColumn {
	table, columnIndex := v.preloads.Load(), slices.Index(preloadedColumns[:], column)
	if table == nil || columnIndex < 0 {
		return preloadedColumn{}
	}
	accountKey := key[:measureAccountKey(key)]
	if found := table.getSlot(accountKey).Load(); found != nil && found.runs == v.runs && bytes.Equal(found.accountKey, accountKey) {
		return found.columns[columnIndex]
	}
	return preloadedColumn{}
}

// PreloadAccounts makes the next read of the newest row of each account fast. It waits for the disk about
// once. It is safe on any goroutine, also after the Range is closed.
func (r *Range) PreloadAccounts(accountKeys [][]byte) {
	e := r.engine
	if e.preloads.Load() == nil {
		e.preloads.CompareAndSwap(nil, new(preloadTable))
	}
	slot := &e.viewSlots[viewSlotCount-1-e.preloadCount.Add(1)%preloadViewCount]
	stored := slot.acquireView(e)
	defer slot.releaseView(stored)
	accounts := make([]*preloadedAccount, len(accountKeys))
	for index, accountKey := range accountKeys {
		accounts[index] = &preloadedAccount{accountKey: bytes.Clone(accountKey), runs: stored.runs}
		stored.searchColumns(accounts[index], func(_ *preloadedColumn, rows *source) (isAbsent bool) {
			if resident := rows.runReader.tables[0].resident.Load(); resident != nil && len(accountKeys) > 1 {
				resident.prefetchRow(accountKey)
			}
			rows.closeSource()
			return false
		})
	}
	for _, account := range accounts {
		stored.searchColumns(account, readFirstRow)
		e.preloads.Load().getSlot(account.accountKey).Store(account)
	}
}

// searchColumns advances each column of account over the runs that lack it. For a run that passes
// its filter it calls examine, which must close rows.
func (v *view) searchColumns(account *preloadedAccount, examine func(target *preloadedColumn, rows *source) (isAbsent bool)) {
	v.probe.setKey(account.accountKey)
	v.rowKeys = append(append(v.rowKeys[:0], account.accountKey[:len(account.accountKey)-1]...), 1) // An account key ends in a zero byte.
	hasEntry := false
	for columnIndex, column := range preloadedColumns {
		if column == ColumnRetained && hasEntry {
			return
		}
		target := &account.columns[columnIndex]
		for runs, _ := v.runs.findRuns(column, account.accountKey); target.absentCount < len(runs); target.absentCount++ {
			rows := v.newRunSource(&runs[target.absentCount], keyInterval{account.accountKey, v.rowKeys}, &v.probe, false)
			if rows != nil && !examine(target, rows) {
				hasEntry = true
				break
			}
		}
	}
}

// readFirstRow sets no row after an error, which the range's own read then reports.
func readFirstRow(target *preloadedColumn, rows *source) (isAbsent bool) {
	err := rows.visitRows(func(key, value []byte) bool {
		row := slices.Concat(key, value)
		if target.key = row[:len(key)]; value != nil {
			target.value = row[len(key):]
		}
		return false
	})
	return err == nil && target.key == nil
}

func (t *residentTable) prefetchRow(key []byte) {
	if index := t.searchIndex(key); index < len(t.index) {
		t.reader.prefetchBlocks(t.index[index : index+1])
	}
}
