package storage

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/rowpage"
)

// pageBytes is the size of a page before compression. A lookup decodes one page.
const pageBytes = 4 << 10

// pageSummary is what a run needs to know of the rows of a page.
type pageSummary struct {
	firstKey, lastKey []byte
	hashes            []filterHash
	suffixes          suffixBounds
	rowCount          int
}

// addKey leaves lastKey to the caller.
func (s *pageSummary) addKey(key []byte) {
	s.rowCount++
	filterKey := key
	if accountLength := measureAccountKey(key); accountLength > 0 {
		filterKey = key[:accountLength]
		s.suffixes.addKey(key, accountLength)
	}
	if len(s.hashes) == 0 {
		s.firstKey = append(s.firstKey[:0], key...)
	}
	if hash := computeFilterHash(filterKey); len(s.hashes) == 0 || hash != s.hashes[len(s.hashes)-1] {
		s.hashes = append(s.hashes, hash)
	}
}

// page is an output of rowpage.Builder.
type page struct {
	pageSummary
	content []byte
}

// isPageFull reports whether nextKey starts a new page. The rows of an account share one, up to twice the usual size.
func isPageFull(builder *rowpage.Builder, nextKey []byte) bool {
	size := builder.GetSize()
	return size >= pageBytes && (size >= 2*pageBytes || !isInOneAccount(builder.GetLastKey(), nextKey))
}

// PageEncoder packs ascending rows into length-prefixed pages, for DecodePages. The zero value is empty.
type PageEncoder struct {
	builder          rowpage.Builder
	encoded, content []byte
}

// AddRow copies a row.
func (e *PageEncoder) AddRow(key, value []byte) {
	if isPageFull(&e.builder, key) {
		e.FinishPages()
	}
	e.builder.AddRow(key, value)
}

// FinishPages returns the pages of all rows.
func (e *PageEncoder) FinishPages() []byte {
	if e.builder.GetSize() > 0 {
		e.content = e.builder.FinishPage(e.content[:0])
		e.encoded = codec.AppendBytes(e.encoded, e.content)
	}
	return e.encoded
}
