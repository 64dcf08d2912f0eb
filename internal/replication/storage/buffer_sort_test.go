package storage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortByPrefixIsStableWhereverPrefixesDiffer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for equalBits := range 97 {
		items := make([]item, random.IntN(3000))
		for index := range items {
			items[index] = item{random.Uint64() >> equalBits, random.Uint32() >> max(equalBits-64, 0), uint32(index)}
			if index%3 == 2 {
				items[index].prefix = items[random.IntN(index)].prefix
			}
		}
		expected := slices.Clone(items)
		slices.SortStableFunc(expected, item.comparePrefix)
		sortByPrefix(items, make([]item, len(items)))
		require.Equal(t, expected, items, "equalBits=%d", equalBits)
	}
}
