package sealer

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// maxExcerptBytes ends an excerpt early.
const maxExcerptBytes = 8 << 20

// Excerpt is a run of consecutive released leaves, which is verified against a signed checkpoint. Its methods may run outside the loop.
type Excerpt struct {
	startIndex uint64
	leaves     [][]byte
	byteCount  int
}

// ReadExcerpt returns the leaves of release from startIndex up to endIndex, or at least one of them. No client may see them.
func (s *Sealer) ReadExcerpt(task *eventloop.Task, pacing Pacing, release Release, startIndex, endIndex uint64, deadline time.Duration) (*Excerpt, error) {
	if endIndex = min(endIndex, release.TreeSize); startIndex >= endIndex {
		return nil, fmt.Errorf("%w: record %d is not released", txn.ErrUnavailable, startIndex)
	}
	reader, err := s.newLogReader(task, release.TreeSize, deadline)
	if err != nil {
		return nil, err
	}
	reader.pacing, reader.isInternal = pacing, true
	if err := reader.loadPage(startIndex, endIndex); err != nil {
		return nil, err
	}
	tree, leaves, err := reader.readPage(startIndex, endIndex, maxExcerptBytes)
	if err != nil {
		return nil, fmt.Errorf("read sealed records from index %d: %w", startIndex, err)
	}
	excerpt := &Excerpt{startIndex: startIndex, leaves: leaves}
	reader.pacing = Unpaced // The proof needs at most two bundles.
	proof, err := tlog.ProveTree(int64(release.TreeSize), int64(excerpt.GetEndIndex()), reader)
	if err != nil {
		return nil, err
	}
	task.RunBlocking(func() { err = excerpt.verifyLeaves(tree, proof, release.SignedCheckpoint, reader.head.RootKey) })
	return excerpt, err
}

// verifyLeaves checks that proof leads from prefix, extended by the leaves, to signedCheckpoint.
func (e *Excerpt) verifyLeaves(prefix evidence.Tree, proof tlog.TreeProof, signedCheckpoint, rootKey []byte) error {
	checkpoint, err := evidence.OpenCheckpoint(signedCheckpoint, rootKey)
	if err != nil {
		return err
	}
	for leaves := range slices.Chunk(e.leaves, evidence.BundleSize) {
		eventloop.YieldToJobs()
		for index, hash := range evidence.HashLeaves(leaves) {
			prefix.AppendSubtree(0, hash, nil)
			e.byteCount += len(leaves[index])
		}
	}
	if err := tlog.CheckTree(proof, int64(checkpoint.TreeSize), checkpoint.RootHash, int64(prefix.Size), prefix.ComputeRoot(nil)); err != nil {
		return fmt.Errorf("the records from index %d to %d do not match the checkpoint with tree_size=%d: %w", e.startIndex, prefix.Size, checkpoint.TreeSize, err)
	}
	return nil
}

// GetEndIndex returns the index that follows the last leaf.
func (e *Excerpt) GetEndIndex() uint64 { return e.startIndex + uint64(len(e.leaves)) }

// VisitRecords calls visit for each record in order.
func (e *Excerpt) VisitRecords(visit func(leaf *evidence.Leaf)) (err error) {
	var leaf evidence.Leaf
	for index, encoded := range e.leaves {
		if index%evidence.BundleSize == 0 {
			eventloop.YieldToJobs()
		}
		if leaf, err = evidence.ParseLeaf(encoded); err != nil {
			return err
		}
		visit(&leaf)
	}
	return nil
}
