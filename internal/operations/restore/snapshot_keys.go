package restore

import (
	"context"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

const stagedPrefixBatchSize = 1 << 15

// keyIndexBuilder writes the key index of a cluster without history. Only that index lets the cluster accept a new request key.
type keyIndexBuilder struct {
	snapshot *statesnapshot.Snapshot
	// replayedKeys has the requests after the snapshot, which are the period with the ID startTimestamp.
	replayedKeys       keyindex.PrefixSource
	startTimestamp     uint64
	temporaryDirectory string
}

// writeIndex stores the index of the request ranges in manifest.
func (b *keyIndexBuilder) writeIndex(ctx context.Context, fs vfs.FS, dataDirectory string, manifest multiraft.Manifest) error {
	snapshot := b.snapshot.WithWorkerCount(1) // A merge holds the current chunk of each run.
	prefill := keyindex.Prefill{
		FS: fs, Directory: fs.PathJoin(multiraft.GetStoreDirectory(fs, dataDirectory), keyindex.DirectoryName), StoreID: manifest.Store,
		History: keyindex.History{}.AddPeriod(b.snapshot.CutoffTimestamp).AddPeriod(b.startTimestamp),
		Sources: []keyindex.PrefixSource{b.replayedKeys}, TemporaryDirectory: b.temporaryDirectory,
	}
	for _, run := range b.snapshot.KeyRuns {
		prefill.Sources = append(prefill.Sources, func(start, end uint64, visit func([]uint64) error) error {
			return snapshot.VisitKeyPrefixes(ctx, run, start, end, visit)
		})
	}
	return prefill.WriteRanges(manifest.Descriptors, runtime.GOMAXPROCS(0))
}

// newStagedKeySource returns the archived request keys of a Staging whose writes are finished.
func newStagedKeySource(staged *logapply.Staging) keyindex.PrefixSource {
	return func(start, end uint64, visit func([]uint64) error) (err error) {
		var prefixes []uint64
		startKey, endKey := keyspace.AppendArchiveKey(nil, keyindex.GetLowestKey(start)), keyspace.AppendArchiveKey(nil, keyindex.GetLowestKey(end))
		staged.ScanRows(startKey, endKey, func(key, _ []byte) bool {
			if prefixes = append(prefixes, keyindex.GetPrefix(keyspace.GetHotKey(key))); len(prefixes) == stagedPrefixBatchSize {
				prefixes, err = nil, visit(prefixes)
			}
			return err == nil
		})
		if err != nil {
			return err
		}
		return visit(prefixes)
	}
}
