package verifier

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"math/big"
	"os"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

// Several machines verify one log, except for its state roots, in four steps: ListKeyChanges and then VerifySlice
// for each slice, VerifyEvents for each share of the events, and CheckSlices on all their results.

// Slice is a run of bundles.
type Slice struct {
	StartBundle, EndBundle uint64
	// WorkerCount is the number of bundles that are read at once.
	WorkerCount int
}

// IndexedLeaf is a log entry and its index.
type IndexedLeaf struct {
	Index uint64
	Data  []byte
}

func selectKeyChanges(bundleIndex uint64, leaves [][]byte) (changes []IndexedLeaf) {
	for offset, data := range leaves {
		if _, stored, err := evidence.CutLeaf(data); err == nil && evidence.IsKeyChange(stored) {
			changes = append(changes, IndexedLeaf{bundleIndex*evidence.BundleSize + uint64(offset), bytes.Clone(data)})
		}
	}
	return changes
}

// ListKeyChanges returns the key changes that the checkpoint has in slice. It does not check their signatures.
func ListKeyChanges(ctx context.Context, snapshot *tiles.Snapshot, slice Slice) (changes []IndexedLeaf, err error) {
	type scannedBundle struct {
		index    uint64
		rootHash tlog.Hash
		changes  []IndexedLeaf
	}
	checker := tiles.BundleChecker{Snapshot: snapshot}
	err = tiles.RunPipeline(ctx, slice.StartBundle, slice.EndBundle, slice.WorkerCount, func(bundleIndex uint64) func() (scannedBundle, error) {
		return func() (scannedBundle, error) {
			leaves, err := tiles.ReadLeaves(snapshot, tiles.GetBundle(bundleIndex, snapshot.Checkpoint.TreeSize))
			return scannedBundle{bundleIndex, evidence.ComputeRoot(evidence.HashLeaves(leaves)), selectKeyChanges(bundleIndex, leaves)}, err
		}
	}, func(scanned scannedBundle) error {
		changes = append(changes, scanned.changes...)
		return checker.CheckBundle(scanned.index, scanned.rootHash)
	})
	return changes, err
}

// SliceOptions configures VerifySlice. Of Options, only RootKey and the checkpoints apply.
type SliceOptions struct {
	Options
	Slice
	// KeyChanges are those of the whole log, in order.
	KeyChanges []IndexedLeaf
	// Seed is random, and the same for all slices.
	Seed string
	// VisitLeaves receives each bundle, in order, with the tree of the records before it.
	VisitLeaves func(tree *evidence.Tree, leaves [][]byte) error
	// VisitEvent receives each event. All events of a keyHash must reach one VerifyEvents, in the order of the log.
	VisitEvent func(keyHash uint32, event []byte)
}

// SliceReport is what CheckSlices needs of a slice.
type SliceReport struct {
	Counts
	// StartRoot and EndRoot are the hashes of the log before and after the slice.
	StartRoot, EndRoot                                    tlog.Hash
	StartIndex, FirstCommitTimestamp, LastCommitTimestamp uint64
}

