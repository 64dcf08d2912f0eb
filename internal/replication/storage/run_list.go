package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/kalden/kalden/internal/base/codec"
)

// runListKey is the metadata key of the run list. The store's own keys sort before it.
var runListKey = []byte{0xff}

// run is an immutable set of rows of one column and region, from all ranges of the store. Its sstables
// overlap no others, so Pebble adds them to its last level and never compacts them.
type run struct {
	id uint64
	// sequence orders the runs by age. It is the highest of the flushes and snapshots that went into this one, and taken from the IDs.
	sequence uint64
	// tier counts the merges that the run's rows have been through.
	tier      uint64
	byteCount uint64
	suffixes  suffixBounds
	// tables is sorted and disjoint. It is not stored, and is nil until locateTables has run.
	tables []*runTable
	// unsavedSections is nil in a published list. commitFiles stores any other value.
	unsavedSections []rowSection
}

// mask deletes the rows in its keys from the runs up to sequence.
type mask struct {
	keyInterval
	sequence uint64
}

// family is the runs of one column and region. They hide the base, which is the rows under the column's own Pebble keys.
type family struct {
	// runs is newest first. masks is sorted and disjoint. A change replaces the slice.
	runs  []run
	masks []mask
}

type familyID struct {
	column Column
	region int
}

// runList is the families of a store. It is immutable once an Engine has published it.
type runList struct {
	families  [columnLimit][len(regions)]family
	lastID    uint64
	baseSpans baseSpans
}

func (l *runList) getFamily(id familyID) *family { return &l.families[id.column][id.region] }

func (l *runList) iterateFamilies(yield func(familyID, *family) bool) {
	for _, column := range dataColumns {
		for region := range regions {
			if !yield(familyID{column, region}, &l.families[column][region]) {
				return
			}
		}
	}
}

// findRuns returns the runs that can hold key, and the key at which that result ends, or nil if it does not.
// A result ends with its region at the latest: a mask that storage format 3 has written can start or end beyond that.
func (l *runList) findRuns(column Column, key []byte) (runs []run, endKey []byte) {
	region, endKey := findRegion(column, key)
	if region == noRegion {
		return nil, endKey
	}
	f := &l.families[column][region]
	index := sort.Search(len(f.masks), func(index int) bool { return bytes.Compare(key, f.masks[index].end) < 0 })
	if index == len(f.masks) {
		return f.runs, endKey
	}
	found := &f.masks[index]
	if bytes.Compare(key, found.start) < 0 {
		return f.runs, limitKey(endKey, found.start)
	}
	return f.runs[:sort.Search(len(f.runs), func(index int) bool { return f.runs[index].sequence <= found.sequence })], limitKey(endKey, found.end)
}

// segment is a key interval in which the same runs are visible.
type segment struct {
	keyInterval
	runs []run
}

// appendSegments appends the segments that cover [startKey, endKey), in key order.
func (l *runList) appendSegments(segments []segment, column Column, startKey, endKey []byte) []segment {
	for bytes.Compare(startKey, endKey) < 0 {
		runs, limit := l.findRuns(column, startKey)
		limit = limitKey(endKey, limit)
		segments, startKey = append(segments, segment{keyInterval{startKey, limit}, runs}), limit
	}
	return segments
}

// maskSpan deletes [startKey, endKey) from all present runs of column.
func (l *runList) maskSpan(column Column, startKey, endKey []byte) (isChanged bool) {
	for region, bounds := range regions {
		f := &l.families[column][region]
		if keys := bounds.clipTo(keyInterval{startKey, endKey}); len(f.runs) > 0 && bytes.Compare(keys.start, keys.end) < 0 {
			f.addMask(mask{keyInterval{bytes.Clone(keys.start), bytes.Clone(keys.end)}, f.runs[0].sequence})
			isChanged = true
		}
	}
	return isChanged
}

// addMask requires that no mask has a higher sequence than added.
func (f *family) addMask(added mask) {
	var before, after []mask
	for _, old := range f.masks {
		if bytes.Compare(old.start, added.start) < 0 {
			before = append(before, mask{keyInterval{old.start, limitKey(old.end, added.start)}, old.sequence})
		}
		if bytes.Compare(old.end, added.end) > 0 {
			after = append(after, mask{keyInterval{slices.MaxFunc([][]byte{old.start, added.end}, bytes.Compare), old.end}, old.sequence})
		}
	}
	f.masks = slices.Concat(before, []mask{added}, after)
}

