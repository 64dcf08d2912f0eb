package storage

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/rowpage"
)

// A lookup decodes one page. Those of the archive are larger, because it is read less and its indexes must fit in memory.
const hotPageBytes, archivePageBytes = 4 << 10, 8 << 10

// pageSummary is what a run needs to know of the rows of a page.
type pageSummary struct {
	firstKey, lastKey []byte
	hashes            []filterHash
	suffixes          suffixBounds
}

// addKey leaves lastKey to the caller.
func (s *pageSummary) addKey(key []byte) {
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
	size, limit := builder.GetSize(), hotPageBytes
	if size >= limit && keyspace.IsArchiveKey(nextKey) {
		limit = archivePageBytes
	}
	return size >= limit && (size >= 2*limit || !isInOneAccount(builder.GetLastKey(), nextKey))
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
