package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/base/keyspace"
)

const (
	// separateFileBytes is the buffer size from which a range gets sstables of its own, which
	// can be deleted whole when the range is cleared or removed.
	separateFileBytes = 1 << 20
	flushConcurrency  = 2
	// tailDivisor gives the share of appended rows that the next flush's late rows are expected to overlap.
	tailDivisor = 16
)

// flushPart is the rows of a frozen buffer in one region, or between regions. Its keys are clipped to that.
type flushPart struct {
	frozenBuffer
	// runID is zero for the base.
	runID uint64
}

// listItems returns the latest item of each key of the part, in key order.
func (p *flushPart) listItems() []item {
	var items []item
	if p.hasTree {
		items = p.listOrderedItems()
	} else {
		items = p.sortItems()
	}
	return items[p.searchItems(items, p.startKey):p.searchItems(items, p.endKey)]
}

func (p *flushPart) searchItems(items []item, key []byte) int {
	return sort.Search(len(items), func(index int) bool { return p.compareKey(items[index], key) >= 0 })
}

// getSection returns what the parts of one sstable have in common. A compaction rewrites all sstables that its input
// encloses, and the tombstones of locks start one after each flush, so no sstable of the base spans two columns or the evidence.
func (p *flushPart) getSection() section {
	switch {
	case p.runID != 0:
		return section{runID: p.runID}
	case p.column != ColumnData || bytes.Compare(p.startKey, keyspace.TableEvidence.GetStartKey()) < 0:
		return section{column: p.column}
	case bytes.Compare(p.startKey, keyspace.TableEvidence.GetEndKey()) < 0:
		return evidenceSection
	default:
		return section{column: p.column, table: keyspace.TableJournal}
	}
}

type section struct {
	runID  uint64
	column Column
	table  keyspace.Table
}

var evidenceSection = section{column: ColumnData, table: keyspace.TableEvidence}

// listParts divides the buffers, and returns the ID of the new run of each family that they touch.
func (f *Flush) listParts() (parts []flushPart, runIDs map[familyID]uint64) {
	runIDs = map[familyID]uint64{}
	for _, frozen := range f.buffers {
		for startKey := frozen.startKey; bytes.Compare(startKey, frozen.endKey) < 0; {
			region, limit := findRegion(frozen.column, startKey)
			part := flushPart{frozenBuffer: frozen}
			part.startKey, part.endKey = startKey, limitKey(frozen.endKey, limit)
			if startKey = part.endKey; region != noRegion && frozen.isCleared {
				deletion := part
				deletion.buffer = &buffer{}
				parts, part.isCleared = append(parts, deletion), false
			}
			if id := (familyID{frozen.column, region}); region != noRegion {
				if runIDs[id] == 0 {
					runIDs[id] = f.engine.lastRunID.Add(1)
				}
				part.runID = runIDs[id]
			}
			parts = append(parts, part)
		}
	}
	slices.SortFunc(parts, func(a, b flushPart) int {
		return cmp.Or(cmp.Compare(a.runID, b.runID), cmp.Compare(a.column, b.column), bytes.Compare(a.startKey, b.startKey))
	})
	return parts, runIDs
}

// groupParts partitions sorted parts into groups that share sstables.
func groupParts(parts []flushPart) (groups [][]flushPart) {
	groupBytes := 0
	for index := range parts {
		part := &parts[index]
		if index > 0 && groupBytes < targetFileBytes && max(part.byteCount, parts[index-1].byteCount) < separateFileBytes &&
			part.getSection() == parts[index-1].getSection() {
			groups[len(groups)-1] = append(groups[len(groups)-1], *part)
			groupBytes += part.byteCount
		} else {
			groups, groupBytes = append(groups, []flushPart{*part}), part.byteCount
		}
	}
	return groups
}

