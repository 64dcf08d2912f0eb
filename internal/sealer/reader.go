package sealer

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/eventloop"
	"github.com/kalden/kalden/internal/protocol"
	"github.com/kalden/kalden/internal/txn"
)

const (
	// maxPageBytes ends a page of ReadLeaves early.
	maxPageBytes = 1 << 20
	// searchProbeCount bundles are read at once, so a search gains 4 bits per round trip.
	searchProbeCount = 15
	// waitPollInterval is how often the callers of WaitForHead, together, read the head.
	waitPollInterval = 50 * time.Millisecond
)

// WaitForHead returns a head whose tree holds every record that committed by timestamp.
func (s *Sealer) WaitForHead(task *eventloop.Task, timestamp uint64, deadline time.Duration) (*Head, error) {
	_, err := s.ReadHead(task, deadline)
	for err == nil && (s.head.version == 0 || s.head.Timestamp < timestamp) {
		if s.options.Loop.Now()+waitPollInterval >= deadline {
			return nil, fmt.Errorf("the log is sealed up to timestamp %d, not yet %d: %w", s.head.Timestamp, timestamp, protocol.ErrDeadlineExceeded)
		}
		task.Sleep(waitPollInterval)
		if s.options.Loop.Now()-s.headReadTime >= waitPollInterval {
			_, err = s.ReadHead(task, deadline)
		}
	}
	return s.head, err
}

// WaitForCurrentHead returns a head whose tree holds every record that committed before the call.
func (s *Sealer) WaitForCurrentHead(task *eventloop.Task, deadline time.Duration) (*Head, error) {
	timestamp, err := s.getTimestamp(task, deadline)
	if err != nil {
		return nil, err
	}
	return s.WaitForHead(task, timestamp, deadline)
}

// LeafPage is a run of consecutive leaves and a head that covers them.
type LeafPage struct {
	Leaves [][]byte
	Head   *Head
}

// ReadLeaves returns at most count consecutive leaves from startIndex on. The page is empty
// only if startIndex is the size of the newest tree.
func (s *Sealer) ReadLeaves(task *eventloop.Task, startIndex uint64, count int, deadline time.Duration) (LeafPage, error) {
	reader, err := s.newLogReader(task, startIndex+uint64(count), deadline)
	if err != nil {
		return LeafPage{}, err
	}
	treeSize := reader.head.Tree.Size
	if startIndex > treeSize {
		return LeafPage{}, fmt.Errorf("%w: start_index=%d exceeds tree_size=%d", ErrInvalidArgument, startIndex, treeSize)
	}
	var page [][]byte
	pageBytes := 0
	endIndex := min(startIndex+uint64(count), treeSize)
	var bundleIndexes []uint64
	for index := startIndex / evidence.BundleSize; index*evidence.BundleSize < endIndex; index++ {
		bundleIndexes = append(bundleIndexes, index)
	}
	if err := reader.loadBundles(bundleIndexes...); err != nil {
		return LeafPage{}, err
	}
	for index := startIndex; index < endIndex; index = startIndex + uint64(len(page)) {
		transferIDs := reader.bundles[index/evidence.BundleSize].transferIDs[index%evidence.BundleSize:]
		leaves, err := reader.readLeaves(transferIDs[:min(uint64(len(transferIDs)), endIndex-index)])
		if err != nil {
			return LeafPage{}, err
		}
		for _, leaf := range leaves {
			if page, pageBytes = append(page, leaf), pageBytes+len(leaf); pageBytes >= maxPageBytes {
				return LeafPage{Leaves: page, Head: reader.head}, nil
			}
		}
	}
	return LeafPage{Leaves: page, Head: reader.head}, nil
}

// ProveConsistency returns the RFC 6962 proof that the tree of newSize leaves extends that of oldSize.
func (s *Sealer) ProveConsistency(task *eventloop.Task, oldSize, newSize uint64, deadline time.Duration) (tlog.TreeProof, error) {
	reader, err := s.newLogReader(task, newSize, deadline)
	switch {
	case err != nil:
		return nil, err
	case newSize > reader.head.Tree.Size:
		return nil, fmt.Errorf("%w: new_tree_size=%d exceeds tree_size=%d", ErrInvalidArgument, newSize, reader.head.Tree.Size)
	case oldSize > newSize:
		return nil, fmt.Errorf("%w: old_tree_size=%d exceeds new_tree_size=%d", ErrInvalidArgument, oldSize, newSize)
	case oldSize == 0:
		return nil, nil
	}
	return tlog.ProveTree(int64(newSize), int64(oldSize), reader)
}