// replaceRuns removes the runs with the IDs of removed, adds added, and drops the masks that then delete nothing.
func (f *family) replaceRuns(removed []run, added ...run) {
	f.runs = slices.DeleteFunc(slices.Concat(f.runs, added), func(r run) bool { return containsRun(removed, r.id) })
	slices.SortFunc(f.runs, func(a, b run) int { return cmp.Compare(b.sequence, a.sequence) })
	f.masks = slices.DeleteFunc(slices.Clone(f.masks), func(m mask) bool { return len(f.runs) == 0 || m.sequence < f.runs[len(f.runs)-1].sequence })
}

func containsRun(runs []run, id uint64) bool {
	return slices.ContainsFunc(runs, func(r run) bool { return r.id == id })
}

// newWrite encodes the list.
func (l *runList) newWrite() MetadataWrite {
	value := codec.AppendUvarint(nil, l.lastID)
	for _, f := range l.iterateFamilies {
		value = codec.AppendUvarint(value, len(f.runs))
		for _, r := range f.runs {
			for _, field := range [...]uint64{r.id, r.sequence, r.tier, r.byteCount} {
				value = codec.AppendUvarint(value, field)
			}
			value = r.suffixes.appendTo(value)
		}
		value = codec.AppendUvarint(value, len(f.masks))
		for _, m := range f.masks {
			value = codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(value, m.start), m.end), m.sequence)
		}
	}
	return MetadataWrite{Key: runListKey, Value: l.baseSpans.appendTo(value)}
}

// decodeRunList returns a list that aliases value. A list that precedes packed runs has no suffix bounds, and
// one family for the whole archive, whose runs then belong to both of its regions.
func decodeRunList(value []byte) (*runList, error) {
	reader := codec.NewReader(value)
	list := &runList{lastID: reader.ReadUvarint()}
	for id, f := range list.iterateFamilies {
		if id.region == archivedRequestRegion && !isPackedRun(list.lastID) {
			*f = list.families[id.column][archivedAccountRegion]
			continue
		}
		for range reader.ReadCount() {
			r := run{id: reader.ReadUvarint(), sequence: reader.ReadUvarint(), tier: reader.ReadUvarint(), byteCount: reader.ReadUvarint(), suffixes: unknownSuffixBounds}
			if isPackedRun(list.lastID) {
				r.suffixes = readSuffixBounds(&reader)
			}
			f.runs = append(f.runs, r)
		}
		for range reader.ReadCount() {
			f.masks = append(f.masks, mask{keyInterval{reader.ReadBytes(), reader.ReadBytes()}, reader.ReadUvarint()})
		}
	}
	list.baseSpans = readBaseSpans(&reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: run list of size=%d: %w", ErrCorrupt, len(value), err)
	}
	return list, nil
}

// loadRunList finds no list in a store of format 1, all of whose rows are therefore in the base.
func (e *Engine) loadRunList() error {
	list := &runList{}
	err := e.scanMetadata(runListKey, getSuccessor(runListKey), func(_, value []byte) (err error) {
		list, err = decodeRunList(bytes.Clone(value))
		return err
	})
	if err == nil {
		e.locateTables(list)
		e.runs.Store(list)
		e.lastRunID.Store(max(list.lastID, firstPackedRunID))
	}
	return err
}

// commitFiles atomically and durably adds staged sstables, writes metadata, and applies change to the
// run list. change reports whether it has modified its argument. After an error the caller removes paths.
func (e *Engine) commitFiles(paths []string, metadata []MetadataWrite, change func(*runList) bool) error {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	list, writer := *e.runs.Load(), e.newTableWriter()
	isChanged := change(&list)
	if isChanged {
		list.lastID = e.lastRunID.Load()
		metadata = append(slices.Concat(metadata, list.takeSectionWrites(e.runs.Load())), list.newWrite())
	}
	err := writer.addMetadata(metadata)
	if err == nil {
		err = e.ingestFiles(slices.Concat(paths, writer.paths))
	}
	if err != nil {
		writer.removeFiles()
		return err
	}
	if isChanged {
		e.locateTables(&list)
		e.runs.Store(&list)
	}
	e.invalidateViews()
	e.waitForFileDeletions()
	return nil
}

// maskSpans returns a change for commitFiles that deletes spans from the runs of all columns.
func (e *Engine) maskSpans(spans ...Span) func(*runList) bool {
	return func(list *runList) (isChanged bool) {
		for _, span := range spans {
			isChanged = list.baseSpans.removeOverlaps(keyInterval{span.StartKey, span.EndKey}) || isChanged
			for _, column := range dataColumns {
				isChanged = list.maskSpan(column, span.StartKey, span.EndKey) || isChanged
			}
		}
		e.merger.hasGarbage = e.merger.hasGarbage || isChanged
		return isChanged
	}
}
