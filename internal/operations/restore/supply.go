package restore

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

// visitSealed yields the verified records of export from minTimestamp on, and the earlier ones of their first bundle. It reads no bundle
// below minBundle.
func visitSealed(ctx context.Context, export *tiles.Snapshot, minBundle int, minTimestamp uint64, visit func(leaves [][]byte) error) error {
	source, treeSize := logreader.NewExport(export), export.Checkpoint.TreeSize
	visitBundles := func(startBundle, endBundle int, visit func(leaves [][]byte) error) error {
		reader, err := source.NewReader(min(uint64(startBundle)*evidence.BundleSize, treeSize))
		if err != nil {
			return err
		}
		reader.PageSize = evidence.BundleSize
		return reader.VisitLeaves(ctx, min(uint64(endBundle)*evidence.BundleSize, treeSize), visit)
	}
	bundleCount := int(tiles.CountBundles(treeSize))
	firstBundle := minBundle + sort.Search(bundleCount-minBundle, func(index int) bool {
		var commitTimestamp uint64
		err := visitBundles(minBundle+index, minBundle+index+1, func(leaves [][]byte) (err error) {
			commitTimestamp, _, err = evidence.CutLeaf(leaves[len(leaves)-1])
			return err
		})
		return err != nil || commitTimestamp >= minTimestamp // After an error, the bundle is read again and reported.
	})
	err := visitBundles(firstBundle, bundleCount, visit)
	if errors.Is(err, logreader.ErrMismatch) {
		return fmt.Errorf("the log %w: %w", backupformat.ErrDamaged, err)
	}
	return err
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
		IsAttested: s.attested.Timestamp != 0,
	}
}

// VisitOutcomes yields the records, refusals and cancellations from minTimestamp on, and some earlier ones. It reads no older file.
func (s *Supply) VisitOutcomes(ctx context.Context, minTimestamp uint64, visit func(leaves [][]byte, requests []*kaldenv1.UncommittedRequest) error) (err error) {
	store, current := s.store, s.manifest
	if base := current.Base; base.Timestamp != 0 && minTimestamp <= base.Timestamp {
		return fmt.Errorf("backup %q is partial: it lacks the outcomes up to timestamp=%d, but the recovery needs those from %d", store, base.Timestamp, minTimestamp)
	}
	err = visitSealed(ctx, s.export, int(current.Base.TreeSize/evidence.BundleSize), minTimestamp, func(leaves [][]byte) error { return visit(leaves, nil) })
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
