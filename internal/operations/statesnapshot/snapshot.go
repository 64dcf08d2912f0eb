package statesnapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// KeyPrefixBitCount is the number of leading bits of a request digest that a key run holds, as in package keyindex.
const KeyPrefixBitCount = 50

// Snapshot is the state of a ledger after the numbered secret of a state root. It is immutable.
type Snapshot struct {
	verifier.Prefix
	// RootIndex is the index of the state root in the log.
	RootIndex uint64 `json:"root_index,string"`
	// RefusalCount and CancellationCount count those that started by the cutoff.
	RefusalCount      uint64 `json:"refusal_count"`
	CancellationCount uint64 `json:"cancellation_count"`
	// Callers has the sorted identities of the records with a request key. Release b2df62df must build the same snapshot,
	// so it also has the caller field of each state root, which ListIdentities omits.
	Callers []string `json:"callers"`
	// These are the hashes of the tables.
	AccountsHash  string `json:"accounts"`
	HoldsHash     string `json:"holds"`
	ReversalsHash string `json:"reversals"`
	ControlHash   string `json:"control"`
	// KeyRuns has one run for this snapshot and for each earlier one, kept or not, oldest first.
	KeyRuns []KeyRun `json:"key_runs"`

	backup *Backup
	// stateTree and stateRoot are from the signed log.
	stateTree statetree.Tree
	stateRoot evidence.StateRoot
}

// KeyRun is the table of the key prefixes between two cutoffs: those of the records that committed, and of the refusals
// and cancellations that started, after the previous run's cutoff and by its own.
type KeyRun struct {
	CutoffTimestamp uint64 `json:"cutoff_timestamp,string"`
	PrefixCount     uint64 `json:"prefix_count"`
	Hash            string `json:"hash"`
}

// NewEmptySnapshot returns the state before the first record.
func (b *Backup) NewEmptySnapshot() *Snapshot { return &Snapshot{backup: b} }

