package storage

import (
	"bytes"
	"sync"

	"github.com/kalden/kalden/internal/base/rowpage"
)

// record is a page or, if that is nil, one row. The value of a tombstone is nil.
type record struct{ page, key, value []byte }

// recordReader returns, in the order of a scan, the records that have its rows. Each is valid until the next call.
// Only a page can have rows outside the keys of the scan.
type recordReader interface {
	readRecord() (next record, found bool, err error)
}

// source returns the rows of a recordReader.
type source struct {
	// key and value are the current row, and are valid until the next call of readRow.
	key, value []byte
	reader     recordReader
	keys       keyInterval
	isReverse  bool
	// minKey is keys.start until an ascending scan has reached it.
	minKey []byte
	page   rowpage.Reader
	// A descending scan copies the rows of a page to copiedBytes, and removes them from the end of copiedRows.
	copiedRows  []record
	copiedBytes []byte
	// runReader is the reader of a run, and boundKeys has the possible keys of a source that has not been read yet.
	runReader runCursor
	boundKeys []byte
}

var sourcePool = sync.Pool{New: func() any { return new(source) }}

// newSource retains keys. The caller sets the reader, and must call closeSource.
func newSource(keys keyInterval, isReverse bool) *source {
	s := sourcePool.Get().(*source)
	s.keys, s.isReverse, s.minKey = keys, isReverse, keys.start
	return s
}

// newRunSource returns nil if the run is known to have no row in keys. probe may be nil.
func (v *view) newRunSource(r *run, keys keyInterval, probe *filterProbe, isReverse bool) *source {
	tables := r.findTables(keys)
	if len(tables) == 0 || len(tables) == 1 && probe.isAbsent(r.id, tables[0].resident.Load()) {
		return nil
	}
	s := newSource(keys, isReverse)
	s.runReader.openRun(v, r.id, tables, keys, probe, isReverse)
	s.reader = &s.runReader
	return s
}

// setBoundKeys sets the key of an unread source to the first that suffixes allow for the account. It reports whether they allow any in s.keys.
func (s *source) setBoundKeys(suffixes suffixBounds, accountKey []byte) bool {
	s.boundKeys = suffixes.appendBoundKeys(s.boundKeys[:0], accountKey)
	lowestKey, highestKey := s.boundKeys[:len(s.boundKeys)/2], s.boundKeys[len(s.boundKeys)/2:]
	if s.key = lowestKey; s.isReverse {
		s.key = highestKey
	}
	return bytes.Compare(highestKey, s.keys.start) >= 0 && bytes.Compare(lowestKey, s.keys.end) < 0
}

func (s *source) closeSource() {
	s.runReader.closeRun()
	s.page.ClosePage()
	s.key, s.value, s.reader, s.copiedRows = nil, nil, nil, s.copiedRows[:0]
	sourcePool.Put(s)
}

// readRow must not be called again after it has returned false.
func (s *source) readRow() (found bool, err error) {
	for {
		if s.page.SeekRow(s.minKey) {
			s.key, s.value, s.minKey = s.page.Key, s.page.Value, nil
			return bytes.Compare(s.key, s.keys.end) < 0, nil
		}
		if err := s.page.Err(); err != nil {
			return false, err
		}
		if last := len(s.copiedRows) - 1; last >= 0 {
			s.key, s.value, s.copiedRows = s.copiedRows[last].key, s.copiedRows[last].value, s.copiedRows[:last]
			return true, nil
		}
		next, found, err := s.reader.readRecord()
		if !found || next.page == nil {
			s.key, s.value = next.key, next.value
			return found, err
		}
		if s.page.OpenPage(next.page); s.isReverse {
			s.copyRows()
		}
	}
}

func (s *source) copyRows() {
	s.copiedBytes = s.copiedBytes[:0]
	copyBytes := func(content []byte) []byte {
		if content == nil {
			return nil
		}
		s.copiedBytes = append(s.copiedBytes, content...)
		return s.copiedBytes[len(s.copiedBytes)-len(content) : len(s.copiedBytes) : len(s.copiedBytes)]
	}
	for s.page.ReadRow() {
		if s.keys.containsKey(s.page.Key) {
			s.copiedRows = append(s.copiedRows, record{key: copyBytes(s.page.Key), value: copyBytes(s.page.Value)})
		}
	}
}

// visitRows calls visit for each row, tombstones included, until it returns false. It closes s, which may be nil.
func (s *source) visitRows(visit func(key, value []byte) bool) error {
	if s == nil {
		return nil
	}
	defer s.closeSource()
	for {
		if found, err := s.readRow(); !found || !visit(s.key, s.value) {
			return err
		}
	}
}

// baseReader is the recordReader of the base.
type baseReader struct {
	view                 *view
	isReverse, hasSought bool
}

// newBaseSource uses the iterator of v.
func (v *view) newBaseSource(column Column, keys keyInterval, isReverse bool) *source {
	v.pebbleKey, v.boundKey = appendPebbleKey(v.pebbleKey[:0], column, keys.start), appendPebbleKey(v.boundKey[:0], column, keys.end)
	v.iterator.SetBounds(v.pebbleKey, v.boundKey)
	s := newSource(keys, isReverse)
	v.base, s.reader = baseReader{view: v, isReverse: isReverse}, &v.base
	return s
}

func (r *baseReader) readRecord() (_ record, found bool, _ error) {
	iterator := r.view.iterator
	switch {
	case r.hasSought:
		found = stepIterator(iterator, r.isReverse)
	case r.isReverse:
		found = iterator.Last()
	default:
		found = iterator.First()
	}
	r.view.countIteratorRead(iterator)
	if r.hasSought = true; !found {
		return record{}, false, iterator.Error()
	}
	value, err := iterator.ValueAndErr()
	if value == nil {
		value = []byte{}
	}
	return record{key: iterator.Key()[1:], value: value}, err == nil, err
}
