package backupformat

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

// UnsealedOutcomes continues a backup beyond its checkpoint while the sealer is stopped.
//
// The sealer stops at an attempt whose request range became unavailable in mid-commit, but transfers in
// other ranges go on. If that range never returns, a restore must not lose them.
//
// Invariant: each attempt that started by Timestamp, and that the checkpoint does not cover, has been rolled
// back, is in one segment, or is in UndecidedTimestamps.
type UnsealedOutcomes struct {
	Timestamp           uint64   `json:"timestamp,string"`
	UndecidedTimestamps []uint64 `json:"undecided_timestamps"`
	// UndecidedImports has the request digests of the imported transfers among those attempts, by start timestamp.
	UndecidedImports map[uint64][]byte `json:"undecided_imports,omitempty"`
	// The segments each hold a kaldenv1.ScanUnsealedResponse.
	SegmentList
}

// AddUndecidedImport records the request digest of an undecided attempt, if it is known.
func (u *UnsealedOutcomes) AddUndecidedImport(startTimestamp uint64, digest []byte) {
	if len(digest) != evidence.DigestSize {
		return
	}
	if u.UndecidedImports == nil {
		u.UndecidedImports = map[uint64][]byte{}
	}
	u.UndecidedImports[startTimestamp] = digest
}

// UnsealedRecord is a leaf and its encoding.
type UnsealedRecord struct {
	evidence.Leaf
	Data []byte
}

// VisitUnsealed yields the unsealed outcomes.
//
// An account row does not name the attempt that opened it, so every locked attempt with its settings is stored
// with its commit timestamp, as inferred. Such a record is yielded only if no other has that timestamp. If only
// inferred ones have it, or if it follows the recovery point, they are returned as one group instead.
func (m *Manifest) VisitUnsealed(
	ctx context.Context, store tiles.Store, visit func(leaves [][]byte, requests []*kaldenv1.UncommittedRequest) error,
) (ambiguous [][]UnsealedRecord, err error) {
	inferred := map[uint64][]UnsealedRecord{}
	for _, isSecondPass := range []bool{false, true} {
		err := m.Unsealed.VisitSegments(ctx, store, func(content []byte) error {
			var segment kaldenv1.ScanUnsealedResponse
			if err := proto.Unmarshal(content, &segment); err != nil {
				return err
			}
			var certain [][]byte
			for _, data := range segment.Leaves {
				switch leaf, err := evidence.ParseLeaf(data); {
				case err != nil:
					return err
				case !slices.Contains(segment.InferredTransferIds, leaf.TransferID) && (segment.ListsInferred || leaf.Type != evidence.TypeOpening):
					certain = append(certain, data)
					delete(inferred, leaf.CommitTimestamp)
				case !isSecondPass && m.Timestamp < leaf.CommitTimestamp:
					inferred[leaf.CommitTimestamp] = append(inferred[leaf.CommitTimestamp], UnsealedRecord{leaf, data})
				}
			}
			if !isSecondPass {
				return nil
			}
			return visit(certain, segment.Requests)
		})
		if err != nil {
			return nil, err
		}
	}
	for _, commitTimestamp := range slices.Sorted(maps.Keys(inferred)) {
		if group := inferred[commitTimestamp]; len(group) > 1 || commitTimestamp > m.GetRecoveryPoint() {
			ambiguous = append(ambiguous, group)
		} else if err := visit([][]byte{group[0].Data}, nil); err != nil {
			return nil, err
		}
	}
	return ambiguous, nil
}
