package storage

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// targetFileBytes is the size at which flushes, snapshots and compactions start a new sstable.
const targetFileBytes = 16 << 20

// newPebbleOptions returns the tuning that journal/decisions/storage-engine.md explains.
func (e *Engine) newPebbleOptions() *pebble.Options {
	isDeterministic := e.options.IsDeterministic
	options := &pebble.Options{
		FS:                 e.options.FS,
		Comparer:           newComparer(),
		Cache:              e.cache.Cache,
		Logger:             pebbleLogger{e},
		FormatMajorVersion: pebble.FormatValueSeparation,
		Filters:            map[string]pebble.FilterPolicy{pageFilter{}.Name(): pageFilter{}},
		DisableWAL:         true,
		MemTableSize:       64 << 10,
		MaxOpenFiles:       10_000,

		L0CompactionThreshold:       16,
		L0StopWritesThreshold:       stopSublevelCount,
		L0CompactionFileThreshold:   2000,
		LBaseMaxBytes:               1 << 30,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, max(1, min(4, runtime.GOMAXPROCS(0)/2)) },
		DisableAutomaticCompactions: isDeterministic,
		DisableTableStats:           isDeterministic,

		EventListener: &pebble.EventListener{
			// The read or compaction that finds corruption also returns it as an error.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				e.suspectPaths.Store(info.Path, nil)
				e.abortExcision(info.Details)
			},
			BackgroundError: func(err error) {
				// Deterministic compactions are synchronous, and return their errors. Table statistics
				// find corruption without a DataCorruption event, and leave it to the scrubber.
				if !isDeterministic && !errors.Is(err, pebble.ErrCancelledCompaction) && !pebble.IsCorruptionError(err) {
					e.reportFailure(fmt.Errorf("background job: %w", err))
				}
			},
			CompactionEnd: func(pebble.CompactionInfo) {
				select {
				case e.compactionEnded <- struct{}{}:
				default:
				}
			},
		},
	}
	// Without a WAL, an ingestion that is queued as a memtable would not be durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.FileCacheShards = 4
	// A second compaction starts only when one falls behind, because bursts raise the latency.
	options.Experimental.L0CompactionConcurrency, options.Experimental.CompactionDebtConcurrency = 20, 8<<30
	// An sstable that spanned two tables would keep new evidence out of the last level.
	// One that spanned two columns would expose the metadata to damage in the rows.
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
		if runID, _, isRunKey := cutRunKey(startKey); isRunKey {
			endKey = appendRunKey(nil, runID+1, nil)
		} else if len(startKey) > 1 && Column(startKey[0]) == ColumnData {
			endKey = appendPebbleKey(nil, ColumnData, keyspace.GetTable(startKey[1:]).GetEndKey())
		} else if len(startKey) > 0 && startKey[0] < runColumn {
			endKey = []byte{startKey[0] + 1}
		}
		// The rows of an account share a prefix, which would move their values to value blocks. A lookup would
		// then read two more blocks, and ingestMerged and findDamagedInterval read only values that are in place.
		policy.DisableValueSeparationBySuffix = true
		return policy, endKey, nil
	}
	// Columnar blocks are 3% smaller and cost 13% more CPU, so they suit only a store that is short
	// of disk space (journal/decisions/storage-engine.md).
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	for level := range options.Levels {
		options.TargetFileSizes[level] = targetFileBytes
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      16 << 10,
			IndexBlockSize: 256 << 10,
			FilterPolicy:   filterPolicy,
			Compression:    func() *sstable.CompressionProfile { return sstable.SnappyCompression },
		}
	}
	options.EnsureDefaults()
	return options
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct{ engine *Engine }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.engine.options.Logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.engine.options.Logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.engine.reportFailure(fmt.Errorf(format, arguments...))
}
