// Package logreader reads the log of a cluster or an export in order, and verifies it against a checkpoint.
//
// It proves that the records are those that the checkpoint signs. Package verifier also checks their signatures and the ledger's rules.
package logreader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

const (
	defaultPageSize    = 4 * evidence.BundleSize
	defaultWorkerCount = 4
)

// ErrMismatch reports changed records or hashes, or a cursor of another log.
var ErrMismatch = errors.New("do not have the root hash in the checkpoint")

// Source is an untrusted copy of the log: an Export, or a LogSource of package client. Its methods are called concurrently.
type Source interface {
	// ReadLeaves returns exactly count leaves from startIndex on.
	ReadLeaves(ctx context.Context, startIndex uint64, count int) ([][]byte, error)
	// ProveConsistency returns the proof of RFC 6962, for 0 < oldSize < newSize.
	ProveConsistency(ctx context.Context, oldSize, newSize uint64) (tlog.TreeProof, error)
}

// Reader reads Source from Cursor on. To follow a growing log, give it a newer Checkpoint and read again.
type Reader struct {
	Source Source
	// Checkpoint is trusted, so it must come from evidence.OpenCheckpoint.
	Checkpoint evidence.Checkpoint
	// Cursor advances after each page that was consumed without an error.
	Cursor Cursor
	// Pages end at multiples of PageSize, and WorkerCount of them are read at once. Zero selects the default.
	PageSize, WorkerCount int
	// DefersVerification verifies all pages with the last one, which saves a proof for each of the others. Set it only
	// if an error discards the cursor and everything that was consumed. See journal/decisions/log-reader.md.
	DefersVerification bool
}

// Page is a run of encoded leaves, which is not empty.
type Page struct {
	StartIndex uint64
	Leaves     [][]byte
}

// ParseLeaves decodes the leaves of the page.
func (p Page) ParseLeaves() (records []evidence.Leaf, err error) {
	records = make([]evidence.Leaf, len(p.Leaves))
	for offset, data := range p.Leaves {
		if records[offset], err = evidence.ParseLeaf(data); err != nil {
			return nil, fmt.Errorf("record %d: %w", p.StartIndex+uint64(offset), err)
		}
	}
	return records, nil
}

// SeekIndex sets the cursor to index without reading the earlier records. The next read verifies it.
func (r *Reader) SeekIndex(ctx context.Context, index uint64) error {
	treeSize := r.Checkpoint.TreeSize
	if r.Cursor = (Cursor{}); index > treeSize {
		return fmt.Errorf("cannot seek index %d of a checkpoint with tree_size=%d", index, treeSize)
	}
	// The proof of an odd size has the path of its last leaf, whose left siblings are the subtrees before that leaf.
	if evenIndex := min(index, max(treeSize, 2)-2) &^ 1; evenIndex > 0 {
		proof, err := r.fetchProof(ctx, evenIndex+1)
		if err != nil {
			return err
		}
		for width := treeSize; r.Cursor.Size < evenIndex; proof = proof[:len(proof)-1] {
			if len(proof) == 0 {
				return fmt.Errorf("the first %d records %w", evenIndex, ErrMismatch)
			}
			if height := bits.Len64(width-1) - 1; evenIndex < r.Cursor.Size+1<<height {
				width = 1 << height
			} else {
				r.Cursor.AppendSubtree(height, proof[len(proof)-1], nil)
				width -= 1 << height
			}
		}
	}
	if r.Cursor.Size == index {
		return nil
	}
	return r.VisitLeaves(ctx, index, func([][]byte) error { return nil })
}

// VisitLeaves calls visit for each page up to endIndex, in order.
func (r *Reader) VisitLeaves(ctx context.Context, endIndex uint64, visit func(leaves [][]byte) error) error {
	return ReadPages(ctx, r, endIndex, func(page Page) ([][]byte, error) { return page.Leaves, nil },
		func(leaves [][]byte, _ Cursor) error { return visit(leaves) })
}

