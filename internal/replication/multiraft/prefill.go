package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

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
func WritePrefilledStore(ctx context.Context, fs vfs.FS, directory string, manifest Manifest, readRange ReadInitialRange, fail func(error)) error {
	return PrefillStore(fs, directory, manifest, fail, func(writeReplica WriteReplica) error {
		for _, descriptor := range manifest.Descriptors {
			if err := ctx.Err(); err != nil {
				return err
			}
			rows, state := readRange(descriptor)
			if err := writeReplica(descriptor, state, func(addChunk func([]byte) error) error { return VisitChunks(rows, addChunk) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// VisitChunks passes all of rows to visit, which must not keep a chunk, and closes it.
func VisitChunks(rows *storage.Snapshot, visit func(chunk []byte) error) (err error) {
	defer rows.Close()
	var chunk []byte
	for isLast := false; !isLast && err == nil; {
		if chunk, isLast, err = rows.AppendChunk(chunk[:0], prefillChunkBytes); err == nil {
			err = visit(chunk)
		}
	}
	return err
}

// WriteReplica stores an initial range, whose chunks readRows yields. A nil state selects that of Manifest.States.
// It may be called concurrently.
type WriteReplica func(descriptor *protocol.Descriptor, state []byte, readRows func(addChunk func([]byte) error) error) error

// CheckUnusedDirectory fails if a node has run on directory, or if it has the manifest of WriteManifest.
func CheckUnusedDirectory(fs vfs.FS, directory string) error {
	d := dataDirectory{fs, directory}
	for _, path := range []string{d.getPath(storeName, logName), d.getPath(storeName, retiredMarkerName), d.getPath(manifestName)} {
		if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("path=%q belongs to an existing store", path))
		}
	}
	return nil
}

// CheckPrefilledStore fails if directory has no files of rows.
func CheckPrefilledStore(fs vfs.FS, directory string) error {
	path := dataDirectory{fs, directory}.getPath(storeName, rowsName)
	names, err := fs.List(path)
	if err == nil && len(names) == 0 {
		return fmt.Errorf("directory=%q is empty", path)
	}
	return err
}

// PrefillStore replaces the store in directory, which must pass CheckUnusedDirectory, by one with the replicas that
// fill writes. fail is that of storage.Options.
func PrefillStore(fs vfs.FS, directory string, manifest Manifest, fail func(error), fill func(WriteReplica) error) (err error) {
	if err := CheckUnusedDirectory(fs, directory); err != nil {
		return err
	}
	d := dataDirectory{fs, directory}
	if err := errors.Join(fs.RemoveAll(d.getPath(storeName, rowsName)), d.createDirectory()); err != nil {
		return err
	}
	engine, err := storage.Open(storage.Options{FS: fs, Directory: d.getPath(storeName, rowsName), CacheBytes: prefillCacheBytes, Fail: fail})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	var commitMutex sync.Mutex
	err = fill(func(descriptor *protocol.Descriptor, state []byte, readRows func(func([]byte) error) error) error {
		if state == nil {
			state = manifest.States[descriptor.ID]
		}
		ingestion := engine.NewIngestion(descriptor.StartKey, descriptor.EndKey)
		err := readRows(ingestion.AddChunk)
		if err == nil {
			commitMutex.Lock()
			defer commitMutex.Unlock()
			err = ingestion.Commit([]storage.MetadataWrite{replicaMetadata{descriptor: descriptor, applied: initialPosition, state: state}.newWrite()})
		}
		if err != nil {
			return fmt.Errorf("write range %d to directory=%q: %w", descriptor.ID, directory, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	flush := engine.BeginFlush(nil, []storage.MetadataWrite{storeMetadata{id: manifest.Store}.newWrite()})
	defer flush.Finish()
	return flush.Write()
}
