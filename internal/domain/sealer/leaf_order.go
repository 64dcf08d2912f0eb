package sealer

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// A round uses one thread per leavesPerThread leaves. maxThreadCount leaves processors for the gateway's transfers.
	leavesPerThread = 1 << 15
	maxThreadCount  = 3
	// leavesPerBucket is the mean size of the buckets of sortLeaves.
	leavesPerBucket = 16
)

// runInParallel calls body for each index in [0, count), on as many threads as leafCount leaves are worth. It blocks.
func runInParallel(leafCount, count int, body func(index int)) {
	threadCount := min(1+leafCount/leavesPerThread, maxThreadCount)
	runPart := func(part int) {
		for index := count * part / threadCount; index < count*(part+1)/threadCount; index++ {
			body(index)
		}
	}
	var threads sync.WaitGroup
	for part := 1; part < threadCount; part++ {
		threads.Go(func() { runPart(part) })
	}
	runPart(0)
	threads.Wait()
}

// sortLeaves returns the leaves of pages in commit order. It distributes them to buckets of equal duration, and sorts those.
func sortLeaves(pages [][]txn.Leaf) []txn.Leaf {
	visitLeaves := func(visit func(leaf *txn.Leaf)) {
		for _, page := range pages {
			for index := range page {
				visit(&page[index])
			}
		}
	}
	leafCount, minTimestamp, maxTimestamp := 0, uint64(math.MaxUint64), uint64(0)
	visitLeaves(func(leaf *txn.Leaf) {
		leafCount, minTimestamp, maxTimestamp = leafCount+1, min(minTimestamp, leaf.CommitTimestamp), max(maxTimestamp, leaf.CommitTimestamp)
	})
	if leafCount == 0 {
		return nil
	}
	shift := bits.Len64((maxTimestamp - minTimestamp) / uint64(1+leafCount/leavesPerBucket))
	// starts[bucket] counts the leaves up to the end of bucket, and decreases to its start as the bucket fills.
	starts := make([]int, (maxTimestamp-minTimestamp)>>shift+2)
	visitLeaves(func(leaf *txn.Leaf) { starts[(leaf.CommitTimestamp-minTimestamp)>>shift]++ })
	for bucket := 1; bucket < len(starts); bucket++ {
		starts[bucket] += starts[bucket-1]
	}
	sorted := make([]txn.Leaf, leafCount)
	visitLeaves(func(leaf *txn.Leaf) {
		start := &starts[(leaf.CommitTimestamp-minTimestamp)>>shift]
		*start--
		sorted[*start] = *leaf
	})
	runInParallel(leafCount, len(starts)-1, func(bucket int) {
		slices.SortFunc(sorted[starts[bucket]:starts[bucket+1]], func(left, right txn.Leaf) int { return cmp.Compare(left.CommitTimestamp, right.CommitTimestamp) })
	})
	return sorted
}

// computeBundleRoots returns the root of each complete evidence.BundleSize consecutive leaves.
func computeBundleRoots(leaves []txn.Leaf) []tlog.Hash {
	roots := make([]tlog.Hash, len(leaves)/evidence.BundleSize)
	runInParallel(len(leaves), len(roots), func(bundleIndex int) {
		tree := evidence.Tree{Subtrees: make([]tlog.Hash, 0, evidence.BundleHeight)}
		for index := range evidence.BundleSize {
			tree.AppendSubtree(0, leaves[bundleIndex*evidence.BundleSize+index].Hash, nil)
		}
		roots[bundleIndex] = tree.Subtrees[0]
	})
	return roots
}
