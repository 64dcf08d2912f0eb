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
	// tailDivisor gives the share of appended rows that the next flush's late rows are expected to overlap,
	// unless those of this flush show a backlog.
	tailDivisor = 16
)

// flushPart is either the rows or the pages of a frozen buffer in one region, or between regions. Its keys are clipped to that.
type flushPart struct {
	frozenBuffer
	// output is nil for the base.
	output *run
}

func (p *flushPart) getRunID() uint64 {
	if p.output == nil {
		return 0
	}
	return p.output.id
}

// listItems returns the latest item of each key of the part, in key order.
func (p *flushPart) listItems() []item {
	var items []item
	if p.hasTree {
		p.updateTree()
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
	case p.output != nil:
		return section{runID: p.output.id}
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

// flushOutput identifies a new run of a flush. The pages of a family have their own, which is the older one.
type flushOutput struct {
	familyID
	hasPages bool
}

// listParts divides the buffers, and returns the new runs.
func (f *Flush) listParts() (parts []flushPart, outputs map[flushOutput]*run) {
	outputs = map[flushOutput]*run{}
	addRunPart := func(part flushPart, id flushOutput) {
		if outputs[id] == nil {
			for _, hasPages := range [...]bool{true, false} {
				runID := f.engine.lastRunID.Add(1)
				outputs[flushOutput{id.familyID, hasPages}] = &run{id: runID, sequence: runID}
			}
		}
		part.output = outputs[id]
		parts = append(parts, part)
	}
	for _, frozen := range f.buffers {
		for startKey := frozen.startKey; bytes.Compare(startKey, frozen.endKey) < 0; {
			region, limit := findRegion(frozen.column, startKey)
			rows := flushPart{frozenBuffer: frozen}
			rows.startKey, rows.endKey, rows.pages = startKey, limitKey(frozen.endKey, limit), nil
			if startKey = rows.endKey; region == noRegion {
				parts = append(parts, rows)
				continue
			}
			addRunPart(rows, flushOutput{familyID{frozen.column, region}, false})
			rest := rows
			if rest.buffer = (&buffer{}); frozen.isCleared {
				parts = append(parts, rest)
			}
			if rest.pages = frozen.pages.findBatches(keyInterval{rest.startKey, rest.endKey}); len(rest.pages) > 0 {
				rest.buffer = &buffer{byteCount: rest.pages.sumBytes()}
				addRunPart(rest, flushOutput{familyID{frozen.column, region}, true})
			}
		}
	}
	slices.SortFunc(parts, func(a, b flushPart) int {
		return cmp.Or(cmp.Compare(a.getRunID(), b.getRunID()), cmp.Compare(a.column, b.column), bytes.Compare(a.startKey, b.startKey))
	})
	return parts, outputs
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
	parts, outputs := f.listParts()
	groups := groupParts(parts)
	writers := make([]groupWriter, len(groups))
	var tasks errgroup.Group
	tasks.SetLimit(flushConcurrency)
	if f.engine.options.IsDeterministic {
		tasks.SetLimit(1)
	}
	for index, group := range groups {
		writers[index] = f.engine.newGroupWriter(&group[0])
		tasks.Go(func() error { return writers[index].writeParts(group) })
	}
	err := tasks.Wait()
	if err == nil {
		var paths []string
		changes := rowCounts{}
		for index, writer := range writers {
			for changed, change := range writer.countChanges {
				changes[changed] += change
			}
			if paths = append(paths, writer.paths...); writer.rows != nil {
				groups[index][0].output.addOutput(writer.rows)
			}
		}
		err = f.engine.writeFiles(paths, f.metadata, countChange{f.listClearedKeys(), changes, f.describeBaseChange()}, func(list *runList) bool { return f.changeRuns(list, outputs) })
	}
	if err != nil {
		for _, writer := range writers {
			writer.removeFiles()
		}
		return fmt.Errorf("flush bufferCount=%d: %w", len(f.buffers), err)
	}
	return nil
}

// listClearedKeys returns the spans whose ColumnData the flush replaces.
func (f *Flush) listClearedKeys() (cleared []keyInterval) {
	for _, frozen := range f.buffers {
		if frozen.isCleared && frozen.column == ColumnData {
			cleared = append(cleared, keyInterval{frozen.startKey, frozen.endKey})
		}
	}
	return cleared
}

func (f *Flush) describeBaseChange() (change baseChange) {
	for _, frozen := range f.buffers {
		if frozen.isCleared {
			change.clearColumn(frozen.column, keyInterval{frozen.startKey, frozen.endKey})
		}
	}
	return change
}

// changeRuns masks the cleared spans, and then adds the new runs.
func (f *Flush) changeRuns(list *runList, outputs map[flushOutput]*run) (isChanged bool) {
	for _, frozen := range f.buffers {
		if frozen.isCleared && list.maskSpan(frozen.column, frozen.startKey, frozen.endKey) {
			isChanged, f.engine.merger.hasGarbage = true, true
		}
	}
	for id, output := range outputs {
		if output.byteCount > 0 {
			list.getFamily(id.familyID).replaceRuns(nil, *output)
			isChanged = true
		}
	}
	return isChanged
}

// groupWriter writes the parts that share sstables.
type groupWriter struct {
	*tableWriter
	// rows is nil for the base.
	rows *runWriter
	// countChanges is nil for a run.
	countChanges rowCounts
}

func (e *Engine) newGroupWriter(first *flushPart) groupWriter {
	if first.output == nil {
		return groupWriter{tableWriter: new(e.newTableWriter()), countChanges: rowCounts{}}
	}
	policy := filterPolicy
	if region, _ := findRegion(first.column, first.startKey); region == accountRegion {
		policy = largeFilterPolicy
	}
	rows := e.newRunWriter(first.output.id, policy)
	return groupWriter{tableWriter: &rows.tables, rows: rows}
}

func (w groupWriter) writeParts(group []flushPart) error {
	if w.rows != nil {
		for index := range group {
			if err := group[index].writeToRun(w.rows); err != nil {
				return err
			}
		}
		return w.rows.finishFile()
	}
	base := baseProbe{iterator: w.engine.newIterator()}
	defer closeIterator(base.iterator)
	for index := range group {
		if err := group[index].writeToBase(w.tableWriter, &base, w.countChanges); err != nil {
			return err
		}
	}
	return w.finishFile()
}

func (p *flushPart) writeToRun(writer *runWriter) error {
	keys := keyInterval{p.startKey, p.endKey}
	for _, added := range p.pages.listPages(keys) {
		if err := writer.addPage(added, keys); err != nil {
			return err
		}
	}
	items := p.listItems()
	for index, location := range items {
		p.prefetchRecord(items[min(index+prefetchDistance, len(items)-1)])
		if err := writer.addRow(p.readRecord(location)); err != nil {
			return err
		}
	}
	return nil
}

func (p *flushPart) writeToBase(writer *tableWriter, base *baseProbe, countChanges rowCounts) error {
	if p.isCleared {
		if err := writer.deleteRange(p.column, p.startKey, p.endKey); err != nil {
			return err
		}
	}
	items := p.listItems()
	headCount, tailStart := 0, 0
	if p.getSection() == evidenceSection && p.byteCount >= separateFileBytes {
		headCount = p.countLateItems(writer.engine, items)
		tailStart = len(items) - min(max(len(items)/tailDivisor, 2*headCount), len(items)/2)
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
		if writer.pebbleKey = appendPebbleKey(writer.pebbleKey[:0], p.column, key); isCountedRow(p.column, key) {
			// Evidence is mostly appended, so this probe rarely seeks.
			if wasStored := !p.isCleared && base.mayContain(writer.pebbleKey); value != nil && !wasStored {
				countChanges[findBucket(key)]++
			} else if value == nil && wasStored {
				countChanges[findBucket(key)]--
			}
		}
		if value != nil || base.mayContain(writer.pebbleKey) {
			if err := writer.addRow(writer.pebbleKey, value); err != nil {
				return err
			}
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
