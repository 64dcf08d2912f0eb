package storage

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// The sections of a run are one value of the metadata, which lasts as long as the run. No section spans two sstables, so the
// deletion of a masked sstable leaves all visible sections whole. Any other excision first drops those that it cuts.

const (
	// runSectionsTag sorts before the counts of the evidence, so that the sstable of the run list does not enclose those.
	runSectionsTag = 0x01
	// lostRowCount is that of a section in which an input of a merge had lost rows. No run reaches it.
	lostRowCount = math.MaxInt32
)

func getRunSectionsKey(runID uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat(runListKey, []byte{runSectionsTag}), runID)
}

func readRunSections(iterator *pebble.Iterator, runID uint64) ([]rowSection, error) {
	key := appendPebbleKey(nil, columnMetadata, getRunSectionsKey(runID))
	if iterator.SetBounds(key, getSuccessor(key)); !iterator.First() {
		return nil, iterator.Error()
	}
	value, err := iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return decodeSections(value)
}

// takeSectionWrites returns the writes that store the unsaved sections of l, and delete those of the runs that only previous has.
func (l *runList) takeSectionWrites(previous *runList) (writes []MetadataWrite) {
	for id, f := range l.iterateFamilies {
		for _, old := range previous.getFamily(id).runs {
			if !containsRun(f.runs, old.id) {
				writes = append(writes, MetadataWrite{Key: getRunSectionsKey(old.id)})
			}
		}
		for index := range f.runs {
			if r := &f.runs[index]; r.unsavedSections != nil {
				value := []byte{}
				for _, s := range r.unsavedSections {
					value = s.appendTo(value)
				}
				writes, r.unsavedSections = append(writes, MetadataWrite{Key: getRunSectionsKey(r.id), Value: value}), nil
			}
		}
	}
	return writes
}

// listRunSections returns the sections of runs that have a visible part in keys.
func (v *view) listRunSections(id familyID, runs []run, keys keyInterval) (listed []storedSection, _ error) {
	for index := range runs {
		sections, err := readRunSections(v.iterator, runs[index].id)
		if err != nil {
			return nil, err
		}
		for _, s := range sections {
			if s.overlapsInterval(keys) && v.runs.isVisible(id, runs[index].id, s.clipTo(keys)) {
				listed = append(listed, storedSection{s, id.column, &runs[index]})
			}
		}
	}
	return listed, nil
}

// findLostSections returns the sections that pass the losses of the inputs of m on to its output, whose own counts would hide them.
func (e *Engine) findLostSections(m *merge) (lost []rowSection, _ error) {
	stored := e.newView()
	defer stored.closeView()
	sections, err := stored.listRunSections(m.family, m.inputs, regions[m.family.region])
	for _, s := range sections {
		if e.isClosing() {
			return nil, errClosing
		}
		if s.rowCount != lostRowCount {
			lossErr := stored.checkSection(s)
			if lossErr == nil {
				continue
			}
			e.options.Logger.Error("this store has lost rows without a read error; run kalden audit", "error", lossErr)
		}
		for _, part := range stored.runs.appendSegments(nil, s.column, s.start, s.end) {
			if containsRun(part.runs, s.run.id) {
				lost = append(lost, rowSection{part.keyInterval, lostRowCount})
			}
		}
	}
	return lost, err
}

// mayHaveLostRows reports whether a run without a visible sstable should have visible rows. Its removal would hide that loss.
func (e *Engine) mayHaveLostRows(list *runList, id familyID, r run) bool {
	iterator := e.newIterator()
	defer closeIterator(iterator)
	sections, err := readRunSections(iterator, r.id)
	return err != nil || slices.ContainsFunc(sections, func(s rowSection) bool { return list.isVisible(id, r.id, s.keyInterval) })
}

// dropExcisedSections durably drops the visible sections that overlap intervals of Pebble keys. It drops all sections of a
// run if they are unreadable, so that damaged rows can always be excised.
func (e *Engine) dropExcisedSections(intervals Damage) error {
	return e.commitFiles(nil, nil, func(list *runList) (isChanged bool) {
		iterator := e.newIterator()
		defer closeIterator(iterator)
		for id, f := range list.iterateFamilies {
			for index, r := range f.runs {
				isExcised := func(keys keyInterval) bool {
					return intervals.overlapsInterval(keyInterval{appendRunKey(nil, r.id, keys.start), appendRunKey(nil, r.id, keys.end)})
				}
				if !isExcised(regions[id.region]) {
					continue
				}
				sections, err := readRunSections(iterator, r.id)
				kept := slices.DeleteFunc(append([]rowSection{}, sections...), func(s rowSection) bool {
					return isExcised(s.keyInterval) && list.isVisible(id, r.id, s.keyInterval)
				})
				if err != nil || len(kept) < len(sections) {
					f.runs = slices.Clone(f.runs)
					f.runs[index].unsavedSections, isChanged = kept, true
				}
			}
		}
		return isChanged
	})
}
