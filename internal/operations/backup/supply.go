package backup

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

// tileReader implements tlog.TileReader.
type tileReader struct{ store tiles.Store }

func (tileReader) Height() int                     { return evidence.BundleHeight }
func (tileReader) SaveTiles([]tlog.Tile, [][]byte) {}

func (r tileReader) ReadTiles(requested []tlog.Tile) (contents [][]byte, err error) {
	contents = make([][]byte, len(requested))
	for index := 0; index < len(requested) && err == nil; index++ {
		tile := requested[index]
		contents[index], err = r.store.ReadFile(tiles.Tile{Level: tile.L, Index: uint64(tile.N), Width: tile.W}.GetPath())
	}
	return contents, err
}

// readVerifiedBundle returns the leaves of a bundle, if the signed checkpoint covers them.
func readVerifiedBundle(export *tiles.Snapshot, bundleIndex uint64) ([][]byte, error) {
	bundle := tiles.GetBundle(bundleIndex, export.Checkpoint.TreeSize)
	leaves, err := tiles.ReadLeaves(export, bundle)
	if err != nil {
		return nil, err
	}
	indexes := make([]int64, len(leaves))
	for offset := range indexes {
		indexes[offset] = tlog.StoredHashIndex(0, int64(bundleIndex)*evidence.BundleSize+int64(offset))
	}
	hashes, err := tlog.TileHashReader(tlog.Tree{N: int64(export.Checkpoint.TreeSize), Hash: export.Checkpoint.RootHash}, tileReader{export}).ReadHashes(indexes)
	if err == nil && !slices.Equal(hashes, evidence.HashLeaves(leaves)) {
		err = fmt.Errorf("file %s %w: its records are not those of the checkpoint", bundle.GetPath(), errDamaged)
	}
	return leaves, err
}

// VisitOutcomes yields the records, refusals and cancellations of a backup from minTimestamp on, and some
// earlier ones. It reads no older file, and returns the recovery point.
func VisitOutcomes(
	ctx context.Context, store tiles.Store, rootKey ed25519.PublicKey, minTimestamp uint64, visit func(leaves [][]byte, requests []*kaldenv1.UncommittedRequest) error,
) (recoveryPoint uint64, err error) {
	current, err := readManifest(store)
	if err != nil {
		return 0, err
	}
	export, err := tiles.OpenSnapshot(store, rootKey)
	if err != nil {
		return 0, err
	}
	bundleCount := tiles.CountBundles(export.Checkpoint.TreeSize)
	firstIndex := sort.Search(int(bundleCount), func(index int) bool {
		leaves, err := readVerifiedBundle(export, uint64(index))
		if err != nil {
			return true // It is read again, and reported.
		}
		commitTimestamp, _, err := evidence.CutLeaf(leaves[len(leaves)-1])
		return err != nil || commitTimestamp >= minTimestamp
	})
	err = tiles.RunPipeline(ctx, uint64(firstIndex), bundleCount, decodeWorkerCount, func(index uint64) func() ([][]byte, error) {
		return func() ([][]byte, error) { return readVerifiedBundle(export, index) }
	}, func(leaves [][]byte) error { return visit(leaves, nil) })
	if err == nil {
		err = current.Unsealed.visitSegments(ctx, store, func(content []byte) error {
			var segment kaldenv1.ScanUnsealedResponse
			if err := proto.Unmarshal(content, &segment); err != nil {
				return err
			}
			return visit(segment.Leaves, segment.Requests)
		})
	}
	for list := current.segmentList; err == nil; {
		recent := segmentList{}
		for index, hash := range list.Segments {
			if index >= len(list.Intervals) || list.Intervals[index].Max >= minTimestamp {
				recent.Segments = append(recent.Segments, hash)
			}
		}
		err = recent.visitSegments(ctx, store, func(content []byte) error {
			var segment kaldenv1.ScanUncommittedRequestsResponse
			if err := proto.Unmarshal(content, &segment); err != nil {
				return err
			}
			return visit(nil, segment.Requests)
		})
		if err != nil || list.Previous == "" || len(recent.Segments) < len(list.Segments) {
			break
		}
		list, err = readSegmentList(store, list.Previous)
	}
	return current.getRecoveryPoint(), err
}