// OpenSnapshot reads a snapshot of a Catalog, and checks that b.Export has its records and its state root.
func (b *Backup) OpenSnapshot(ctx context.Context, entry Entry) (*Snapshot, error) {
	s, err := b.readSnapshot(entry)
	if err == nil && s.GetEntry() != entry {
		err = fmt.Errorf("%w: it does not match its entry in the catalog", ErrInvalid)
	}
	if err == nil {
		err = s.loadStateRoot(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("snapshot with cutoff_timestamp=%d: %w", entry.CutoffTimestamp, err)
	}
	return s, nil
}

func (b *Backup) readSnapshot(entry Entry) (*Snapshot, error) {
	s := b.NewEmptySnapshot()
	return s, b.readJSON(entry.Hash, s)
}

// ListIdentities returns the sorted identities of the records with a request key.
func (s *Snapshot) ListIdentities(ctx context.Context) ([]string, error) {
	leaves, err := s.ReadControlLeaves(ctx)
	if err != nil {
		return nil, err
	}
	isRootField := map[string]bool{}
	for _, encoded := range leaves {
		if leaf, err := evidence.ParseLeaf(encoded.Data); err != nil {
			return nil, fmt.Errorf("%w: record %d: %w", ErrInvalid, encoded.Index, err)
		} else if leaf.StateRoot != nil {
			isRootField[leaf.StateRoot.FormatCallerField()] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(s.Callers), func(caller string) bool { return isRootField[caller] }), nil
}

// GetEntry returns the entry of the snapshot in a catalog.
func (s *Snapshot) GetEntry() Entry {
	return Entry{CutoffTimestamp: s.CutoffTimestamp, TreeSize: s.Tree.Size, AccountCount: s.Counts.AccountCount, Hash: backupformat.ComputeHash(protocol.EncodeJSON(s))}
}

func (s *Snapshot) loadStateRoot(ctx context.Context) error {
	if treeSize := s.backup.Export.Checkpoint.TreeSize; s.Tree.Size == 0 || s.RootIndex < s.Tree.Size || s.RootIndex >= treeSize {
		return fmt.Errorf("%w: tree_size=%d and root_index=%d do not fit a log of %d records", ErrInvalid, s.Tree.Size, s.RootIndex, treeSize)
	}
	secret, tree, secretErr := s.backup.readLeaf(ctx, s.Tree.Size-1)
	root, _, rootErr := s.backup.readLeaf(ctx, s.RootIndex)
	switch err := errors.Join(secretErr, rootErr); {
	case err != nil:
		return err
	case !slices.Equal(tree.Subtrees, s.Tree.Subtrees):
		return fmt.Errorf("%w: the first %d records of the log are not its records", ErrInvalid, s.Tree.Size)
	case secret.Type != evidence.TypeStateSecret || secret.CommitTimestamp != s.CutoffTimestamp || root.StateRoot == nil || root.StateRoot.CutoffTimestamp != s.CutoffTimestamp:
		return fmt.Errorf("%w: records %d and %d are not its secret and its state root", ErrInvalid, s.Tree.Size-1, s.RootIndex)
	}
	s.stateTree, s.stateRoot = statetree.Tree{Secret: secret.Salt, CutoffTimestamp: s.CutoffTimestamp}, *root.StateRoot
	return nil
}

// readLeaf returns a record under the checkpoint, and the tree that ends with it.
func (b *Backup) readLeaf(ctx context.Context, index uint64) (leaf evidence.Leaf, tree evidence.Tree, _ error) {
	reader, err := logreader.NewExport(b.Export).NewReader(index)
	if err != nil {
		return leaf, tree, err
	}
	reader.WorkerCount = 1
	err = reader.VisitLeaves(ctx, index+1, func(leaves [][]byte) (err error) {
		leaf, err = evidence.ParseLeaf(leaves[0])
		return err
	})
	return leaf, reader.Cursor.Tree, err
}

// VisitHolds yields the open holds by ascending ID, each with its own leaf and then those that have changed it.
func (s *Snapshot) VisitHolds(ctx context.Context, visit SubjectVisitor) error {
	return s.backup.visitLeafTable(ctx, s.HoldsHash, visit)
}

// VisitReversals yields the reversed transfers by ascending ID, each with the leaves of its reversals.
func (s *Snapshot) VisitReversals(ctx context.Context, visit SubjectVisitor) error {
	return s.backup.visitLeafTable(ctx, s.ReversalsHash, visit)
}

// ReadControlLeaves returns the key changes, state secrets, state roots and administrative actions up to the cutoff, in log order.
func (s *Snapshot) ReadControlLeaves(ctx context.Context) (leaves []verifier.IndexedLeaf, err error) {
	err = s.backup.visitLeafTable(ctx, s.ControlHash, func(_ uint64, added []verifier.IndexedLeaf) error {
		leaves = append(leaves, added...)
		return nil
	})
	return leaves, err
}

// WithWorkerCount returns a copy of s with another Backup.WorkerCount.
func (s *Snapshot) WithWorkerCount(workerCount int) *Snapshot {
	copied := *s
	copied.backup = new(*s.backup)
	copied.backup.WorkerCount = workerCount
	return &copied
}

// VisitKeyPrefixes yields the ascending, distinct prefixes of run in [startPrefix, endPrefix). visit may keep the slice.
func (s *Snapshot) VisitKeyPrefixes(ctx context.Context, run KeyRun, startPrefix, endPrefix uint64, visit func(prefixes []uint64) error) error {
	chunks, err := s.backup.readChunkList(run.Hash)
	if err != nil || len(chunks) == 0 || startPrefix >= endPrefix {
		return err
	}
	firstChunk, lastChunk := uint64(findChunk(chunks, startPrefix)), uint64(findChunk(chunks, endPrefix-1))
	return tiles.RunPipeline(ctx, firstChunk, lastChunk+1, s.backup.getWorkerCount(), func(index uint64) func() ([]uint64, error) {
		return func() ([]uint64, error) { return s.backup.readKeys(chunks[index], startPrefix, endPrefix) }
	}, visit)
}
