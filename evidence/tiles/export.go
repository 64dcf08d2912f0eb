package tiles

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/durable"
)

const exportWorkerCount = 8

var errRootMismatch = errors.New("the root hash differs")

// ExportOptions configures Export.
type ExportOptions struct {
	// RootKey is the bank's public key.
	RootKey ed25519.PublicKey
	// SignedCheckpoint is the checkpoint up to which the log is exported.
	SignedCheckpoint []byte
	// FetchLeaves returns count leaves from startIndex on. It is called concurrently.
	FetchLeaves func(ctx context.Context, startIndex uint64, count int) ([][]byte, error)
	// ReportProgress, if not nil, receives the number of leaves in the directory so far.
	ReportProgress func(leafCount uint64)
	// WorkerCount is the number of bundles that are copied at a time. Zero selects the default.
	WorkerCount int
	// FetchBundleCount is the largest number of bundles in one call of FetchLeaves. Zero selects 1.
	FetchBundleCount int
	// RepairsEarlierBundles also reads the bundles of the previous checkpoint, and fetches the lost and damaged ones again.
	RepairsEarlierBundles bool
	// FollowsCompleteExport states that the last export to the store was not interrupted, so it is not searched for later bundles.
	FollowsCompleteExport bool
	// RemoveSuperseded, if not nil, replaces Store.RemoveAll for the partial tiles that have become full. It may remove them at any later time.
	RemoveSuperseded func(path string) error
}

// ExportResult describes a finished export.
type ExportResult struct {
	Checkpoint evidence.Checkpoint
	// PreviousTreeSize is the size of the checkpoint that the directory had before.
	PreviousTreeSize uint64
	// RepairedPaths has the files that RepairsEarlierBundles has replaced.
	RepairedPaths []string
}

// Export locks the directory, creating it if needed, and calls Export.
func (d Directory) Export(ctx context.Context, options ExportOptions) (ExportResult, error) {
	lock, err := d.AcquireLock()
	if err != nil {
		return ExportResult{}, err
	}
	defer lock.Close()
	return Export(ctx, d, options)
}

// Export extends store, which has no other writer, to options.SignedCheckpoint. It fetches only
// bundles that store lacks. The checkpoint file is replaced last, and only if the new tree extends
// the old one, so an interrupted or refused export leaves the previous one valid. It never
// writes a tile of the previous checkpoint again, unless that is a lost entry bundle or RepairsEarlierBundles is set.
func Export(ctx context.Context, store Store, options ExportOptions) (ExportResult, error) {
	checkpoint, err := evidence.OpenCheckpoint(options.SignedCheckpoint, options.RootKey)
	if err != nil {
		return ExportResult{}, err
	}
	run := &export{ExportOptions: options, store: store, checkpoint: checkpoint, reusesBundles: !options.FollowsCompleteExport}
	err = run.extendStore(ctx)
	// A store that refuses removals keeps the bundles of a refused export.
	if errors.Is(err, errRootMismatch) && run.hasReusedBundle.Load() {
		run = &export{ExportOptions: options, store: store, checkpoint: checkpoint}
		err = run.extendStore(ctx)
	}
	result := ExportResult{Checkpoint: checkpoint, PreviousTreeSize: run.previous.TreeSize}
	if err == nil && options.RepairsEarlierBundles {
		result.RepairedPaths, err = repairEarlierBundles(ctx, store, &options, result.PreviousTreeSize/evidence.BundleSize)
	}
	if err != nil {
		return ExportResult{}, fmt.Errorf("export to %q: %w", store, err)
	}
	return result, nil
}

// Lock is a locked directory.
type Lock struct{ *os.File }

// Close unlocks explicitly: a child process shares the descriptor, and thus the lock, between its fork and its exec.
func (l *Lock) Close() error {
	return errors.Join(syscall.Flock(int(l.Fd()), syscall.LOCK_UN), l.File.Close())
}

// AcquireLock creates the directory and excludes other exports until the result is closed.
func (d Directory) AcquireLock() (*Lock, error) {
	if err := durable.MkdirAll(string(d), 0o750); err != nil {
		return nil, err
	}
	file, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %q, which another export may be writing: %w", d, err), file.Close())
	}
	return &Lock{file}, nil
}

