package verifier

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
)

// This file checks rule 12 of docs/reference/evidence-format.md.

// reversibleBytesPerKey converts the size of partitionState.reversibles to a number of keys with about as much memory.
const reversibleBytesPerKey = 128

// hashedPosting has a hash in place of the accounts and the currency.
type hashedPosting struct {
	hash   uint64
	amount int64
}

// appendPostings appends the value date and the postings of transfer or, if isSwapped, of its whole reversal.
// seed is random, so that no log can be constructed to have two postings with one hash.
func appendPostings(buffer []byte, seed string, transfer *evidence.Transfer, isSwapped bool) []byte {
	buffer = codec.AppendBytes(buffer, transfer.ValueDate)
	input := append(make([]byte, 0, 256), seed...)
	for _, posting := range transfer.Postings {
		if isSwapped {
			posting.DebitAccountID, posting.CreditAccountID = posting.CreditAccountID, posting.DebitAccountID
		}
		hash := sha256.Sum256(append(codec.AppendBytes(codec.AppendBytes(input, posting.DebitAccountID), posting.CreditAccountID), posting.Currency...))
		buffer = codec.AppendUvarint(append(buffer, hash[:8]...), uint64(posting.Amount))
	}
	return buffer
}

func decodePostings(content []byte) (valueDate string, postings []hashedPosting) {
	reader := codec.NewReader(content)
	for valueDate = string(reader.ReadBytes()); reader.Len() > 0; {
		postings = append(postings, hashedPosting{reader.ReadUint64(), int64(reader.ReadUvarint())})
	}
	return valueDate, postings
}

func appendReversible(buffer []byte, seed string, transfer *evidence.Transfer) []byte {
	return appendPostings(buffer, seed, transfer, true)
}

func appendReversal(buffer []byte, seed string, record *evidence.Record) []byte {
	reversal := record.Transfer.GetReversal()
	for _, number := range [...]uint64{record.TransferID, reversal.Index, reversal.PreviousID} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, reversal.Amounts.AppendEncoding(nil)), reversal.Remaining.AppendEncoding(nil))
	return appendPostings(codec.AppendBool(buffer, reversal.HasValueDate), seed, &record.Transfer, false)
}

// reversalEvent is the input of appendReversal.
type reversalEvent struct {
	evidence.Reversal
	transferID uint64
	valueDate  string
	postings   []hashedPosting
}

func decodeReversalEvent(content []byte) (event reversalEvent, err error) {
	reader := codec.NewReader(content)
	event.transferID, event.Index, event.PreviousID = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	for _, amounts := range [...]*evidence.Amounts{&event.Amounts, &event.Remaining} {
		if *amounts, err = evidence.ParseAmounts(reader.ReadBytes()); err != nil {
			return event, err
		}
	}
	event.HasValueDate = reader.ReadBool()
	event.valueDate, event.postings = decodePostings(reader.ReadRest())
	return event, reader.Err()
}

// reversalState describes the reversals of one transfer so far. The zero value is that of none.
type reversalState struct {
	count, lastID, lastIndex uint64
	remaining                evidence.Amounts
}

func (s *partitionState) applyReversal(originalID, index uint64, content []byte) error {
	event, err := decodeReversalEvent(content)
	state := s.reversals[originalID]
	original, exists := s.records[originalID]
	switch {
	case err != nil:
		return err
	case !exists:
		return fmt.Errorf("it reverses transfer %d, which no earlier record is", originalID)
	case original.startOffset == original.endOffset:
		return fmt.Errorf("it reverses record %d, which is a reversal or no transfer", original.index)
	case state.count > 0 && state.remaining == nil:
		return fmt.Errorf("transfer %d was already reversed by record %d", originalID, state.lastIndex)
	case event.Index != state.count || event.PreviousID != state.lastID:
		return fmt.Errorf("it reverses transfer %d with index=%d and previous_id=%d, expected %d and %d", originalID, event.Index, event.PreviousID, state.count, state.lastID)
	}
	valueDate, remainder := decodePostings(s.reversibles[original.startOffset:original.endOffset])
	for postingIndex, amount := range state.remaining {
		remainder[postingIndex].amount = amount
	}
	postings, err := event.subtractAmounts(remainder)
	if err != nil {
		return fmt.Errorf("it reverses transfer %d, but %w", originalID, err)
	}
	if !slices.Equal(event.postings, postings) || !event.HasValueDate && event.valueDate != valueDate {
		return fmt.Errorf("its postings or value date are not those of the reversal of record %d", original.index)
	}
	s.reversals[originalID] = reversalState{count: state.count + 1, lastID: event.transferID, lastIndex: index, remaining: event.Remaining}
	return nil
}

// subtractAmounts checks both lists of the event against what was left to reverse, and returns the postings that it must have.
func (e *reversalEvent) subtractAmounts(remainder []hashedPosting) (postings []hashedPosting, _ error) {
	if e.Amounts != nil && len(e.Amounts) != len(remainder) {
		return nil, fmt.Errorf("has %d amounts for its %d postings", len(e.Amounts), len(remainder))
	}
	remaining := make(evidence.Amounts, len(remainder))
	for index, posting := range remainder {
		if e.Amounts != nil {
			if e.Amounts[index] > posting.amount {
				return nil, fmt.Errorf("amounts[%d]=%d exceeds the %d that remain", index, e.Amounts[index], posting.amount)
			}
			remaining[index], posting.amount = posting.amount-e.Amounts[index], e.Amounts[index]
		}
		if posting.amount > 0 {
			postings = append(postings, posting)
		}
	}
	if remaining.IsZero() {
		remaining = nil
	}
	if !slices.Equal(e.Remaining, remaining) {
		return nil, fmt.Errorf("has remaining_amounts=%v, expected %v", e.Remaining, remaining)
	}
	return postings, nil
}
