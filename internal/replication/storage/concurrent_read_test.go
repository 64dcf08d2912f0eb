package storage

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestConcurrentReadsSeeFlushedAndBufferedRows(t *testing.T) {
	const rowCount = 300
	engine := openEngine(t, vfs.NewMem(), false)
	rows := engine.OpenRange([]byte("a"), []byte("b"))
	getKey := func(index int) []byte { return fmt.Appendf(nil, "a%03d", index) }
	expected := make([]string, rowCount+20)
	for index := range rowCount {
		rows.Set(ColumnData, getKey(index), getKey(index))
		if expected[index] = string(getKey(index)) + string(getKey(index)); index == rowCount/2 {
			flushRanges(t, engine, nil, rows)
		}
	}
	actual := make([]string, len(expected))
	var viewCount atomic.Int64
	rows.ReadConcurrently(len(expected), func(view *Range, index int) {
		if view != rows {
			viewCount.Add(1)
		} else {
			time.Sleep(3 * slowReadDuration)
		}
		value, _ := view.Get(ColumnData, getKey(index))
		actual[index] += string(value)
		view.ScanPrepended(ColumnData, getKey(index), getKey(index+1), func(_, value []byte) bool {
			actual[index] += string(value)
			return false
		})
	})
	require.Equal(t, expected, actual)
	require.EqualValues(t, len(expected)-1, viewCount.Load())
	require.NoError(t, engine.Close())
}