type export struct {
	ExportOptions
	store      Store
	checkpoint evidence.Checkpoint
	previous   evidence.Checkpoint
	builder    Builder
	// previousHashes and partialHashes are the leaf hashes of the partial bundle of each checkpoint.
	previousHashes, partialHashes []tlog.Hash
	previousSigned                []byte
	// reusesBundles accepts the full bundles that an interrupted export has left.
	reusesBundles   bool
	hasReusedBundle atomic.Bool
}

func (e *export) extendStore(ctx context.Context) error {
	e.builder.Emit = e.writeHashes
	if err := e.loadPrevious(); err != nil {
		return err
	}
	return e.extendTree(ctx)
}

// writeHashes skips the partial tiles of the previous checkpoint, which loadPrevious has verified.
func (e *export) writeHashes(tile Tile, hashes []tlog.Hash) error {
	if slices.Contains(ListPartialTiles(e.previous.TreeSize), tile) {
		return nil
	}
	return e.store.WriteFile(tile.GetPath(), EncodeHashes(hashes))
}

// loadPrevious restores the builder from the partial tiles of the directory's checkpoint.
func (e *export) loadPrevious() error {
	signed, err := e.store.ReadFile(CheckpointPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		e.previousSigned = signed
		e.previous, err = evidence.OpenCheckpoint(signed, e.RootKey)
	}
	if err != nil {
		return fmt.Errorf("existing export: %w", err)
	}
	if e.previous.TreeSize > e.checkpoint.TreeSize {
		return fmt.Errorf("the directory holds %d records, but the new checkpoint only %d", e.previous.TreeSize, e.checkpoint.TreeSize)
	}
	if e.previous.Timestamp > e.checkpoint.Timestamp {
		return fmt.Errorf("the directory's checkpoint has timestamp=%d, but the new one only %d", e.previous.Timestamp, e.checkpoint.Timestamp)
	}
	if e.previousHashes, err = e.builder.LoadCheckpoint(e.store, e.previous); err != nil {
		return fmt.Errorf("existing export: %w", err)
	}
	return nil
}

func (e *export) extendTree(ctx context.Context) error {
	firstBundle, endBundle := e.previous.TreeSize/evidence.BundleSize, CountBundles(e.checkpoint.TreeSize)
	// The bundle that overlaps the previous export goes first, so that a fork in it leaves no files.
	secondBundle := min(firstBundle+1, endBundle)
	err := e.copyBundles(ctx, firstBundle, secondBundle)
	if err == nil {
		err = e.copyBundles(ctx, secondBundle, endBundle)
	}
	if err != nil {
		return err
	}
	if e.builder.Tree.ComputeRoot(e.partialHashes) != e.checkpoint.RootHash {
		return errors.Join(fmt.Errorf("the checkpoint of %d records does not match the %d records exported earlier followed by the new ones: %w",
			e.checkpoint.TreeSize, e.previous.TreeSize, errRootMismatch), e.removeNewTiles())
	}
	if err := e.builder.EmitPartialTiles(); err != nil {
		return err
	}
	if bytes.Equal(e.previousSigned, e.SignedCheckpoint) {
		return e.syncReusedFile(CheckpointPath)
	}
	if err := e.store.WriteFile(CheckpointPath, e.SignedCheckpoint); err != nil {
		return err
	}
	return e.removeSupersededTiles()
}

// syncReusedFile makes a file durable that an interrupted export may have renamed without a sync.
func (e *export) syncReusedFile(path string) error {
	if directory, isLocal := e.store.(interface{ SyncPath(string) error }); isLocal {
		return directory.SyncPath(path)
	}
	return nil
}

