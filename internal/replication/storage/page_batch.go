package storage

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/rowpage"
)

// PageBatch is an immutable sequence of pages of archived rows, which a flush writes without encoding them again.
type PageBatch struct {
	pages []page
	// keys is the least interval that has all rows.
	keys      keyInterval
	byteCount int
}

// pageOverheadBytes estimates the memory of a page besides its content and its hashes.
const pageOverheadBytes = 200

// DecodePages copies the output of a PageEncoder. It returns nil unless the pages are well-formed, and
// their rows have ascending archive keys, are no tombstones and satisfy isValidRow.
func DecodePages(encoded []byte, isValidRow func(key, value []byte) bool) *PageBatch {
	batch := &PageBatch{}
	var rows rowpage.Reader
	var summary pageSummary
	for reader := codec.NewReader(bytes.Clone(encoded)); reader.Len() > 0; {
		content := reader.ReadBytes()
		summary.hashes, summary.suffixes, summary.rowCount = summary.hashes[:0], suffixBounds{}, 0
		for rows.OpenPage(content); rows.ReadRow(); summary.lastKey = append(summary.lastKey[:0], rows.Key...) {
			if bytes.Compare(summary.lastKey, rows.Key) >= 0 || !keyspace.IsArchiveKey(rows.Key) || rows.Value == nil || !isValidRow(rows.Key, rows.Value) {
				return nil
			}
			summary.addKey(rows.Key)
		}
		if reader.Err() != nil || rows.Err() != nil || len(summary.hashes) == 0 {
			return nil
		}
		batch.pages = append(batch.pages, page{pageSummary{bytes.Clone(summary.firstKey), bytes.Clone(summary.lastKey), slices.Clone(summary.hashes), summary.suffixes, summary.rowCount}, content})
		batch.byteCount += len(content) + len(summary.hashes)*len(filterHash{}) + pageOverheadBytes
	}
	if len(batch.pages) > 0 {
		batch.keys = keyInterval{batch.pages[0].firstKey, getSuccessor(summary.lastKey)}
	}
	return batch
}

// SetPages is Set of each row of batch that is inside the span. column must not be ColumnLock.
func (r *Range) SetPages(column Column, batch *PageBatch) {
	layers, keys := &r.columns[column], batch.keys.clipTo(keyInterval{r.startKey, r.endKey})
	if bytes.Compare(keys.start, keys.end) >= 0 {
		return
	}
	// A page would neither hide the buffered rows, nor share a run with the pages that it overlaps.
	if layers.active.hasRowIn(keys) || layers.frozen.hasRowIn(keys) || len(layers.activePages.findBatches(batch.keys)) > 0 {
		batch.visitRows(keys, func(key, value []byte) { r.Set(column, key, value) })
		return
	}
	if filter := r.filters[column]; filter != nil {
		batch.visitRows(keys, func(key, _ []byte) { filter.addKey(key) })
	}
	layers.activePages = slices.Insert(slices.Clip(layers.activePages), layers.activePages.searchBatch(batch.keys.start), batch)
}

func (b *PageBatch) visitRows(keys keyInterval, visit func(key, value []byte)) {
	_ = pageBatches{b}.newSource(keys, false).visitRows(func(key, value []byte) bool { // DecodePages has read the same pages.
		visit(key, value)
		return true
	})
}

// pageBatches is sorted and disjoint, and a change replaces the slice. Both sides of a split
// keep a batch that has rows of both, so the keys of a read or a flush must be inside the span.
type pageBatches []*PageBatch

func (b pageBatches) searchBatch(key []byte) int {
	return sort.Search(len(b), func(index int) bool { return bytes.Compare(key, b[index].keys.end) < 0 })
}

func (b pageBatches) findBatches(keys keyInterval) pageBatches {
	b = b[b.searchBatch(keys.start):]
	return b[:sort.Search(len(b), func(index int) bool { return bytes.Compare(keys.end, b[index].keys.start) <= 0 })]
}

func (b pageBatches) sumBytes() (byteCount int) {
	for _, batch := range b {
		byteCount += batch.byteCount
	}
	return byteCount
}

// listPages returns the pages that can have rows in keys.
func (b pageBatches) listPages(keys keyInterval) (found []*page) {
	for _, batch := range b.findBatches(keys) {
		index := sort.Search(len(batch.pages), func(index int) bool { return bytes.Compare(keys.start, batch.pages[index].lastKey) <= 0 })
		for ; index < len(batch.pages) && bytes.Compare(batch.pages[index].firstKey, keys.end) < 0; index++ {
			found = append(found, &batch.pages[index])
		}
	}
	return found
}

// newSource returns nil if no page can have a row in keys.
func (b pageBatches) newSource(keys keyInterval, isReverse bool) *source {
	return newPageSource(b.listPages(keys), keys, isReverse)
}

func newPageSource(pages []*page, keys keyInterval, isReverse bool) *source {
	if len(pages) == 0 {
		return nil
	}
	if isReverse {
		slices.Reverse(pages)
	}
	s := newSource(keys, isReverse)
	s.reader = &pageReader{pages}
	return s
}

// pageReader is the recordReader of pages in memory.
type pageReader struct{ remaining []*page }

func (r *pageReader) readRecord() (next record, found bool, _ error) {
	if found = len(r.remaining) > 0; found {
		next.page, r.remaining = r.remaining[0].content, r.remaining[1:]
	}
	return next, found, nil
}

// addPage adds the rows of p that are in keys.
func (w *runWriter) addPage(p *page, keys keyInterval) (err error) {
	if keys.containsKey(p.firstKey) && keys.containsKey(p.lastKey) {
		if err := w.finishPage(); err != nil {
			return err
		}
		return w.writePage(p)
	}
	readErr := newPageSource([]*page{p}, keys, false).visitRows(func(key, value []byte) bool {
		err = w.addRow(key, value)
		return err == nil
	})
	return errors.Join(err, readErr)
}
