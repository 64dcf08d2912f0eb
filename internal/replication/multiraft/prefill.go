package multiraft

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	prefillChunkBytes = 1 << 20
	prefillCacheBytes = 8 << 20
)

// ReadInitialRange returns the rows of an initial range, which the caller closes, and the state
// for its OpenStateMachine. It returns the same content for every replica.
type ReadInitialRange func(descriptor *protocol.Descriptor) (rows *storage.Snapshot, state []byte)

// WritePrefilledStore is WriteManifest for a new cluster whose ranges start with content. After an
// error, directory must be discarded.
func WritePrefilledStore(ctx context.Context, fs vfs.FS, directory string, manifest Manifest, readRange ReadInitialRange) (err error) {
	d := dataDirectory{fs, directory}
	if err := d.createDirectory(); err != nil {
		return err
	}
	engine, err := storage.Open(storage.Options{FS: fs, Directory: d.getPath(storeName, rowsName), CacheBytes: prefillCacheBytes})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	for _, descriptor := range manifest.Descriptors {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := prefillReplica(engine, descriptor, readRange); err != nil {
			return fmt.Errorf("write range %d to directory=%q: %w", descriptor.ID, directory, err)
		}
	}
	flush := engine.BeginFlush(nil, []storage.MetadataWrite{storeMetadata{id: manifest.Store}.newWrite()})
	defer flush.Finish()
	return flush.Write()
}

func prefillReplica(engine *storage.Engine, descriptor *protocol.Descriptor, readRange ReadInitialRange) (err error) {
	rows, state := readRange(descriptor)
	defer rows.Close()
	ingestion := engine.NewIngestion(descriptor.StartKey, descriptor.EndKey)
	var chunk []byte
	for isLast := false; !isLast; {
		if chunk, isLast, err = rows.AppendChunk(chunk[:0], prefillChunkBytes); err != nil {
			return err
		}
		if err := ingestion.AddChunk(chunk); err != nil {
			return err
		}
	}
	return ingestion.Commit([]storage.MetadataWrite{replicaMetadata{descriptor: descriptor, applied: initialPosition, state: state}.newWrite()})
}