// BuildReceipt waits until the record of transferID is under a released checkpoint and returns its receipt. It fails
// with txn.ErrNotFound if no such record has committed.
func (s *Sealer) BuildReceipt(task *eventloop.Task, transferID uint64, deadline time.Duration) ([]byte, error) {
	row, record, err := s.readRecord(task, transferID, deadline)
	if err != nil {
		return nil, err
	}
	var certificate *evidence.KeyChange
	if record.Type != evidence.TypeKeyChange {
		if certificate, err = s.ReadCertificate(task, record.KeyID, deadline); err != nil {
			return nil, err
		}
	}
	release, err := s.WaitForRelease(task, row.CommitTimestamp, deadline)
	if err != nil {
		return nil, err
	}
	reader, err := s.newLogReader(task, release.TreeSize, deadline)
	if err != nil {
		return nil, err
	}
	index, err := reader.findLeafIndex(row)
	if err != nil {
		return nil, err
	}
	proof, err := tlog.ProveRecord(int64(release.TreeSize), int64(index), reader)
	if err != nil {
		return nil, err
	}
	return evidence.EncodeReceipt(evidence.AppendLeaf(nil, row.CommitTimestamp, row.Value), certificate, index, proof, release.SignedCheckpoint), nil
}

func (s *Sealer) readRecord(task *eventloop.Task, transferID uint64, deadline time.Duration) (txn.Evidence, evidence.Record, error) {
	var record evidence.Record
	row, err := eventloop.Await(task, func(done func(txn.Evidence, error)) {
		s.options.Transactions.ReadEvidence(transferID, deadline, done)
	})
	if err == nil {
		_, record, err = evidence.ParseStored(row.Value)
	}
	if err != nil {
		return row, record, fmt.Errorf("transfer_id=%d: %w", transferID, err)
	}
	return row, record, nil
}

// logReader reads the tree of one head, for one call. It implements tlog.HashReader.
type logReader struct {
	transactions *txn.Client
	task         *eventloop.Task
	deadline     time.Duration
	head         *Head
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
		transactions: s.options.Transactions, task: task, deadline: deadline, head: s.head, leafHashes: map[uint64][]tlog.Hash{},
		bundles: map[uint64]bundle{s.head.Tree.Size / evidence.BundleSize: {transferIDs: s.head.PartialBundle}},
	}, nil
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
	items, err := eventloop.Await(r.task, func(done func([][]byte, error)) {
		r.transactions.ReadJournalItems(journalID, missing, r.deadline, done)
	})
	for position := 0; err == nil && position < len(items); position++ {
		r.bundles[missing[position]], err = decodeBundle(items[position])
	}
	if err != nil {
		return fmt.Errorf("read bundles %d: %w", missing, err)
	}
	return nil
}

func (r *logReader) readLeaves(transferIDs []uint64) ([][]byte, error) {
	rows, err := eventloop.Await(r.task, func(done func([]txn.Evidence, error)) {
		r.transactions.ReadEvidenceBatch(transferIDs, r.deadline, done)
	})
	if err != nil {
		return nil, fmt.Errorf("read %d sealed records: %w", len(transferIDs), err)
	}
	leaves := make([][]byte, len(rows))
	for index, row := range rows {
		leaves[index] = evidence.AppendLeaf(make([]byte, 0, 8+len(row.Value)), row.CommitTimestamp, row.Value)
	}
	return leaves, nil
}

// findLeafIndex locates a sealed row by a search over the bundles, which are in commit order.
func (r *logReader) findLeafIndex(row txn.Evidence) (uint64, error) {
	// The row is in one of the bundles from bundleIndex to lastIndex, inclusively.
	bundleIndex, lastIndex := uint64(0), r.head.Tree.Size/evidence.BundleSize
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