// ReadPages reads the records from r.Cursor up to endIndex. decode runs concurrently, on pages that are not verified yet.
// consume gets its results in order and after their verification, with the cursor that follows the page.
func ReadPages[T any](ctx context.Context, r *Reader, endIndex uint64, decode func(Page) (T, error), consume func(_ T, next Cursor) error) error {
	startIndex := r.Cursor.Size
	switch {
	case startIndex > r.Checkpoint.TreeSize:
		return fmt.Errorf("the first %d records %w, which has only tree_size=%d: the source is older than the cursor, or has lost records", startIndex, ErrMismatch, r.Checkpoint.TreeSize)
	case startIndex > endIndex || endIndex > r.Checkpoint.TreeSize:
		return fmt.Errorf("cannot read from index %d up to %d of a checkpoint with tree_size=%d", startIndex, endIndex, r.Checkpoint.TreeSize)
	case endIndex == 0:
		return nil
	case startIndex == endIndex: // A cursor of another log must not look caught up.
		proof, err := r.fetchProof(ctx, endIndex)
		if err != nil {
			return err
		}
		return r.checkCursor(r.Cursor, proof)
	}
	type decodedPage struct {
		value     T
		decodeErr error
		subtrees  []subtree
		proof     tlog.TreeProof
	}
	isVerifiedAt := func(treeSize uint64) bool { return !r.DefersVerification || treeSize == endIndex }
	pageSize, unverifiedIndex := uint64(cmp.Or(r.PageSize, defaultPageSize)), startIndex
	return tiles.RunPipeline(ctx, startIndex/pageSize, (endIndex-1)/pageSize+1, cmp.Or(r.WorkerCount, defaultWorkerCount), func(pageIndex uint64) func() (decodedPage, error) {
		return func() (decoded decodedPage, err error) {
			pageEnd := min((pageIndex+1)*pageSize, endIndex)
			page, err := r.fetchPage(ctx, max(pageIndex*pageSize, startIndex), pageEnd)
			if err == nil && isVerifiedAt(pageEnd) {
				decoded.proof, err = r.fetchProof(ctx, pageEnd)
			}
			if err == nil {
				decoded.subtrees = page.computeSubtrees()
				decoded.value, decoded.decodeErr = decode(page)
			}
			return decoded, err
		}
	}, func(decoded decodedPage) error {
		next := Cursor{r.Cursor.Clone()}
		for _, added := range decoded.subtrees {
			next.AppendSubtree(added.height, added.hash, nil)
		}
		if isVerifiedAt(next.Size) {
			if err := r.checkCursor(next, decoded.proof); err != nil {
				return fmt.Errorf("records %d to %d: %w", unverifiedIndex, next.Size-1, err)
			}
			unverifiedIndex = next.Size
		}
		if decoded.decodeErr != nil {
			return decoded.decodeErr
		}
		if err := consume(decoded.value, next); err != nil {
			return err
		}
		r.Cursor = next
		return nil
	})
}

func (r *Reader) fetchPage(ctx context.Context, startIndex, endIndex uint64) (Page, error) {
	count := int(endIndex - startIndex)
	leaves, err := r.Source.ReadLeaves(ctx, startIndex, count)
	if err == nil && len(leaves) != count {
		err = fmt.Errorf("received %d records from index %d, expected %d", len(leaves), startIndex, count)
	}
	return Page{startIndex, leaves}, err
}

func (r *Reader) fetchProof(ctx context.Context, treeSize uint64) (tlog.TreeProof, error) {
	if treeSize == r.Checkpoint.TreeSize {
		return nil, nil
	}
	return r.Source.ProveConsistency(ctx, treeSize, r.Checkpoint.TreeSize)
}

func (r *Reader) checkCursor(cursor Cursor, proof tlog.TreeProof) error {
	if tlog.CheckTree(proof, int64(r.Checkpoint.TreeSize), r.Checkpoint.RootHash, int64(cursor.Size), cursor.ComputeRoot(nil)) != nil {
		return fmt.Errorf("the first %d records %w", cursor.Size, ErrMismatch)
	}
	return nil
}

// subtree is the root of 2^height leaves.
type subtree struct {
	height int
	hash   tlog.Hash
}

// computeSubtrees divides the page into the largest perfect subtrees of the log, so that the workers do almost all hashing.
func (p Page) computeSubtrees() (subtrees []subtree) {
	for index, hashes := p.StartIndex, evidence.HashLeaves(p.Leaves); len(hashes) > 0; {
		height := min(bits.TrailingZeros64(index), bits.Len(uint(len(hashes)))-1)
		subtrees = append(subtrees, subtree{height, evidence.ComputeRoot(hashes[:1<<height])})
		index, hashes = index+1<<height, hashes[1<<height:]
	}
	return subtrees
}
