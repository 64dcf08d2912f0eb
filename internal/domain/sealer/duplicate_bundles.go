package sealer

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/kalden/kalden/evidence"
)

var errDamagedLog = errors.New("the journal of the sealed log is damaged")

// duplicateScan locates the surplus items of a journal in which an earlier release has appended to an outdated head.
// Sealing is deterministic, so the bundles after that head are stored twice, and the tree itself is correct.
//
// The scan runs from the newest item backwards and keeps its position across calls. An item is surplus unless it precedes the last one kept.
type duplicateScan struct {
	surplusCount uint64
	// The items from endIndex on have been scanned. The first kept one among them ends at endTimestamp.
	endIndex, endTimestamp uint64
	// followingBundles has the index of the bundle that follows each surplus item, in descending order.
	followingBundles []uint64
}

func (d *duplicateScan) countRemaining() uint64 {
	return d.surplusCount - uint64(len(d.followingBundles))
}

// findItemIndexes returns the indexes of the items that hold the full bundles with bundleIndexes.
func (r *logReader) findItemIndexes(bundleIndexes []uint64) ([]uint64, error) {
	bundleCount := r.head.Tree.Size / evidence.BundleSize
	if r.head.itemCount == bundleCount {
		return bundleIndexes, nil
	} else if r.head.itemCount < bundleCount {
		return nil, fmt.Errorf("%w: it has item_count=%d, expected %d for tree_size=%d", errDamagedLog, r.head.itemCount, bundleCount, r.head.Tree.Size)
	}
	scan := r.sealer.duplicates
	if surplusCount := r.head.itemCount - bundleCount; scan == nil || scan.surplusCount != surplusCount {
		scan = &duplicateScan{surplusCount: surplusCount, endIndex: r.head.itemCount, endTimestamp: r.head.Timestamp + 1}
		r.sealer.duplicates = scan
	}
	for scan.countRemaining() > 0 {
		if err := r.extendDuplicateScan(scan); err != nil {
			return nil, err
		}
	}
	itemIndexes := slices.Clone(bundleIndexes)
	for position, bundleIndex := range bundleIndexes {
		laterCount := sort.Search(len(scan.followingBundles), func(index int) bool { return scan.followingBundles[index] <= bundleIndex })
		itemIndexes[position] += scan.surplusCount - uint64(laterCount)
	}
	return itemIndexes, nil
}

func (r *logReader) extendDuplicateScan(scan *duplicateScan) error {
	// The items before the snapshot of a restore may not be attached, and have no duplicates.
	firstIndex, endIndex := r.head.Snapshot.TreeSize/evidence.BundleSize, scan.endIndex
	if endIndex < firstIndex+scan.countRemaining() {
		return fmt.Errorf("%w: it has surplus_count=%d items that are no duplicates", errDamagedLog, scan.countRemaining())
	}
	itemIndexes := make([]uint64, min(endIndex-firstIndex, suffixBundleCount))
	for offset := range itemIndexes {
		itemIndexes[offset] = endIndex - 1 - uint64(offset)
	}
	items, err := r.readItems(itemIndexes)
	if err != nil || scan.endIndex != endIndex { // Another task may have extended the scan meanwhile.
		return err
	}
	for _, item := range items {
		if scan.endIndex--; item.lastCommitTimestamp < scan.endTimestamp {
			scan.endTimestamp = item.lastCommitTimestamp
		} else if scan.countRemaining() > 0 {
			scan.followingBundles = append(scan.followingBundles, scan.endIndex+1-scan.countRemaining())
		}
	}
	return nil
}