// Write stores the buffers and the metadata atomically. It runs outside the loop.
func (f *Flush) Write() error {
	f.engine.waitForCompactions()
	parts, runIDs := f.listParts()
	groups := groupParts(parts)
	writers := make([]tableWriter, len(groups))
	var tasks errgroup.Group
	tasks.SetLimit(flushConcurrency)
	if f.engine.options.IsDeterministic {
		tasks.SetLimit(1)
	}
	for index, group := range groups {
		region, _ := findRegion(group[0].column, group[0].startKey)
		writers[index] = tableWriter{engine: f.engine, isRun: group[0].runID != 0, hasLargeFilters: group[0].runID != 0 && region == accountRegion}
		tasks.Go(func() error { return writeGroup(&writers[index], group) })
	}
	err := tasks.Wait()
	if err == nil {
		var paths []string
		runBytes := map[uint64]uint64{}
		for index, writer := range writers {
			paths = append(paths, writer.paths...)
			runBytes[groups[index][0].runID] += writer.writtenBytes
		}
		err = f.engine.writeFiles(paths, f.metadata, func(list *runList) bool { return f.changeRuns(list, runIDs, runBytes) })
	}
	if err != nil {
		for index := range writers {
			writers[index].removeFiles()
		}
		return fmt.Errorf("flush bufferCount=%d: %w", len(f.buffers), err)
	}
	return nil
}

// changeRuns masks the cleared spans, and then adds the new runs.
func (f *Flush) changeRuns(list *runList, runIDs map[familyID]uint64, runBytes map[uint64]uint64) (isChanged bool) {
	for _, frozen := range f.buffers {
		if frozen.isCleared && list.maskSpan(frozen.column, frozen.startKey, frozen.endKey) {
			isChanged, f.engine.merger.hasGarbage = true, true
		}
	}
	for id, runID := range runIDs {
		if runBytes[runID] > 0 {
			list.getFamily(id).replaceRuns(nil, run{id: runID, sequence: runID, byteCount: runBytes[runID]})
			isChanged = true
		}
	}
	return isChanged
}

func writeGroup(writer *tableWriter, group []flushPart) error {
	base := baseProbe{iterator: writer.engine.newIterator()}
	defer closeIterator(base.iterator)
	for index := range group {
		if err := group[index].writePart(writer, &base); err != nil {
			return err
		}
	}
	return writer.finishFile()
}

func (p *flushPart) writePart(writer *tableWriter, base *baseProbe) error {
	if p.isCleared {
		if err := writer.deleteRange(p.column, p.startKey, p.endKey); err != nil {
			return err
		}
	}
	items := p.listItems()
	headCount, tailStart := 0, 0
	if p.getSection() == evidenceSection && p.byteCount >= separateFileBytes {
		headCount, tailStart = p.countLateItems(writer.engine, items), len(items)-len(items)/tailDivisor
	}
	for index, location := range items {
		p.prefetchRecord(items[min(index+prefetchDistance, len(items)-1)])
		key, value := p.readRecord(location)
		// The range deletion of a cleared part would overlap a second sstable.
		if (writer.isFileFull() || index > 0 && (index == headCount || index == tailStart)) && !p.isCleared {
			if err := writer.finishFile(); err != nil {
				return err
			}
		}
		// The sealer has read most evidence from the buffer. A compaction will read the head and the tail.
		writer.isRarelyRead = headCount <= index && index < tailStart
		var err error
		if p.runID != 0 {
			err = writer.addRunRow(p.runID, key, value)
		} else if writer.pebbleKey = appendPebbleKey(writer.pebbleKey[:0], p.column, key); value != nil || base.mayContain(writer.pebbleKey) {
			err = writer.addRow(writer.pebbleKey, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countLateItems returns the number of items up to the last stored key of the part. They get an sstable
// of their own, as does the tail, so that a compaction rewrites only those two and not the rest.
func (p *flushPart) countLateItems(engine *Engine, items []item) int {
	stored := engine.newIterator()
	defer closeIterator(stored)
	if stored.SetBounds(appendPebbleKey(nil, p.column, p.startKey), appendPebbleKey(nil, p.column, p.endKey)); !stored.Last() {
		return 0
	}
	return p.searchItems(items, getSuccessor(stored.Key()[1:]))
}

// baseProbe looks up ascending keys, so that a row that was created and deleted between two flushes needs no tombstone.
type baseProbe struct {
	iterator  *pebble.Iterator
	hasSought bool
}

// mayContain is true for all keys after a failed seek.
func (b *baseProbe) mayContain(pebbleKey []byte) bool {
	if !b.hasSought || b.iterator.Valid() && bytes.Compare(b.iterator.Key(), pebbleKey) < 0 {
		b.hasSought = true
		b.iterator.SeekGE(pebbleKey)
	}
	return b.iterator.Error() != nil || b.iterator.Valid() && bytes.Equal(b.iterator.Key(), pebbleKey)
}
