package storage

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/kalden/kalden/internal/base/rowpage"
)

const runIndexBlockBytes = 16 << 10

// runWriter stages ascending rows as sstables of a packed run.
type runWriter struct {
	tables tableWriter
	runID  uint64
	// policy is nil for sstables without filters. filter is that of the current sstable.
	policy   pebble.FilterPolicy
	filter   pebble.FilterWriter
	suffixes suffixBounds
	sections sectionBuilder
	// builder has the rows of pending.
	builder rowpage.Builder
	pending page
}

func (e *Engine) newRunWriter(runID uint64, policy pebble.FilterPolicy) *runWriter {
	w := &runWriter{tables: e.newTableWriter(), runID: runID, policy: policy}
	options := &w.tables.options
	// Each page is a block, and is compressed already.
	options.BlockSize, options.IndexBlockSize, options.Compression, options.FilterPolicy = 1, runIndexBlockBytes, sstable.NoCompression, nil
	return w
}

// addRow adds a row, or a tombstone if value is nil.
func (w *runWriter) addRow(key, value []byte) error {
	if isPageFull(&w.builder, key) {
		if err := w.finishPage(); err != nil {
			return err
		}
	}
	w.builder.AddRow(key, value)
	w.pending.addKey(key)
	return nil
}

func (w *runWriter) finishPage() error {
	if w.builder.GetSize() == 0 {
		return nil
	}
	p := &w.pending
	p.lastKey = append(p.lastKey[:0], w.builder.GetLastKey()...)
	p.content = w.builder.FinishPage(p.content[:0])
	err := w.writePage(p)
	p.hashes, p.suffixes, p.rowCount = p.hashes[:0], suffixBounds{}, 0
	return err
}

// writePage requires that no row is pending.
func (w *runWriter) writePage(p *page) error {
	if w.tables.isFileFull() {
		if err := w.tables.finishFile(); err != nil {
			return err
		}
	}
	if w.policy != nil {
		if w.tables.file == nil {
			w.filter = w.policy.NewWriter(pebble.TableFilter)
			w.tables.options.FilterPolicy = pageFilter{w.filter}
		}
		for index := range p.hashes {
			w.filter.AddKey(p.hashes[index][:])
		}
	}
	if w.tables.file == nil {
		w.sections.finishSection()
	}
	w.sections.addRows(p.firstKey, p.lastKey, p.rowCount)
	w.suffixes.addBounds(p.suffixes)
	w.tables.pebbleKey = appendPageKey(w.tables.pebbleKey[:0], w.runID, p.firstKey, p.lastKey)
	return w.tables.addRow(w.tables.pebbleKey, p.content)
}

// finishFile syncs and closes the current sstable, if any.
func (w *runWriter) finishFile() error {
	if err := w.finishPage(); err != nil {
		return err
	}
	return w.tables.finishFile()
}

// addOutput records the finished sstables of w.
func (r *run) addOutput(w *runWriter) {
	r.byteCount += w.tables.writtenBytes
	r.suffixes.addBounds(w.suffixes)
	r.unsavedSections = append(r.unsavedSections, w.sections.sections...)
}
