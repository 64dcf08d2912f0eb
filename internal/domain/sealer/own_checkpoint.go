package sealer

import (
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
)

// CheckOwnCheckpoint fails with ErrInvalidArgument unless checkpoint has exactly this log's records up to its
// timestamp. Its signature does not show that: a cluster that was restored as a fork has the same root key.
func (s *Sealer) CheckOwnCheckpoint(task *eventloop.Task, checkpoint evidence.Checkpoint, deadline time.Duration) error {
	reader, err := s.newLogReader(task, checkpoint.TreeSize, deadline)
	if err != nil {
		return err
	}
	isOwn, err := reader.hasCheckpoint(checkpoint)
	if err == nil && !isOwn {
		err = fmt.Errorf("%w: checkpoint with tree_size=%d timestamp=%d is not one of this log", ErrInvalidArgument, checkpoint.TreeSize, checkpoint.Timestamp)
	}
	return err
}

func (r *logReader) hasCheckpoint(checkpoint evidence.Checkpoint) (bool, error) {
	size, tree := checkpoint.TreeSize, &r.head.Tree
	if size >= tree.Size {
		return size == tree.Size && checkpoint.RootHash == tree.ComputeRoot(nil), nil
	}
	bundleIndex := size / evidence.BundleSize
	if err := r.loadBundles(bundleIndex); err != nil {
		return false, err
	}
	leaves, err := r.readLeaves(r.bundles[bundleIndex].transferIDs[:size%evidence.BundleSize+1])
	if err != nil {
		return false, err
	}
	nextCommitTimestamp, _, err := evidence.CutLeaf(leaves[len(leaves)-1])
	if err != nil || nextCommitTimestamp <= checkpoint.Timestamp {
		return false, err
	}
	r.leafHashes[bundleIndex] = evidence.HashLeaves(leaves)
	rootHash, err := tlog.TreeHash(int64(size), r)
	return rootHash == checkpoint.RootHash, err
}
