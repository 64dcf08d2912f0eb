package client

import (
	"context"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// LogSource is a cluster's released log, as a Source of package evidence/logreader.
type LogSource struct{ Evidence kaldenv1.EvidenceClient }

// ReadLeaves returns exactly count encoded leaves from startIndex on.
func (s LogSource) ReadLeaves(ctx context.Context, startIndex uint64, count int) ([][]byte, error) {
	leaves := make([][]byte, 0, count)
	for len(leaves) < count {
		index := startIndex + uint64(len(leaves))
		page, err := s.Evidence.ListSealedRecords(ctx, &kaldenv1.ListSealedRecordsRequest{
			StartIndex: index, PageSize: uint32(min(count-len(leaves), defaultFeedPageSize)), LeavesOnly: true,
		})
		if err != nil {
			return nil, err
		}
		if len(page.Records) == 0 {
			return nil, fmt.Errorf("the log has no record at index %d", index)
		}
		for _, record := range page.Records {
			leaves = append(leaves, record.Leaf)
		}
	}
	return leaves, nil
}

// ProveConsistency returns the proof that the log of newSize records extends that of oldSize.
func (s LogSource) ProveConsistency(ctx context.Context, oldSize, newSize uint64) (proof tlog.TreeProof, _ error) {
	response, err := s.Evidence.GetConsistencyProof(ctx, &kaldenv1.GetConsistencyProofRequest{OldTreeSize: oldSize, NewTreeSize: newSize})
	for index, hash := range response.GetHashes() {
		if len(hash) != tlog.HashSize {
			return nil, fmt.Errorf("hashes[%d] of the consistency proof has %d bytes, expected %d", index, len(hash), tlog.HashSize)
		}
		proof = append(proof, tlog.Hash(hash))
	}
	return proof, err
}
