package statesnapshot

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
)

// searchBatchSize is the number of reversed transfers that one logSearch finds.
const searchBatchSize = 1024

// visitReversed yields each record of the snapshot that is among the ascending transferIDs, followed by its reversals.
func (s *Snapshot) visitReversed(ctx context.Context, transferIDs []uint64, visit SubjectVisitor) error {
	chunks, err := s.backup.readChunkList(s.ReversalsHash)
	if err != nil {
		return err
	}
	batches := slices.Collect(slices.Chunk(transferIDs, searchBatchSize))
	return tiles.RunPipeline(ctx, 0, uint64(len(batches)), s.backup.getWorkerCount(), func(index uint64) func() (*logSearch, error) {
		return func() (*logSearch, error) {
			search := &logSearch{
				source: logreader.NewExport(s.backup.Export), treeSize: s.Tree.Size, transferIDs: batches[index],
				firstTimestamps: map[int]uint64{}, found: map[uint64][]verifier.IndexedLeaf{},
			}
			if err := search.findRecords(ctx); err != nil {
				return nil, err
			}
			return search, search.addReversals(s.backup, chunks)
		}
	}, func(search *logSearch) (err error) {
		for _, transferID := range search.transferIDs {
			if leaves := search.found[transferID]; leaves != nil && err == nil {
				err = visit(transferID, leaves)
			}
		}
		return err
	})
}

// logSearch finds records by their transfer IDs. The log is sorted by commit timestamps, and a record commits soon after its ID.
type logSearch struct {
	source      *logreader.Export
	treeSize    uint64
	transferIDs []uint64
	// firstTimestamps caches the first commit timestamp by the index of a bundle. It is not verified: a wrong one
	// can only hide a record, whose reversal then fails the verification.
	firstTimestamps map[int]uint64
	found           map[uint64][]verifier.IndexedLeaf
}

func (s *logSearch) findRecords(ctx context.Context) (err error) {
	bundleCount, nextBundle := int(tiles.CountBundles(s.treeSize)), 0
	for _, transferID := range s.transferIDs {
		if s.found[transferID] != nil {
			continue
		}
		laterBundle := sort.Search(bundleCount, func(bundleIndex int) bool {
			if err != nil || bundleIndex <= nextBundle {
				return false
			}
			var timestamp uint64
			timestamp, err = s.readFirstTimestamp(ctx, bundleIndex)
			return timestamp > transferID
		})
		for nextBundle = max(nextBundle, laterBundle-1); err == nil && nextBundle < bundleCount && s.found[transferID] == nil; nextBundle++ {
			err = s.searchBundle(ctx, uint64(nextBundle)*evidence.BundleSize)
		}
	}
	return err
}

func (s *logSearch) readFirstTimestamp(ctx context.Context, bundleIndex int) (uint64, error) {
	if timestamp, isCached := s.firstTimestamps[bundleIndex]; isCached {
		return timestamp, nil
	}
	leaves, err := s.source.ReadLeaves(ctx, uint64(bundleIndex)*evidence.BundleSize, 1)
	if err == nil {
		s.firstTimestamps[bundleIndex], _, err = evidence.CutLeaf(leaves[0])
	}
	return s.firstTimestamps[bundleIndex], err
}

// searchBundle verifies the bundle at startIndex, and keeps its records that are among transferIDs.
func (s *logSearch) searchBundle(ctx context.Context, startIndex uint64) error {
	reader, err := s.source.NewReader(startIndex)
	if err != nil {
		return err
	}
	reader.WorkerCount = 1
	return reader.VisitLeaves(ctx, min(startIndex+evidence.BundleSize, s.treeSize), func(leaves [][]byte) error {
		records, err := logreader.Page{StartIndex: startIndex, Leaves: leaves}.ParseLeaves()
		for offset := range records {
			if _, isSelected := slices.BinarySearch(s.transferIDs, records[offset].TransferID); isSelected {
				s.found[records[offset].TransferID] = []verifier.IndexedLeaf{{Index: startIndex + uint64(offset), Data: slices.Clone(leaves[offset])}}
			}
		}
		return err
	})
}

// addReversals appends the reversals in chunks to the records that were found.
func (s *logSearch) addReversals(b *Backup, chunks []chunk) error {
	readIndex := -1
	for _, transferID := range s.transferIDs {
		chunkIndex := findChunk(chunks, transferID)
		if chunkIndex == readIndex || len(chunks) == 0 {
			continue
		}
		rows, readErr := b.readRows(chunks[chunkIndex])
		subjects, err := decodeSubjects(rows)
		if err = cmp.Or(readErr, wrapDecodingError(chunks[chunkIndex].hash, err)); err != nil {
			return err
		}
		for _, reversed := range subjects {
			if s.found[reversed.id] == nil {
				continue
			}
			for _, leaf := range reversed.leaves {
				s.found[reversed.id] = append(s.found[reversed.id], verifier.IndexedLeaf{Index: leaf.Index, Data: slices.Clone(leaf.Data)})
			}
		}
		readIndex = chunkIndex
	}
	return nil
}
