package evidence

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"strconv"

	"github.com/kalden/kalden/internal/base/tagged"
)

// Reversal tells which part of a transfer a record reverses. The zero value is the only reversal of a whole
// transfer, on its value date. Each list is nil, or has one amount per posting of that transfer, not all of them 0.
type Reversal struct {
	// Amounts are those that the request named. Without them, the record reverses all that remains.
	Amounts Amounts `json:"amounts,omitempty"`
	// Remaining is what later records may still reverse.
	Remaining Amounts `json:"remaining_amounts,omitempty"`
	// Index is the number of earlier reversals of the transfer, and PreviousID the transfer ID of the newest of them, or 0.
	Index      uint64 `json:"index,string"`
	PreviousID uint64 `json:"previous_id,string"`
	// HasValueDate means that the request named the value date.
	HasValueDate bool `json:"has_value_date"`
}

// IsZero reports whether the record needs none of the fields.
func (r *Reversal) IsZero() bool {
	return len(r.Amounts) == 0 && len(r.Remaining) == 0 && r.Index == 0 && r.PreviousID == 0 && !r.HasValueDate
}

// GetReversal returns the zero value if t.Reversal is nil.
func (t *Transfer) GetReversal() Reversal {
	if t.Reversal == nil {
		return Reversal{}
	}
	return *t.Reversal
}

// Amounts is a list of amounts, none of which is negative.
type Amounts []int64

// IsZero reports whether no amount is positive.
func (a Amounts) IsZero() bool {
	return !slices.ContainsFunc(a, func(amount int64) bool { return amount > 0 })
}

// AppendEncoding appends one uvarint per amount.
func (a Amounts) AppendEncoding(buffer []byte) []byte {
	for _, amount := range a {
		buffer = binary.AppendUvarint(buffer, uint64(amount))
	}
	return buffer
}

// MarshalJSON writes strings, like every other 64-bit number of a record.
func (a Amounts) MarshalJSON() ([]byte, error) {
	texts := make([]string, len(a))
	for index, amount := range a {
		texts[index] = strconv.FormatInt(amount, 10)
	}
	return json.Marshal(texts)
}

// ParseAmounts decodes the result of Amounts.AppendEncoding, which must be empty or have a positive amount.
func ParseAmounts(data []byte) (Amounts, error) {
	var input decoder
	amounts := input.decodeAmounts("amounts", string(data))
	return amounts, input.err
}

func (d *decoder) decodeAmounts(field, encoded string) (amounts Amounts) {
	input := decoder{rest: encoded}
	for input.rest != "" {
		amounts = append(amounts, input.readAmount(field, 0))
	}
	if input.err != nil {
		d.setError("%w", input.err)
	} else if amounts != nil && amounts.IsZero() {
		d.setError("%s has %d items, and none is positive", field, len(amounts))
	}
	return amounts
}

func (r *Reversal) addFields(fields tagged.Writer) tagged.Writer {
	return fields.AddBytes(tagReversalAmounts, r.Amounts.AppendEncoding(nil)).AddBytes(tagReversalRemaining, r.Remaining.AppendEncoding(nil)).
		AddUint(tagReversalIndex, r.Index).AddUint(tagPreviousReversalID, r.PreviousID).AddUint(tagHasValueDate, uint64(getFlag(r.HasValueDate, 1)))
}

// reversalFields is an encoded Reversal.
type reversalFields struct {
	amounts, remaining              string
	index, previousID, hasValueDate uint64
}

func readReversalFields(fields *tagged.Reader[string]) reversalFields {
	return reversalFields{
		amounts: fields.ReadString(tagReversalAmounts), remaining: fields.ReadString(tagReversalRemaining),
		index: fields.ReadUint(tagReversalIndex), previousID: fields.ReadUint(tagPreviousReversalID), hasValueDate: fields.ReadUint(tagHasValueDate),
	}
}

// decodeReversal returns nil if no field is set.
func (d *decoder) decodeReversal(fields reversalFields, reversedID uint64) *Reversal {
	switch {
	case fields == reversalFields{}:
		return nil
	case reversedID == 0:
		d.setError("tags %d to %d are valid only in a reversal", tagReversalAmounts, tagHasValueDate)
	case fields.hasValueDate > 1 || fields.index >= reversedID || fields.previousID > math.MaxInt64 || (fields.index == 0) != (fields.previousID == 0):
		d.setError("a reversal cannot have index=%d, previous_id=%d and has_value_date=%d", fields.index, fields.previousID, fields.hasValueDate)
	}
	return &Reversal{
		Amounts: d.decodeAmounts("amounts", fields.amounts), Remaining: d.decodeAmounts("remaining_amounts", fields.remaining),
		Index: fields.index, PreviousID: fields.previousID, HasValueDate: fields.hasValueDate != 0,
	}
}
