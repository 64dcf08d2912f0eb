package verifier

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/kalden/kalden/evidence"
)

const repeatedKeyAdvice = "if the ledger has run the release b2df62df, see --accept-repeated-keys"

// RepeatedOutcome is an outcome of a request key that already has one.
type RepeatedOutcome struct {
	RequestDigest string `json:"request_digest"`
	// TransferID is zero for a refusal or a cancellation.
	TransferID uint64 `json:"transfer_id,string"`
	// FirstRecordIndex is nil if the key has no record.
	FirstRecordIndex *uint64 `json:"first_record_index,string"`
}

func (s *partitionState) applyRequestEvent(digest [evidence.DigestSize]byte, index, transferID uint64) error {
	firstIndex, isRepeated := s.requestIndexes[digest]
	switch {
	case !isRepeated:
		s.requestIndexes[digest] = index
	case s.acceptsRepeatedKeys:
		repeated := RepeatedOutcome{RequestDigest: hex.EncodeToString(digest[:]), TransferID: transferID}
		if firstIndex != uncommittedIndex {
			repeated.FirstRecordIndex = new(firstIndex)
		}
		s.repeatedOutcomes = append(s.repeatedOutcomes, repeated)
	case index == uncommittedIndex:
		return fmt.Errorf("the refused or cancelled request with digest=%x has another outcome too; %s", digest, repeatedKeyAdvice)
	default:
		return fmt.Errorf("its request key was already applied by record %d; %s", firstIndex, repeatedKeyAdvice)
	}
	return nil
}

func sortRepeatedOutcomes(outcomes []RepeatedOutcome) {
	slices.SortFunc(outcomes, func(first, second RepeatedOutcome) int {
		return cmp.Or(cmp.Compare(first.TransferID, second.TransferID), cmp.Compare(first.RequestDigest, second.RequestDigest))
	})
}
