package storage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/kalden/kalden/internal/base/codec"
)

// baseSpan is the span of a snapshot whose archived entries are in the base.
type baseSpan struct {
	keyInterval
	suffixes suffixBounds
}

// baseSpans lets a read of newer entries skip the base. It is sorted and disjoint, and a change replaces the slice.
type baseSpans []baseSpan

func (s baseSpans) searchSpan(key []byte) int {
	return sort.Search(len(s), func(index int) bool { return bytes.Compare(key, s[index].end) < 0 })
}

// getSuffixes returns the bounds of the base's rows in keys. Outside the regions, flushes add rows to the base.
func (s baseSpans) getSuffixes(column Column, keys keyInterval) suffixBounds {
	if region, _ := findRegion(column, keys.start); region == noRegion {
		return unknownSuffixBounds
	}
	if index := s.searchSpan(keys.start); index < len(s) && s[index].containsKey(keys.start) && bytes.Compare(keys.end, s[index].end) <= 0 {
		return s[index].suffixes
	}
	return unknownSuffixBounds
}

// removeOverlaps forgets the spans that overlap keys, and reports whether there were any.
func (s *baseSpans) removeOverlaps(keys keyInterval) (isChanged bool) {
	previousCount := len(*s)
	*s = slices.DeleteFunc(slices.Clone(*s), func(span baseSpan) bool { return span.overlapsInterval(keys) })
	return len(*s) < previousCount
}

// addSpan requires that added overlaps no span.
func (s *baseSpans) addSpan(added baseSpan) {
	*s = slices.Insert(slices.Clone(*s), s.searchSpan(added.start), added)
}

func (s baseSpans) appendTo(buffer []byte) []byte {
	for _, span := range s {
		buffer = span.suffixes.appendTo(codec.AppendBytes(codec.AppendBytes(buffer, span.start), span.end))
	}
	return buffer
}

func readBaseSpans(reader *codec.Reader) (spans baseSpans) {
	for reader.Len() > 0 {
		spans = append(spans, baseSpan{keyInterval{reader.ReadBytes(), reader.ReadBytes()}, readSuffixBounds(reader)})
	}
	return spans
}