func (e *export) copyBundles(ctx context.Context, startBundle, endBundle uint64) error {
	fetcher := bundleFetcher{options: &e.ExportOptions, endIndex: min(endBundle*evidence.BundleSize, e.checkpoint.TreeSize)}
	return RunPipeline(ctx, startBundle, endBundle, cmp.Or(e.WorkerCount, exportWorkerCount),
		func(bundleIndex uint64) func() ([]tlog.Hash, error) {
			bundle := GetBundle(bundleIndex, e.checkpoint.TreeSize)
			fetchLeaves := fetcher.planFetch(ctx, bundle)
			return func() ([]tlog.Hash, error) { return e.copyBundle(bundle, fetchLeaves) }
		},
		func(hashes []tlog.Hash) error {
			if e.ReportProgress != nil {
				e.ReportProgress(e.builder.Tree.Size + uint64(len(hashes)))
			}
			if len(hashes) < evidence.BundleSize {
				e.partialHashes = hashes
				return nil
			}
			return e.builder.AppendBundle(evidence.ComputeRoot(hashes))
		})
}

// copyBundle writes an entry bundle and its leaf hashes, which it returns.
func (e *export) copyBundle(bundle Tile, fetchLeaves func() ([][]byte, error)) ([]tlog.Hash, error) {
	// An interrupted export may have written a full bundle already. The root hash verifies it.
	isFull, needsFetch := bundle.Width == evidence.BundleSize, true
	var leaves [][]byte
	var err error
	if isFull && e.reusesBundles || !isFull && e.previous.RootHash == e.checkpoint.RootHash {
		leaves, err = ReadLeaves(e.store, bundle)
		needsFetch = err != nil || !isFull && !slices.Equal(evidence.HashLeaves(leaves), e.previousHashes)
	}
	if isFull && !needsFetch {
		e.hasReusedBundle.Store(true)
		if err := e.syncReusedFile(bundle.GetPath()); err != nil {
			return nil, err
		}
	}
	startIndex := bundle.Index * evidence.BundleSize
	if needsFetch {
		if leaves, err = fetchLeaves(); err != nil {
			return nil, err
		}
	}
	hashes := evidence.HashLeaves(leaves)
	if bundle.Index == e.previous.TreeSize/evidence.BundleSize && !slices.Equal(hashes[:len(e.previousHashes)], e.previousHashes) {
		return nil, fmt.Errorf("the records from index %d differ from those exported earlier: %w", startIndex, errRootMismatch)
	}
	if needsFetch {
		if err := e.store.WriteFile(bundle.GetPath(), EncodeBundle(leaves)); err != nil {
			return nil, err
		}
	}
	return hashes, e.writeHashes(bundle.GetLeafTile(), hashes)
}

// removeNewTiles removes what a refused export has written, because readers may cache any tile forever.
func (e *export) removeNewTiles() (err error) {
	previousCount, count := e.previous.TreeSize, e.checkpoint.TreeSize
	for level := 0; count > previousCount; level++ {
		for index := previousCount / evidence.BundleSize; index < CountBundles(count); index++ {
			bundle := GetBundle(index, count)
			if level == 0 {
				err = errors.Join(err, e.store.RemoveAll(bundle.GetPath()))
			}
			err = errors.Join(err, e.store.RemoveAll(Tile{Level: level, Index: index, Width: bundle.Width}.GetPath()))
		}
		previousCount, count = previousCount/evidence.BundleSize, count/evidence.BundleSize
	}
	return err
}

// removeSupersededTiles removes the partial versions of the tiles that have become full. tlog-tiles requires
// the partial tiles of every published checkpoint until then, when a reader can fall back to the full tile.
func (e *export) removeSupersededTiles() error {
	current, removeAll := ListPartialTiles(e.checkpoint.TreeSize), e.RemoveSuperseded
	if removeAll == nil {
		removeAll = e.store.RemoveAll
	}
	for _, tile := range ListPartialTiles(e.previous.TreeSize) {
		if slices.ContainsFunc(current, func(other Tile) bool { return other.Level == tile.Level && other.Index == tile.Index }) {
			continue
		}
		paths := []string{tile.GetPath()}
		if tile.Level == 0 {
			paths = append(paths, GetBundle(tile.Index, e.previous.TreeSize).GetPath())
		}
		for _, path := range paths {
			if err := removeAll(filepath.Dir(path)); err != nil {
				return err
			}
		}
	}
	return nil
}
