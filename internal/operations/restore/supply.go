package restore

import (
	"cmp"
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
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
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
		err = fmt.Errorf("file %s %w: its records are not those of the checkpoint", bundle.GetPath(), backupformat.ErrDamaged)
	}
	return leaves, err
}

// Supply is one state of a backup, as a source of a range recovery.
type Supply struct {
	store    tiles.Store
	manifest backupformat.Manifest
	export   *tiles.Snapshot
	// clusterID is empty if the backup names no owner.
	clusterID string
	// attested is the zero value for a backup that needs no attestation.
	attested         attestation.State
	allowsUnattested bool
}

// OpenSupply reads the manifest and verifies the checkpoint. A writer may continue the backup meanwhile.
func OpenSupply(ctx context.Context, store objectstore.Store, rootKey ed25519.PublicKey, allowsUnattested bool) (*Supply, error) {
	// The cluster of a restored backup has been replaced, and its successor knows the same keys.
	if err := backupformat.CheckNotRestored(store); err != nil {
		return nil, err
	}
	current, err := backupformat.ReadManifest(store)
	if err != nil {
		return nil, err
	}
	export, err := tiles.OpenSnapshot(store, rootKey)
	if err == nil && export.Checkpoint.Timestamp < current.Timestamp && export.Checkpoint.TreeSize != current.TreeSize {
		err = fmt.Errorf("backup %q %w: its checkpoint has timestamp=%d, below timestamp=%d of its manifest", store, backupformat.ErrDamaged, export.Checkpoint.Timestamp, current.Timestamp)
	}
	if err != nil {
		return nil, err
	}
	attested, err := checkAttestation(&current, &VerifyOptions{Store: store, RootKey: rootKey, AllowsUnattested: allowsUnattested}, export.Checkpoint, noOlderList)
	if err != nil {
		return nil, err
	}
	// The surviving tail may know which of the ambiguous attempts has committed, so they count as undecided.
	ambiguous, err := current.VisitUnsealed(ctx, store, func([][]byte, []*kaldenv1.UncommittedRequest) error { return nil })
	for _, attempt := range slices.Concat(ambiguous...) {
		current.Unsealed.UndecidedTimestamps = append(current.Unsealed.UndecidedTimestamps, attempt.TransferID)
	}
	supply := &Supply{store: store, manifest: current, export: export, attested: attested, allowsUnattested: allowsUnattested}
	owner, ownerErr := store.ReadFile(backupformat.OwnerPath)
	if !backupformat.DecodeHashedJSON(owner, &supply.clusterID) && err == nil && !backupformat.IsLost(ownerErr) {
		err = ownerErr
	}
	supply.clusterID = cmp.Or(attested.ClusterID, supply.clusterID)
	return supply, err
}

// GetState returns what the backup covers.
func (s *Supply) GetState() *recovery.BackupState {
	checkpoint, minUnsealed := s.export.Checkpoint, s.manifest.MinUnsealedTimestamp
	var signerKeyIDs []evidence.KeyID
	if !s.allowsUnattested {
		signerKeyIDs = append(signerKeyIDs, checkpoint.Certificate.GetKeyID())
	}
	if s.attested.Timestamp != 0 {
		minUnsealed, signerKeyIDs = s.attested.Head.MinUnsealedTimestamp, append(signerKeyIDs, s.attested.KeyID)
	}
	return &recovery.BackupState{
		ID: s.manifest.BackupID, IsAttached: s.manifest.IsAttached, RootHash: checkpoint.RootHash, CheckpointKeyID: checkpoint.Certificate.GetKeyID(),
		Release:       sealer.Release{SignedCheckpoint: s.export.SignedCheckpoint, TreeSize: checkpoint.TreeSize, Timestamp: checkpoint.Timestamp},
		RecoveryPoint: s.manifest.GetRecoveryPoint(), UndecidedTimestamps: s.manifest.Unsealed.UndecidedTimestamps,
		ClusterID: s.clusterID, MinUncoveredTimestamp: max(minUnsealed, s.manifest.Unsealed.Timestamp+1), SignerKeyIDs: signerKeyIDs, TailChanges: s.attested.TailChanges,
	}
}

// VisitOutcomes yields the records, refusals and cancellations from minTimestamp on, and some earlier ones. It reads no older file.
func (s *Supply) VisitOutcomes(ctx context.Context, minTimestamp uint64, visit func(leaves [][]byte, requests []*kaldenv1.UncommittedRequest) error) (err error) {
	store, current, export := s.store, s.manifest, s.export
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
		_, err = current.VisitUnsealed(ctx, store, visit)
	}
	if err == nil && s.attested.Timestamp != 0 {
		err = current.CheckPreviousLists(store, minTimestamp)
	}
	for list := current.SegmentList; err == nil; {
		recent := backupformat.SegmentList{}
		for index, hash := range list.Segments {
			if index >= len(list.Intervals) || list.Intervals[index].Max >= minTimestamp {
				recent.Segments = append(recent.Segments, hash)
			}
		}
		err = recent.VisitSegments(ctx, store, func(content []byte) error {
			var segment kaldenv1.ScanUncommittedRequestsResponse
			if err := proto.Unmarshal(content, &segment); err != nil {
				return err
			}
			return visit(nil, segment.Requests)
		})
		if err != nil || list.Previous == "" || len(recent.Segments) < len(list.Segments) {
			break
		}
		list, err = backupformat.ReadSegmentList(store, list.Previous)
	}
	return err
}
