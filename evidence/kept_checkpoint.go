package evidence

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// DecodeTreeProof converts the hashes of a consistency proof, as the API returns them.
func DecodeTreeProof(hashes [][]byte) (tlog.TreeProof, error) {
	proof := make(tlog.TreeProof, len(hashes))
	for index, hash := range hashes {
		if len(hash) != tlog.HashSize {
			return nil, fmt.Errorf("hashes[%d] has %d bytes, expected %d", index, len(hash), tlog.HashSize)
		}
		proof[index] = tlog.Hash(hash)
	}
	return proof, nil
}

// CheckAgainst returns an error unless the receipt belongs to the same history as kept, which may be older or newer.
// proof shows that the larger of the two trees extends the smaller.
func (r *Receipt) CheckAgainst(kept Checkpoint, proof tlog.TreeProof) error {
	smaller, larger := kept, r.Checkpoint
	if smaller.TreeSize > larger.TreeSize {
		smaller, larger = larger, smaller
	}
	if err := CheckConsistency(smaller, larger, proof); err != nil {
		return fmt.Errorf("the proof is for other sizes, or history was rewritten: %w", err)
	}
	switch isInTree, isInPeriod := r.Index < kept.TreeSize, r.Leaf.CommitTimestamp <= kept.Timestamp; {
	case isInPeriod && !isInTree:
		return fmt.Errorf("record %d is backdated: the kept checkpoint omits it, but covers commit timestamp %d", r.Index, r.Leaf.CommitTimestamp)
	case isInTree && !isInPeriod:
		return fmt.Errorf("record %d has commit timestamp %d, after that of the kept checkpoint that holds it", r.Index, r.Leaf.CommitTimestamp)
	case smaller.TreeSize < larger.TreeSize && smaller.Timestamp >= larger.Timestamp:
		return fmt.Errorf("records are backdated: the checkpoint of size %d covers timestamp %d, but one of size %d only %d",
			smaller.TreeSize, smaller.Timestamp, larger.TreeSize, larger.Timestamp)
	}
	return nil
}
