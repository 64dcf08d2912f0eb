package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// This file lets a range answer a short read from memory, or else outside its own work.

// snapshotViewCount is the number of view slots that the calls of NewAccountSnapshot use in turn.
const snapshotViewCount = 64

// TryInMemory calls read, whose calls of Get and whose scans see only the buffers. It reports whether they
// have had their ordinary results. Each scan must be of one account.
func (r *Range) TryInMemory(read func()) (isComplete bool) {
	r.isMemoryOnly, r.hasSkippedFiles = true, false
	defer func() { r.isMemoryOnly = false }()
	read()
	return !r.hasSkippedFiles
}

// skipFiles replaces the search of everything below the buffers during TryInMemory.
func (r *Range) skipFiles(column Column, startKey, endKey []byte) {
	layers := &r.columns[column]
	if r.hasSkippedFiles = r.hasSkippedFiles || layers.hasPages(); r.hasSkippedFiles || layers.hidesStored {
		return
	}
	stored := r.scanSlot.acquireView(r.engine)
	defer r.scanSlot.releaseView(stored)
	r.hasSkippedFiles = stored.mayHaveRows(column, keyInterval{startKey, endKey})
}

// mayHaveRows consults the bounds and the resident filters of the runs.
func (v *view) mayHaveRows(column Column, keys keyInterval) bool {
	runs, limit := v.runs.findRuns(column, keys.start)
	if !isInOneAccount(keys.start, keys.end) || !bytes.Equal(limitKey(keys.end, limit), keys.end) {
		return true
	}
	v.probe.setKey(keys.start)
	for index := range runs {
		if rows := v.newAccountSource(&runs[index], keys); rows != nil {
			rows.closeSource()
			return true
		}
	}
	return v.mayHaveBaseRow(column, keys.start)
}

// newAccountSource is newRunSource for an ascending scan of the account of v.probe. It also skips a run by its commit timestamps.
func (v *view) newAccountSource(r *run, keys keyInterval) *source {
	rows := v.newRunSource(r, keys, &v.probe, false)
	if rows != nil && r.suffixes.boundsAccount(v.probe.key) && !rows.setBoundKeys(r.suffixes, v.probe.key) {
		rows.closeSource()
		return nil
	}
	return rows
}

// NewAccountSnapshot returns an immutable view for a short read of the account with accountKey, which GetRows serves. Of the
// buffers it copies the account's row of ColumnRetained, and the rows of the other data columns in [startKey, endKey).
// It therefore keeps no buffer in memory, and lacks their other rows.
func (r *Range) NewAccountSnapshot(accountKey, startKey, endKey []byte) *Snapshot {
	e := r.engine
	slot := &e.viewSlots[viewSlotCount-1-preloadViewCount-e.snapshotCount.Add(1)%snapshotViewCount]
	snapshot := &Snapshot{engine: e, stored: slot.acquireView(e), slot: slot, startKey: r.startKey, endKey: r.endKey}
	snapshot.stored.isCountingReads, snapshot.stored.fileReadCount, snapshot.stored.tableReadCount = true, 0, 0
	snapshot.stored.iterator.ResetStats()
	for _, column := range dataColumns {
		source, copied := &r.columns[column], &snapshot.columns[column]
		*copied = layers{activePages: source.activePages, frozenPages: source.frozenPages, hidesStored: source.hidesStored}
		if column == ColumnRetained {
			copied.active, copied.frozen = source.active.copyRow(accountKey), source.frozen.copyRow(accountKey)
		} else {
			source.scanCredit = maxScanCredit
			copied.active, copied.frozen = source.active.copyRows(startKey, endKey), source.frozen.copyRows(startKey, endKey)
		}
		for _, rows := range [...]*buffer{copied.active, copied.frozen} {
			if rows != nil {
				snapshot.copiedBytes += rows.byteCount
			}
		}
	}
	e.resources.Store(snapshot, snapshot.releaseView)
	return snapshot
}

func (b *buffer) copyRow(key []byte) (copied *buffer) {
	if value, found := b.getValue(key); found {
		copied = &buffer{}
		copied.putRow(key, value, value == nil)
	}
	return copied
}

func (b *buffer) copyRows(startKey, endKey []byte) (copied *buffer) {
	for rows := b.seekCursor(startKey, false); rows.isValid(); rows.advanceItem(false) {
		key, value := rows.readRow()
		if bytes.Compare(key, endKey) >= 0 {
			break
		}
		if copied == nil {
			copied = &buffer{}
		}
		copied.putRow(key, value, value == nil)
	}
	return copied
}

// GetRows returns a Range for Get and the scans of the snapshot. It is valid until Close.
func (s *Snapshot) GetRows() *Range {
	slot := &viewSlot{view: s.stored, generation: s.stored.generation}
	return &Range{engine: s.engine, startKey: s.startKey, endKey: s.endKey, columns: s.columns, isReadView: true, getSlot: slot, scanSlot: slot}
}

// GetCopiedBytes returns the memory of the rows that NewAccountSnapshot has copied.
func (s *Snapshot) GetCopiedBytes() int { return s.copiedBytes }

// CountFileReads returns the number of file reads that a result of NewAccountSnapshot has made, whether or not the kernel had cached
// them. A step of a Pebble iterator counts once, even if it has loaded an index block too.
func (s *Snapshot) CountFileReads() uint64 { return s.stored.fileReadCount }

// countIteratorRead follows each step of an iterator of v.
func (v *view) countIteratorRead(iterator *pebble.Iterator) {
	if v.isCountingReads {
		if statistics := iterator.Stats().InternalStats; statistics.BlockBytes > statistics.BlockBytesInCache {
			v.fileReadCount++
		}
		iterator.ResetStats()
	}
}
