package storage

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFlushesSlowDownWhileCompactionsAreBlocked(t *testing.T) {
	const excessCount = 10
	var compactionGate sync.WaitGroup
	compactionGate.Add(1)
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && !strings.Contains(operation.Path, stagingDirectoryName) {
			compactionGate.Wait()
		}
		return nil
	}))
	engine, err := Open(Options{FS: files, Directory: "rows", CacheBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() {
		compactionGate.Done()
		require.NoError(t, engine.Close())
	})
	rows := engine.OpenRange([]byte{5}, []byte{6})
	flushRow := func() {
		rows.Set(ColumnData, []byte{5, 1}, []byte{1})
		flush := engine.BeginFlush([]*Range{rows}, nil)
		require.NoError(t, flush.Write())
		flush.Finish()
	}
	for engine.countSublevels() < slowSublevelCount+excessCount {
		flushRow()
	}
	startTime := time.Now()
	flushRow()
	require.GreaterOrEqual(t, time.Since(startTime), excessCount*sublevelDelay)
}
