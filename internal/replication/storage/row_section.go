package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
)

// The rows of the regions are stored only in immutable sequences: runs, and the snapshots in the base. The engine divides
// each into sections, and stores their row counts atomically with them, so that a loss without an error shows. A count
// includes tombstones and the rows that newer runs hide, so a write needs no lookup. Counts are local to the store.
//
// Invariant: unless rows are lost, a section that is checked has at least its count. Releases up to b2df62df ignore the
// sections, and what they have written has none.

const (
	// flushedSectionRowCount bounds the rows of other ranges that the check of one range reads in each run.
	flushedSectionRowCount = 4096
	// The limit grows by tierSectionShift bits with each merge, up to maxSectionTier, which bounds the metadata of a large store.
	tierSectionShift = 3
	maxSectionTier   = 3
)

// rowSection is consecutive rows of one run, or of one snapshot in the base.
type rowSection struct {
	keyInterval
	rowCount int
}

func (s rowSection) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(buffer, s.start), s.end), s.rowCount)
}

// decodeSections does not retain value.
func decodeSections(value []byte) (sections []rowSection, _ error) {
	reader := codec.NewReader(bytes.Clone(value))
	for reader.Len() > 0 && reader.Err() == nil {
		sections = append(sections, rowSection{keyInterval{reader.ReadBytes(), reader.ReadBytes()}, int(reader.ReadUvarint())})
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: row sections of size=%d: %w", ErrCorrupt, len(value), err)
	}
	return sections, nil
}

// sectionBuilder divides ascending rows into sections. The zero value is empty.
type sectionBuilder struct {
	sections []rowSection
	tier     uint64
	// isOpen means that the last section takes further rows.
	isOpen bool
}

func (b *sectionBuilder) addRows(firstKey, lastKey []byte, rowCount int) {
	if !b.isOpen {
		b.sections = append(b.sections, rowSection{keyInterval: keyInterval{start: bytes.Clone(firstKey)}})
	}
	last := &b.sections[len(b.sections)-1]
	last.end, last.rowCount = append(append(last.end[:0], lastKey...), 0), last.rowCount+rowCount
	b.isOpen = last.rowCount < flushedSectionRowCount<<(tierSectionShift*min(b.tier, maxSectionTier))
}

func (b *sectionBuilder) finishSection() { b.isOpen = false }

// storedSection is a section of run, or of the base of column if that is nil.
type storedSection struct {
	rowSection
	column Column
	run    *run
}

// listSections returns the sections that show a loss of rows in keys, ordered by their column and start.
func (v *view) listSections(keys keyInterval) (listed []storedSection, _ error) {
	for id, f := range v.runs.iterateFamilies {
		clipped := keys.clipTo(regions[id.region])
		if bytes.Compare(clipped.start, clipped.end) >= 0 {
			continue
		}
		baseSections, err := readBaseSections(v.iterator, id.column, clipped)
		if err != nil {
			return nil, err
		}
		runSections, err := v.listRunSections(id, f.runs, clipped)
		if err != nil {
			return nil, err
		}
		listed = slices.Concat(listed, baseSections, runSections)
	}
	slices.SortStableFunc(listed, func(a, b storedSection) int {
		return cmp.Or(cmp.Compare(a.column, b.column), bytes.Compare(a.start, b.start))
	})
	return listed, nil
}

// checkSection returns ErrRowMissing or nil. A failed read proves nothing, because the section can have rows of another
// range. The caller's own read of its rows reports that failure.
func (v *view) checkSection(s storedSection) error {
	var rows *source
	if s.run == nil {
		rows = v.newBaseSource(s.column, s.keyInterval, false)
	} else {
		rows = v.newRunSource(s.run, s.keyInterval, nil, false)
	}
	rowCount := 0
	readErr := rows.visitRows(newYieldingVisitor(func(_, _ []byte) bool {
		rowCount++
		return true
	}))
	if readErr != nil || rowCount >= s.rowCount {
		return nil
	}
	return fmt.Errorf("%w: column=%d has row_count=%d from key=%x to key=%x, expected %d", ErrRowMissing, s.column, rowCount, s.start, s.end, s.rowCount)
}
