package evidence

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// The log is stored and exported in bundles of BundleSize leaves, each a subtree of BundleHeight.
const (
	BundleHeight = 8
	BundleSize   = 1 << BundleHeight
)

// Tree is the state needed to extend an RFC 6962 Merkle tree. The zero value is the empty tree.
type Tree struct {
	Size uint64
	// Subtrees holds the root of one perfect subtree for each set bit of Size, largest first.
	Subtrees []tlog.Hash
}

// ListSubtreeIndexes returns the tlog.StoredHashIndex of each of the Subtrees of a tree of treeSize leaves.
func ListSubtreeIndexes(treeSize uint64) (storedIndexes []int64) {
	for height := bits.Len64(treeSize) - 1; height >= 0; height-- {
		if subtreeCount := treeSize >> height; subtreeCount&1 == 1 {
			storedIndexes = append(storedIndexes, tlog.StoredHashIndex(height, int64(subtreeCount-1)))
		}
	}
	return storedIndexes
}

// Clone returns a tree that can be extended independently.
func (t *Tree) Clone() Tree { return Tree{Size: t.Size, Subtrees: slices.Clone(t.Subtrees)} }

// AppendSubtree appends a perfect subtree of 2^height leaves. Size must be a multiple of that. If
// visit is not nil, it receives the subtree's root and each ancestor that this completes.
func (t *Tree) AppendSubtree(height int, hash tlog.Hash, visit func(height int, hash tlog.Hash)) {
	topHeight := height + bits.TrailingZeros64(^(t.Size >> height))
	t.Size += 1 << height
	for ; ; height++ {
		if visit != nil {
			visit(height, hash)
		}
		if height == topHeight {
			t.Subtrees = append(t.Subtrees, hash)
			return
		}
		last := len(t.Subtrees) - 1
		hash, t.Subtrees = tlog.NodeHash(t.Subtrees[last], hash), t.Subtrees[:last]
	}
}

// ComputeRoot returns the hash of the tree followed by leafHashes. It does not change the tree.
func (t *Tree) ComputeRoot(leafHashes []tlog.Hash) tlog.Hash {
	extended := t.Clone()
	for _, hash := range leafHashes {
		extended.AppendSubtree(0, hash, nil)
	}
	if extended.Size == 0 {
		return sha256.Sum256(nil)
	}
	root := extended.Subtrees[len(extended.Subtrees)-1]
	for _, left := range slices.Backward(extended.Subtrees[:len(extended.Subtrees)-1]) {
		root = tlog.NodeHash(left, root)
	}
	return root
}

// ComputeRoot returns the hash of the tree that has the given leaf hashes.
func ComputeRoot(leafHashes []tlog.Hash) tlog.Hash { return new(Tree).ComputeRoot(leafHashes) }

// hashLeaf is tlog.RecordHash without an allocation for a typical leaf.
func hashLeaf(leaf []byte) tlog.Hash { return sha256.Sum256(append(make([]byte, 1, 512), leaf...)) }

// HashStored returns the RFC 6962 hash of the leaf that AppendLeaf builds from its arguments.
func HashStored(commitTimestamp uint64, stored []byte) tlog.Hash {
	return sha256.Sum256(AppendLeaf(make([]byte, 1, 512), commitTimestamp, stored))
}

// HashLeaves returns the RFC 6962 hash of each leaf.
func HashLeaves(leaves [][]byte) []tlog.Hash {
	hashes := make([]tlog.Hash, len(leaves))
	for index, leaf := range leaves {
		hashes[index] = hashLeaf(leaf)
	}
	return hashes
}