// VerifySlice makes the checks that need no other slice. The last slice checks the root hash.
func VerifySlice(ctx context.Context, snapshot *tiles.Snapshot, options SliceOptions) (report SliceReport, err error) {
	v := verification{Options: options.Options, store: snapshot, checkpoint: snapshot.Checkpoint, report: &Report{}, postingSeed: options.Seed}
	v.builder.Emit, v.events = v.compareTile, &partitions{hashKey: func([]byte) uint64 { return 0 }}
	v.emptyGroups.New = func() any { return new(eventGroups) }
	if err := v.openCheckpoints(); err != nil {
		return report, err
	}
	if err := v.builder.LoadBundles(snapshot, v.checkpoint.TreeSize, options.StartBundle); err != nil {
		return report, err
	}
	report.StartIndex, report.StartRoot = v.builder.Tree.Size, v.builder.Tree.ComputeRoot(nil)
	v.keys = keySet{}
	expectedChanges := map[uint64][]IndexedLeaf{}
	for _, change := range options.KeyChanges {
		v.keys.addKeyChange(change.Index, change.Data)
		expectedChanges[change.Index/evidence.BundleSize] = append(expectedChanges[change.Index/evidence.BundleSize], change)
	}
	type checkedBundle struct {
		*bundleResult
		leaves [][]byte
	}
	// A caller may keep the result of a slice, so that must not depend on CheckSlices to be that of this log.
	checker := tiles.BundleChecker{Snapshot: snapshot}
	err = tiles.RunPipeline(ctx, options.StartBundle, options.EndBundle, options.WorkerCount, func(bundleIndex uint64) func() (checkedBundle, error) {
		return func() (checked checkedBundle, err error) {
			bundle := tiles.GetBundle(bundleIndex, v.checkpoint.TreeSize)
			if checked.leaves, err = tiles.ReadLeaves(snapshot, bundle); err != nil {
				return checked, err
			}
			if !slices.EqualFunc(selectKeyChanges(bundleIndex, checked.leaves), expectedChanges[bundleIndex], func(left, right IndexedLeaf) bool {
				return left.Index == right.Index && bytes.Equal(left.Data, right.Data)
			}) {
				return checked, fmt.Errorf("file %s had other key changes when it was first read", bundle.GetPath())
			}
			checked.bundleResult, err = v.checkBundle(bundle, checked.leaves, v.keys)
			return checked, err
		}
	}, func(checked checkedBundle) error {
		if report.FirstCommitTimestamp == 0 {
			report.FirstCommitTimestamp = checked.first.CommitTimestamp
		}
		tree := v.builder.Tree.Clone()
		if len(checked.hashes) == evidence.BundleSize {
			if err := checker.CheckBundle(tree.Size/evidence.BundleSize, checked.rootHash); err != nil {
				return err
			}
		}
		if err := v.consumeBundle(checked.bundleResult); err != nil {
			return err
		}
		for events := checked.eventGroups[0]; len(events) > 0; {
			keyEnd, valueEnd := getEventBounds(events)
			options.VisitEvent(crc32.ChecksumIEEE(events[eventHeaderSize:keyEnd]), events[:valueEnd])
			events = events[valueEnd:]
		}
		checked.eventGroups[0] = checked.eventGroups[0][:0]
		v.emptyGroups.Put(checked.eventGroups)
		return options.VisitLeaves(&tree, checked.leaves)
	})
	if err == nil {
		err = v.keys.checkEndorsements(v.lateRecords)
	}
	if err == nil && options.EndBundle == tiles.CountBundles(v.checkpoint.TreeSize) {
		err = v.checkEnd()
	}
	report.Counts, report.EndRoot, report.LastCommitTimestamp = v.report.Counts, v.builder.Tree.ComputeRoot(v.partialHashes), v.lastCommitTimestamp
	return report, err
}

// BalanceSums has the sum of the balances of some accounts, by currency.
type BalanceSums map[string]*big.Int

// VerifyEvents checks the rules that span records, on the events that readEvents adds.
func VerifyEvents(ctx context.Context, options Options, readEvents func(addEvent func(event []byte) error) error) (BalanceSums, error) {
	directory, err := os.MkdirTemp(options.TemporaryDirectory, "kalden-verify-")
	if err != nil {
		return nil, fmt.Errorf("create temporary directory: %w", err)
	}
	defer os.RemoveAll(directory)
	events, err := createPartitions(directory + "/events")
	if err != nil {
		return nil, err
	}
	defer events.closeFiles()
	if err := readEvents(events.writeEvent); err != nil {
		return nil, err
	}
	totals, _, err := replayEvents(ctx, events, &options, nil)
	sums := BalanceSums{}
	for currency, total := range totals {
		sums[currency] = &total.sum
	}
	return sums, err
}

// CheckSlices completes a verification. reports are those of all slices, in order, and sums those of all events.
func CheckSlices(checkpoint evidence.Checkpoint, reports []SliceReport, sums []BalanceSums) (counts Counts, err error) {
	previous := SliceReport{EndRoot: evidence.ComputeRoot(nil)}
	for _, report := range reports {
		if report.StartRoot != previous.EndRoot {
			return counts, fmt.Errorf("the records before index %d do not have the hash in the tiles", report.StartIndex)
		}
		if report.StartIndex > 0 && report.FirstCommitTimestamp <= previous.LastCommitTimestamp {
			return counts, newOrderError(report.StartIndex, &evidence.Leaf{CommitTimestamp: report.FirstCommitTimestamp}, previous.LastCommitTimestamp)
		}
		previous = report
		counts.AddCounts(report.Counts)
	}
	if previous.EndRoot != checkpoint.RootHash {
		return counts, fmt.Errorf("the %d slices do not have the root hash in the checkpoint", len(reports))
	}
	totals := map[string]*currencyTotal{}
	for _, part := range sums {
		for currency, sum := range part {
			if totals[currency] == nil {
				totals[currency] = &currencyTotal{}
			}
			totals[currency].sum.Add(&totals[currency].sum, sum)
		}
	}
	_, err = summarizeCurrencies(totals)
	return counts, err
}
