package sealer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

var errBundleNotLoaded = errors.New("the bundle is not loaded")

// Pacing selects whether a read of the log yields to transfers.
type Pacing bool

const (
	// Unpaced suits a reader that follows the log: it reads each new record once, and any limit below
	// the rate of the transfers would let its lag grow without bound.
	Unpaced Pacing = false
	// Paced reads are background work.
	Paced Pacing = true
)

// SelectClient must be called right before each read, as txn.Client.GetBackgroundClient requires.
func (p Pacing) SelectClient(transactions *txn.Client) *txn.Client {
	if p == Paced {
		return transactions.GetBackgroundClient()
	}
	return transactions
}

// logReader reads the tree of one head, for one call. It implements tlog.HashReader.
type logReader struct {
	sealer       *Sealer
	transactions *txn.Client
	pacing       Pacing
	// isInternal is that of txn.LeafQuery.
	isInternal bool
	// task is nil in a reader that only searches the loaded bundles.
	task     *eventloop.Task
	deadline time.Duration
	head     *Head
	// bundles holds the loaded full bundles, and the transfer IDs of the partial one that follows them.
	bundles map[uint64]bundle
	// leafHashes caches the hashes of each bundle that a proof descends into.
	leafHashes map[uint64][]tlog.Hash
}

// newLogReader reads the head again unless the gateway's copy has minimumSize leaves.
func (s *Sealer) newLogReader(task *eventloop.Task, minimumSize uint64, deadline time.Duration) (*logReader, error) {
	if s.head.version == 0 || s.head.Tree.Size < minimumSize {
		if _, err := s.WaitForHead(task, 0, deadline); err != nil {
			return nil, err
		}
	}
	return &logReader{
		sealer: s, transactions: s.options.Transactions, task: task, deadline: deadline, head: s.head, leafHashes: map[uint64][]tlog.Hash{},
		bundles: map[uint64]bundle{s.head.Tree.Size / evidence.BundleSize: {transferIDs: s.head.PartialBundle}},
	}, nil
}

// maxSharedBundleCount bounds Sealer.proofReader to about 10 MiB.
const maxSharedBundleCount = 1024

// getProofReader is newLogReader for a receipt. Receipts under one checkpoint share what they load: all
// need the right edge of the tree, and those of recent transfers are in a few bundles.
func (s *Sealer) getProofReader(task *eventloop.Task, treeSize uint64, deadline time.Duration) (*logReader, error) {
	shared := s.proofReader
	canShare := shared != nil && len(shared.bundles) < maxSharedBundleCount
	if canShare && shared.head.Tree.Size >= treeSize {
		reader := *shared
		reader.task, reader.deadline = task, deadline
		return &reader, nil
	}
	reader, err := s.newLogReader(task, treeSize, deadline)
	if err == nil && canShare {
		for index, loaded := range shared.bundles {
			// Full bundles never change.
			if index < shared.head.Tree.Size/evidence.BundleSize {
				reader.bundles[index], reader.leafHashes[index] = loaded, shared.leafHashes[index]
			}
		}
	}
	s.proofReader = reader
	return reader, err
}

// loadBundles reads, in one round trip, those of the bundles that the reader does not have yet.
func (r *logReader) loadBundles(bundleIndexes ...uint64) error {
	missing := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(bundleIndexes))), func(index uint64) bool {
		_, isLoaded := r.bundles[index]
		return isLoaded
	})
	if len(missing) == 0 {
		return nil
	}
	if r.task == nil {
		return errBundleNotLoaded
	}
	var loaded []bundle
	itemIndexes, err := r.findItemIndexes(missing)
	if err == nil {
		loaded, err = r.readItems(itemIndexes)
	}
	for position := 0; err == nil && position < len(loaded); position++ {
		if err = loaded[position].checkIndex(missing[position]); err == nil {
			r.bundles[missing[position]] = loaded[position]
		}
	}
	if err != nil {
		return fmt.Errorf("read bundles %d: %w", missing, err)
	}
	return nil
}

func (r *logReader) readItems(itemIndexes []uint64) ([]bundle, error) {
	items, err := eventloop.Await(r.task, func(done func([][]byte, error)) {
		r.transactions.ReadJournalItems(journalID, itemIndexes, r.deadline, done)
	})
	decoded := make([]bundle, len(items))
	for position := 0; err == nil && position < len(items); position++ {
		decoded[position], err = decodeBundle(items[position])
	}
	return decoded, err
}

// listBundleIndexes returns those of the leaves in [startIndex, endIndex).
func listBundleIndexes(startIndex, endIndex uint64) (bundleIndexes []uint64) {
	for index := startIndex / evidence.BundleSize; index*evidence.BundleSize < endIndex; index++ {
		bundleIndexes = append(bundleIndexes, index)
	}
	return bundleIndexes
}

