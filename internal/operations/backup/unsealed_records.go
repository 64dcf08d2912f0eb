package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
)

// unsealedRecord is a leaf and its encoding.
type unsealedRecord struct {
	evidence.Leaf
	data []byte
}

// visitUnsealed yields the unsealed outcomes.
//
// An account row does not name the attempt that opened it, so every locked attempt with its settings is stored
// with its commit timestamp, as inferred. Such a record is yielded only if no other has that timestamp. If only
// inferred ones have it, or if it follows the recovery point, they are returned as one group instead.
func (m *manifest) visitUnsealed(
	ctx context.Context, store tiles.Store, visit func(leaves [][]byte, requests []*kaldenv1.UncommittedRequest) error,
) (ambiguous [][]unsealedRecord, err error) {
	inferred := map[uint64][]unsealedRecord{}
	for _, isSecondPass := range []bool{false, true} {
		err := m.Unsealed.visitSegments(ctx, store, func(content []byte) error {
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
					inferred[leaf.CommitTimestamp] = append(inferred[leaf.CommitTimestamp], unsealedRecord{leaf, data})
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
		if group := inferred[commitTimestamp]; len(group) > 1 || commitTimestamp > m.getRecoveryPoint() {
			ambiguous = append(ambiguous, group)
		} else if err := visit([][]byte{group[0].data}, nil); err != nil {
			return nil, err
		}
	}
	return ambiguous, nil
}

// revocationSet has the commit timestamp after which no record of a key has committed.
type revocationSet map[evidence.KeyID]uint64

func (r revocationSet) addLeaf(data []byte) {
	if _, stored, err := evidence.CutLeaf(data); err != nil || !evidence.IsKeyChange(stored) {
		return
	}
	if leaf, err := evidence.ParseLeaf(data); err == nil && leaf.IsImmediate {
		r[leaf.KeyID] = min(leaf.CommitTimestamp, cmp.Or(r[leaf.KeyID], leaf.CommitTimestamp))
	}
}

// addSealed adds the revocations from minTimestamp on, and some earlier ones.
func (r revocationSet) addSealed(export *tiles.Snapshot, minTimestamp uint64) error {
	treeSize := export.Checkpoint.TreeSize
	for count := tiles.CountBundles(treeSize); count > 0; count-- {
		leaves, err := tiles.ReadLeaves(export, tiles.GetBundle(count-1, treeSize))
		if err != nil {
			return err
		}
		for _, data := range leaves {
			r.addLeaf(data)
		}
		if commitTimestamp, _, err := evidence.CutLeaf(leaves[0]); err != nil || commitTimestamp < minTimestamp {
			return err
		}
	}
	return nil
}

// selectOpening returns any one of the attempts that are neither in omittedIDs nor aborted by a revocation, if those have one body.
// No response names the attempt.
func selectOpening(attempts []unsealedRecord, omittedIDs []uint64, revocations revocationSet) ([][]byte, error) {
	attempts = slices.DeleteFunc(attempts, func(attempt unsealedRecord) bool {
		revocationTimestamp, isRevoked := revocations[attempt.KeyID]
		return slices.Contains(omittedIDs, attempt.TransferID) || isRevoked && revocationTimestamp < attempt.CommitTimestamp
	})
	if len(attempts) == 0 {
		return nil, nil
	}
	first := attempts[0]
	for _, other := range attempts {
		if other.Opening != first.Opening {
			return nil, fmt.Errorf("only a lost range knows whether transfer %d with original_time=%q or transfer %d with original_time=%q opened account %q",
				first.TransferID, first.Opening.OriginalTime, other.TransferID, other.Opening.OriginalTime, first.Opening.AccountID)
		}
	}
	return [][]byte{first.data}, nil
}
