package restore

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/bits"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

func getPosition(snapshot *statesnapshot.Snapshot) sealer.SnapshotPosition {
	return sealer.SnapshotPosition{Timestamp: snapshot.CutoffTimestamp, TreeSize: snapshot.Tree.Size}
}

// seeder gives a Staging, or one shard of it, the state of a snapshot.
type seeder struct {
	snapshot  *statesnapshot.Snapshot
	target    *logapply.Staging
	tailCount int
	// visitAccounts yields the accounts whose keys are selected.
	visitAccounts func(context.Context, func(*verifier.Account) error) error
	isSelected    func(key []byte) bool
}

// newSeeder selects all keys, and checks the accounts against the state root.
func newSeeder(snapshot *statesnapshot.Snapshot, target *logapply.Staging, tailCount int) *seeder {
	return &seeder{snapshot, target, tailCount, snapshot.VisitAccounts, func([]byte) bool { return true }}
}

// seedState adds what the replay of later records needs, and the records of the open holds.
func (s *seeder) seedState(ctx context.Context) error {
	s.target.StartAfterHistory(s.snapshot.CutoffTimestamp, s.tailCount)
	if err := s.visitAccounts(ctx, s.target.SeedAccount); err != nil {
		return err
	}
	return s.snapshot.VisitHolds(ctx, func(_ uint64, leaves []verifier.IndexedLeaf) error {
		return cmp.Or(s.target.SeedOpenCell(leaves[len(leaves)-1].Data, s.isSelected), s.seedRecords(leaves))
	})
}

func (s *seeder) seedRecords(leaves []verifier.IndexedLeaf) error {
	for _, leaf := range leaves {
		if err := s.target.SeedRecord(leaf.Data, s.isSelected); err != nil {
			return fmt.Errorf("record %d: %w", leaf.Index, err)
		}
	}
	return nil
}

// seedCluster is seedState with the keys and secrets that gateways look up, and the hashes that the proofs of later records need.
func (s *seeder) seedCluster(ctx context.Context, export *tiles.Snapshot, controlLeaves []verifier.IndexedLeaf) error {
	if err := s.seedState(ctx); err != nil {
		return err
	}
	if err := s.seedRecords(controlLeaves); err != nil || !s.isSelected(sealer.GetJournalKey()) {
		return err
	}
	return visitEdgeItems(ctx, export, getPosition(s.snapshot), s.target.SeedJournalItem)
}

// visitEdgeItems yields the journal items that have the right edge of the tree of a snapshot. An item has the hashes of the subtrees
// that end with its bundle.
func visitEdgeItems(ctx context.Context, export *tiles.Snapshot, snapshot sealer.SnapshotPosition, visit func(bundleIndex uint64, item []byte)) error {
	replay := logReplay{export: export, tailCount: 1, snapshot: snapshot}
	for count := snapshot.TreeSize / evidence.BundleSize; count > 0; count -= 1 << bits.TrailingZeros64(count) {
		reader, err := logreader.NewExport(export).NewReader((count - 1) * evidence.BundleSize)
		if err != nil {
			return err
		}
		journal := replay.newJournal(reader.Cursor.Clone())
		if err := logreader.ReadPages(ctx, reader, count*evidence.BundleSize, replay.decodePage, func(records *logapply.RecordBatch, _ logreader.Cursor) error {
			for _, item := range records.BuildJournalItems(journal) {
				visit(count-1, item)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// readBaseTiles returns backupformat.BaseExport.PartialTiles for s.snapshot.
func (s *source) readBaseTiles() (partialTiles [][]byte, _ error) {
	var covered evidence.Tree
	tree := &s.snapshot.Tree
	for _, tile := range slices.Backward(tiles.ListPartialTiles(tree.Size)) {
		stored := tile
		stored.Width = tiles.GetBundle(tile.Index, s.export.Checkpoint.TreeSize>>(tile.Level*evidence.BundleHeight)).Width
		hashes, err := tiles.ReadHashes(s.export, stored)
		if err != nil {
			return nil, err
		}
		for _, hash := range hashes[:tile.Width] {
			covered.AppendSubtree(tile.Level*evidence.BundleHeight, hash, nil)
		}
		partialTiles = slices.Insert(partialTiles, 0, tiles.EncodeHashes(hashes[:tile.Width]))
	}
	if !slices.Equal(covered.Subtrees, tree.Subtrees) {
		return nil, fmt.Errorf("the hash tiles of the first %d records are not those of the state snapshot", tree.Size)
	}
	return partialTiles, nil
}

// describeHistory returns what the new cluster stores about the records before s.snapshot. It follows verifyExport.
func (s *source) describeHistory(options *Options) (_ *history.Progress, err error) {
	tree, cutoff := &s.snapshot.Tree, s.snapshot.CutoffTimestamp
	base := backupformat.BaseExport{
		Base: backupformat.Base{Timestamp: cutoff, TreeSize: tree.Size}, SignedCheckpoint: options.newSigner().SignCheckpoint(tree.Size, tree.ComputeRoot(nil), cutoff),
	}
	if base.PartialTiles, err = s.readBaseTiles(); err != nil {
		return nil, wrapSnapshotError(err)
	}
	origin := historyOrigin{Snapshots: s.catalog.Entries[:len(s.catalog.Entries)-1], End: newIntervalEnd(s.snapshot), RevocationTimestamps: map[evidence.KeyID]uint64{}}
	for _, key := range s.keys {
		origin.RevocationTimestamps[key.KeyID] = key.RevocationTimestamp
	}
	history := &history.Progress{Timestamp: cutoff, TreeSize: tree.Size, Origin: protocol.EncodeJSON(origin), BackupBase: protocol.EncodeJSON(base)}
	if options.HistoryKey != nil {
		history.PublicKey = evidence.GetPublicKey(options.HistoryKey)
	}
	return history, nil
}

func (o *Options) getHistoryKey(backup *source) ed25519.PrivateKey {
	if backup.snapshot == nil {
		return nil
	}
	return o.HistoryKey
}

func storeHistory(target *logapply.Staging, history *history.Progress) error {
	var writes logapply.Batch
	writes.AddJournalAppend(history.NewAppend())
	return target.ApplyBatch(&writes)
}