// listTransferIDs returns those of the leaves in [startIndex, endIndex).
func (r *logReader) listTransferIDs(startIndex, endIndex uint64) ([]uint64, error) {
	if err := r.loadBundles(listBundleIndexes(startIndex, endIndex)...); err != nil {
		return nil, err
	}
	transferIDs := make([]uint64, 0, endIndex-startIndex)
	for index := startIndex; index < endIndex; index++ {
		transferIDs = append(transferIDs, r.bundles[index/evidence.BundleSize].transferIDs[index%evidence.BundleSize])
	}
	return transferIDs, nil
}

func (r *logReader) readLeaves(transferIDs []uint64) ([][]byte, error) {
	return r.queryLeaves(txn.LeafQuery{TransferIDs: transferIDs})
}

// readRun returns the leaves from startIndex up to endIndex, or up to the one that reaches a nonzero maxBytes.
func (r *logReader) readRun(startIndex, endIndex uint64, maxBytes int) ([][]byte, error) {
	transferIDs, err := r.listTransferIDs(startIndex, endIndex)
	if err != nil {
		return nil, err
	}
	return r.queryLeaves(txn.LeafQuery{TransferIDs: transferIDs, MaxBytes: maxBytes})
}

// queryLeaves is the only read of sealed records. The journal has just 3 bytes for each, so pacing applies only here.
func (r *logReader) queryLeaves(query txn.LeafQuery) ([][]byte, error) {
	query.IsInternal = r.isInternal
	leaves, err := r.pacing.SelectClient(r.transactions).ReadLeaves(r.task, query, r.deadline)
	if err != nil {
		return nil, fmt.Errorf("read %d sealed records: %w", len(query.TransferIDs), err)
	}
	return leaves, nil
}

// findLeafIndex locates a sealed row by a search over the bundles, which are in commit order.
func (r *logReader) findLeafIndex(row txn.Evidence) (uint64, error) {
	// The row is in one of the bundles from bundleIndex to lastIndex, inclusively.
	bundleIndex, lastIndex := uint64(0), r.head.Tree.Size/evidence.BundleSize
	if row.CommitTimestamp > r.head.Snapshot.Timestamp {
		bundleIndex = r.head.Snapshot.TreeSize / evidence.BundleSize // Earlier bundles may not be attached.
	}
	for bundleIndex < lastIndex {
		probes := make([]uint64, searchProbeCount)
		for position := range probes {
			probes[position] = bundleIndex + (lastIndex-bundleIndex)*uint64(position+1)/(searchProbeCount+1)
		}
		if err := r.loadBundles(probes...); err != nil {
			return 0, err
		}
		for _, probe := range probes {
			if r.bundles[probe].lastCommitTimestamp >= row.CommitTimestamp {
				lastIndex = probe
				break
			}
			bundleIndex = probe + 1
		}
	}
	offset := slices.Index(r.bundles[bundleIndex].transferIDs, row.StartTimestamp)
	if offset < 0 {
		return 0, fmt.Errorf("transfer_id=%d with commit_timestamp=%d is missing from bundle %d", row.StartTimestamp, row.CommitTimestamp, bundleIndex)
	}
	return bundleIndex*evidence.BundleSize + uint64(offset), nil
}

// ReadHashes implements tlog.HashReader.
func (r *logReader) ReadHashes(storedIndexes []int64) ([]tlog.Hash, error) {
	bundleIndexes := make([]uint64, len(storedIndexes))
	for position, storedIndex := range storedIndexes {
		height, index := tlog.SplitStoredHashIndex(storedIndex)
		bundleIndexes[position] = getLastBundleIndex(height, uint64(index))
	}
	if err := r.loadBundles(bundleIndexes...); err != nil {
		return nil, err
	}
	hashes := make([]tlog.Hash, len(storedIndexes))
	for position, storedIndex := range storedIndexes {
		height, index := tlog.SplitStoredHashIndex(storedIndex)
		var err error
		if hashes[position], err = r.readHash(height, uint64(index)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// getLastBundleIndex returns the bundle in which perfect subtree number index among those of height ends.
func getLastBundleIndex(height int, index uint64) uint64 {
	return ((index+1)<<height - 1) / evidence.BundleSize
}

// readHash returns the root of such a subtree, whose last bundle must be loaded.
func (r *logReader) readHash(height int, index uint64) (tlog.Hash, error) {
	bundleIndex := getLastBundleIndex(height, index)
	item := r.bundles[bundleIndex]
	if height >= evidence.BundleHeight {
		return item.hashes[height-evidence.BundleHeight], nil
	}
	if r.leafHashes[bundleIndex] == nil {
		leaves, err := r.readLeaves(item.transferIDs)
		if err != nil {
			return tlog.Hash{}, err
		}
		r.leafHashes[bundleIndex] = evidence.HashLeaves(leaves)
	}
	return evidence.ComputeRoot(r.leafHashes[bundleIndex][(index<<height)%evidence.BundleSize:][:1<<height]), nil
}
