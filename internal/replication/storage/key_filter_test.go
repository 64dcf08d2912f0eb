package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestKeyFilterNeverHidesARow(t *testing.T) {
	for _, isDeterministic := range []bool{true, false} {
		engine := openEngine(t, vfs.NewMem(), isDeterministic)
		rows := engine.OpenRange([]byte("a"), []byte("b"))
		getKey := func(index int) []byte { return fmt.Appendf(nil, "a%d", index) }
		hadFilter := false
		for index := range 20_000 {
			_, found := rows.Get(ColumnData, getKey(index))
			require.False(t, found)
			rows.Set(ColumnData, getKey(index), []byte("value"))
			for _, written := range []int{index, index / 2, max(index-100, 0)} {
				_, found = rows.Get(ColumnData, getKey(written))
				require.True(t, found, "index=%d written=%d", index, written)
			}
			if hadFilter = hadFilter || rows.filters[ColumnData].filter != nil; index%3000 == 0 {
				flushRanges(t, engine, nil, rows)
			}
		}
		require.True(t, hadFilter)
		flushRanges(t, engine, nil, rows)
		flushRanges(t, engine, nil, rows)
		require.Nil(t, rows.filters[ColumnData].filter, "an unused filter is dropped")
		require.Zero(t, engine.filters.reservedBytes)
		require.NoError(t, engine.Close())
	}
}

func TestSplitKeepsTheKeyFilterOnBothSides(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), true)
	left := engine.OpenRange([]byte("a"), []byte("b"))
	getKey := func(index int) []byte { return fmt.Appendf(nil, "a%04d", index) }
	for index := range 2000 {
		left.Get(ColumnData, getKey(index))
		left.Set(ColumnData, getKey(index), []byte("value"))
	}
	right := left.Split(getKey(1000))
	require.NotNil(t, right.filters[ColumnData].filter)
	for index := range 2000 {
		_, found := []*Range{left, right}[index/1000].Get(ColumnData, getKey(index))
		require.True(t, found, "index=%d", index)
	}
	require.NoError(t, engine.Close())
}

func TestClearedColumnKeepsItsFilterWhileAnotherIsRead(t *testing.T) {
	engine := openEngine(t, vfs.NewMem(), true)
	rows := engine.OpenRange([]byte("a"), []byte("b"))
	for index := range 2000 {
		rows.Get(ColumnData, fmt.Appendf(nil, "a%d", index))
		rows.Set(ColumnData, fmt.Appendf(nil, "a%d", index), []byte("value"))
	}
	rows.ClearColumn(ColumnData)
	for range 3 {
		rows.Get(ColumnOdd, []byte("a"))
		flushRanges(t, engine, nil, rows)
	}
	require.NotNil(t, rows.filters[ColumnData].filter)
	flushRanges(t, engine, nil, rows)
	require.Zero(t, engine.filters.reservedBytes)
	require.NoError(t, engine.Close())
}
