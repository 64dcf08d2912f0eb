package keyindex

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The keys of a segment of an import have the same first 32 bits, and so the same fence.
func TestKeyWithTheFenceOfABlockIsSearchedExactly(t *testing.T) {
	const segmentStart, step = 12345 << (prefixBitCount - 32), 4
	prefixes := []uint64{1}
	for index := range uint64(30_000) {
		prefixes = append(prefixes, segmentStart+step*index)
	}
	encoded := encodeRun(coverage{span{0, prefixLimit}, 0, 1}, prefixes)
	require.Equal(t, encoded.fences[1], encoded.fences[2], "several blocks must start within the segment")
	x := &Index{}
	x.setPartitions(partitionList{{encoded}})
	for offset := range uint64(step * 31_000) {
		lookups := []Lookup{{prefix: segmentStart + offset}}
		if x.RunLookups(lookups); lookups[0].isMatch != (offset%step == 0 && offset < step*30_000) {
			t.Fatalf("offset=%d has isMatch=%t", offset, lookups[0].isMatch)
		}
	}
}
