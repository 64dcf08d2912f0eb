package storage

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Each section of the base is a value of the metadata, under its column and end. A write that clears a span deletes the sections that overlap it.

// baseSectionsTag sorts after the counts of the evidence.
const baseSectionsTag = 0x10

// archivedBaseTier gives the snapshot of a cold range the sections of a run of its size.
const archivedBaseTier = 2

func getBaseSectionKey(column Column, endKey []byte) []byte {
	return slices.Concat(runListKey, []byte{baseSectionsTag, byte(column)}, endKey)
}

// readBaseSections returns the sections that overlap keys.
func readBaseSections(iterator *pebble.Iterator, column Column, keys keyInterval) (listed []storedSection, _ error) {
	lowerKey, upperKey := getBaseSectionKey(column, getSuccessor(keys.start)), getBaseSectionKey(column+1, nil)
	iterator.SetBounds(appendPebbleKey(nil, columnMetadata, lowerKey), appendPebbleKey(nil, columnMetadata, upperKey))
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		sections, err := decodeSections(iterator.Value())
		if err != nil || len(sections) == 0 || bytes.Compare(sections[0].start, keys.end) >= 0 {
			return listed, err
		}
		listed = append(listed, storedSection{rowSection: sections[0], column: column})
	}
	return listed, iterator.Error()
}

// baseChange describes a write that clears spans of the base, and then adds the rows of snapshots. The zero value changes nothing.
type baseChange struct {
	cleared  [columnLimit][]keyInterval
	builders [columnLimit][len(regions)]sectionBuilder
}

func (c *baseChange) clearColumn(column Column, keys keyInterval) {
	c.cleared[column] = append(c.cleared[column], keys)
}

// beginSnapshot clears keys in all columns. The snapshots of one write must ascend.
func (c *baseChange) beginSnapshot(keys keyInterval) {
	for _, column := range dataColumns {
		c.clearColumn(column, keys)
		for region := range regions {
			c.builders[column][region].finishSection()
		}
	}
}

func (c *baseChange) addRow(column Column, key []byte) {
	if region, _ := findRegion(column, key); region != noRegion {
		builder := &c.builders[column][region]
		if isArchiveRegion(region) {
			builder.tier = archivedBaseTier
		}
		builder.addRows(key, key, 1)
	}
}

// stageBaseSections adds the sections after change to writer. It runs before that write, while nothing else changes the base.
// A failed read deletes all sections of its column, so damaged rows can always be replaced.
func (e *Engine) stageBaseSections(writer *tableWriter, change *baseChange) error {
	iterator := e.newIterator()
	defer closeIterator(iterator)
	var writes []MetadataWrite
	for _, column := range dataColumns {
		for _, keys := range change.cleared[column] {
			cleared, readErr := readBaseSections(iterator, column, keys)
			if readErr != nil {
				if err := writer.deleteRange(columnMetadata, getBaseSectionKey(column, nil), getBaseSectionKey(column+1, nil)); err != nil {
					return err
				}
				break
			}
			for _, s := range cleared {
				writes = append(writes, MetadataWrite{Key: getBaseSectionKey(column, s.end)})
			}
		}
		for _, builder := range change.builders[column] {
			for _, s := range builder.sections {
				writes = append(writes, MetadataWrite{Key: getBaseSectionKey(column, s.end), Value: s.appendTo(nil)})
			}
		}
	}
	return writer.addMetadata(writes)
}
