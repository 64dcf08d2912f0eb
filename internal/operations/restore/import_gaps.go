package restore

import (
	"cmp"
	"fmt"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// importGaps finds the unsealed transfers of an import that follow one which a restore lacks. An import's committed
// transfers must be its first ones, but their commits reach the evidence and the accounts in any order.
type importGaps struct {
	// undecided has the start timestamps of the undecided attempts whose transfers no record has supplied.
	undecided map[ledger.ImportPosition]uint64
	// nextOffsets has the offset after the last restored transfer of each segment.
	nextOffsets map[[txn.ChainPrefixSize]byte]int
	// omittedSegments holds the segments whose remaining transfers are omitted.
	omittedSegments map[[txn.ChainPrefixSize]byte]bool
	// hasOmittedSegmentEnd is set once the last transfer of a segment has been omitted.
	hasOmittedSegmentEnd bool
	hasUndecided         bool
}

func newImportGaps(unsealed *backupformat.UnsealedOutcomes) *importGaps {
	g := &importGaps{
		undecided: map[ledger.ImportPosition]uint64{}, nextOffsets: map[[txn.ChainPrefixSize]byte]int{},
		omittedSegments: map[[txn.ChainPrefixSize]byte]bool{}, hasUndecided: len(unsealed.UndecidedTimestamps) > 0,
	}
	for startTimestamp, digest := range unsealed.UndecidedImports {
		if position, isValid := ledger.ParseImportDigest(digest); isValid {
			g.undecided[position] = min(startTimestamp, cmp.Or(g.undecided[position], startTimestamp))
		}
	}
	return g
}

// selectRecord receives the records in commit order, and reports whether leaf is restored. isListed means that the
// operator omits it, and thereby the rest of its segment. The first transfer after a gap is an error unless it is listed.
func (g *importGaps) selectRecord(leaf *evidence.Leaf, isListed bool) (isRestored bool, _ error) {
	position, isValid := ledger.ParseImportDigest(leaf.RequestDigest[:])
	if !isValid || leaf.Transfer.OriginalTime == "" {
		return !isListed, nil
	}
	followsGap, followsOmission := g.checkPredecessor(position, leaf.CommitTimestamp)
	switch delete(g.undecided, position); {
	case isListed || followsOmission:
		g.omittedSegments[position.SegmentHash], g.hasOmittedSegmentEnd = true, g.hasOmittedSegmentEnd || position.EndsSegment()
		return false, nil
	case followsGap:
		return false, fmt.Errorf("transfer %d follows a transfer of its import whose outcome only lost ranges know; "+
			"omitting it omits up to 4,095 that follow it, and `kalden import` then posts them again", leaf.TransferID)
	}
	g.nextOffsets[position.SegmentHash] = position.Offset + 1
	return true, nil
}

func (g *importGaps) checkPredecessor(position ledger.ImportPosition, commitTimestamp uint64) (isMissing, isOmitted bool) {
	if position.Offset > 0 {
		_, isUndecided := g.undecided[ledger.ImportPosition{SegmentHash: position.SegmentHash, Offset: position.Offset - 1}]
		// The backup of an earlier writer has no digests of undecided attempts.
		nextOffset, isKnown := g.nextOffsets[position.SegmentHash]
		return isUndecided || g.hasUndecided && isKnown && nextOffset < position.Offset, g.omittedSegments[position.SegmentHash]
	}
	// A digest does not name the preceding segment, so any may be it. The operator therefore lists each segment.
	for earlier, startTimestamp := range g.undecided {
		isMissing = isMissing || earlier.EndsSegment() && startTimestamp < commitTimestamp
	}
	return isMissing || g.hasOmittedSegmentEnd, false
}
