package storage

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
)

func TestSortCompactionAndScanYield(t *testing.T) {
	var yieldCount atomic.Int64
	yieldToJobs = func() { yieldCount.Add(1) }
	defer func() { yieldToJobs = eventloop.YieldToJobs }()
	engine := openEngine(t, vfs.NewMem(), true)
	target := engine.OpenRange([]byte("b"), []byte("d"))
	const rowCount, rowBytes = 40_000, 100
	requireYields := func(name string, run func()) {
		yieldCount.Store(0)
		run()
		require.GreaterOrEqual(t, yieldCount.Load(), int64(rowCount*rowBytes/(64<<10)), name)
	}
	for range 2 {
		fillRange(target, rowModel{}, rowCount, strings.Repeat("v", rowBytes))
		requireYields("sort", func() { target.columns[ColumnData].active.sortItems() })
		flushRanges(t, engine, nil, target)
	}
	requireYields("compaction", func() { require.NoError(t, engine.Compact()) })
	requireYields("scan", func() { target.ScanInBackground(ColumnData, func(_, _ []byte) {}, func(bool) {}) })
	require.NoError(t, engine.Close())
}
