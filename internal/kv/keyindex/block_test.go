package keyindex

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// drawPrefixes returns ascending prefixes in clusters of different densities.
func drawPrefixes(t *rapid.T) (prefixes []uint64) {
	random := newRandom(rapid.Uint64().Draw(t, "seed"))
	for range rapid.IntRange(1, 4).Draw(t, "clusterCount") {
		width := uint64(1) << rapid.IntRange(0, prefixBitCount).Draw(t, "widthBitCount")
		start := rapid.Uint64Range(0, prefixLimit-width).Draw(t, "start")
		for range rapid.SampledFrom([]int{1, 2, 70, 3000, 20_000}).Draw(t, "count") {
			prefixes = append(prefixes, start+random.Uint64N(width))
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

func TestBlockHoldsExactlyItsPrefixes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefixes := drawPrefixes(t)
		encoded, rest := encodeBlock(prefixes)
		expected := prefixes[:len(prefixes)-len(rest)]
		require.True(t, slices.Equal(expected, encoded.appendPrefixes(nil, span{0, prefixLimit})))
		for _, prefix := range expected {
			for _, probe := range []uint64{prefix - 1, prefix, prefix + 1, prefix + 1000, prefix * 2} {
				if _, isMember := slices.BinarySearch(expected, probe); isMember != encoded.containsPrefix(probe) {
					t.Fatalf("containsPrefix(%d) is not %t", probe, isMember)
				}
			}
		}
	})
}

func TestPagesOfRunYieldEachPrefixOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefixes := drawPrefixes(t)
		encoded := encodeRun(coverage{span{0, prefixLimit}, 0, 1}, prefixes)
		var actual []uint64
		cut := prefixes[len(prefixes)/2]
		for _, selected := range []span{{0, cut}, {cut, prefixLimit}} {
			for !selected.isEmpty() {
				next, err := (&pageReader{runs: []*run{encoded}}).readPage(selected)
				require.NoError(t, err)
				actual, selected.start = append(actual, next.prefixes...), next.end
			}
		}
		require.True(t, slices.Equal(prefixes, actual))
		x := &Index{}
		x.setPartitions(partitionList{{encoded}})
		for index := 0; index < len(prefixes); index += 7 {
			lookups := []Lookup{{prefix: prefixes[index]}}
			if x.RunLookups(lookups); !lookups[0].isMatch {
				t.Fatalf("prefix=%d is reported as absent", prefixes[index])
			}
		}
	})
}

func TestSpanOmitsDividedPrefixes(t *testing.T) {
	table := keyspace.TableRequest
	require.Equal(t, span{0, prefixLimit}, newSpan(table.GetStartKey(), table.GetEndKey()))
	require.Equal(t, span{5, 9}, newSpan(GetLowestKey(5), GetLowestKey(9)))
	require.Equal(t, span{6, 9}, newSpan(append(GetLowestKey(5), 0), append(GetLowestKey(9), 0)))
	require.Equal(t, span{prefixLimit / 4, prefixLimit / 2}, newSpan([]byte{byte(table), 0x40}, []byte{byte(table), 0x80}))
}
