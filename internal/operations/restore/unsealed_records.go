package restore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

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
func selectOpening(attempts []backupformat.UnsealedRecord, omittedIDs []uint64, revocations revocationSet) ([][]byte, error) {
	attempts = slices.DeleteFunc(attempts, func(attempt backupformat.UnsealedRecord) bool {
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
	return [][]byte{first.Data}, nil
}
