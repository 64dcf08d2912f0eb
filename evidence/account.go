package evidence

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kalden/kalden/internal/base/tagged"
)

// Opening is the body of a TypeOpening record.
type Opening struct {
	AccountID     string `json:"id"`
	Currency      string `json:"currency"`
	AllowNegative bool   `json:"allow_negative"`
	// OverdraftLimit is at least 0, and is 0 with AllowNegative.
	OverdraftLimit int64 `json:"overdraft_limit,string,omitempty"`
	// OriginalTime is when another ledger opened an imported account, in RFC 3339. It may be empty.
	OriginalTime string `json:"original_time,omitempty"`
	// OwnerID names the customer that the account belongs to. It may be empty.
	OwnerID string `json:"owner_id,omitempty"`
}

// The flags of an opening.
const (
	openingAllowNegative = 1 << iota
	openingOverdraftLimit
	openingOriginalTime
)

// AppendBody appends the canonical encoding of the opening.
func (o *Opening) AppendBody(buffer []byte) []byte {
	buffer = tagged.NewWriter(buffer).AddString(tagOwnerID, o.OwnerID).FinishBlock()
	buffer = append(appendString(appendString(buffer, o.AccountID), o.Currency), getFlag(o.AllowNegative, openingAllowNegative)|
		getFlag(o.OverdraftLimit != 0, openingOverdraftLimit)|getFlag(o.OriginalTime != "", openingOriginalTime))
	if o.OverdraftLimit != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(o.OverdraftLimit))
	}
	if o.OriginalTime != "" {
		buffer = appendString(buffer, o.OriginalTime)
	}
	return buffer
}

// ParseOpening decodes the result of Opening.AppendBody.
func ParseOpening(body []byte) (Opening, error) {
	input := decoder{rest: string(body)}
	var fields taggedFields
	if tagged.HasBlock(body) {
		fields = input.readTaggedFields(TypeOpening)
	}
	opening := readOpening(&input, fields)
	return opening, input.finishDecoding()
}

func readOpening(input *decoder, fields taggedFields) Opening {
	opening := Opening{AccountID: input.readString("account_id"), Currency: input.readString("currency"), OwnerID: fields.ownerID}
	flags := input.readBoundedUvarint("flags", 0, openingOriginalTime|openingOverdraftLimit)
	if opening.AllowNegative = flags&openingAllowNegative != 0; flags&openingOverdraftLimit != 0 {
		if opening.OverdraftLimit = input.readAmount("overdraft_limit", 1); opening.AllowNegative {
			input.setError("overdraft_limit=%d excludes allow_negative", opening.OverdraftLimit)
		}
	}
	if flags&openingOriginalTime != 0 {
		opening.OriginalTime = input.readTime("original_time")
	}
	return opening
}

// AccountStatus tells which records an account admits. Its values are those of the API.
type AccountStatus byte

// Account statuses.
const (
	StatusUnchanged AccountStatus = iota
	StatusOpen
	// StatusDebitsFrozen admits credits, captures within a hold and forced transfers.
	StatusDebitsFrozen
	// StatusFrozen admits only voids, expiries, account updates, and hold updates that raise no amount.
	StatusFrozen
	// StatusClosed admits nothing.
	StatusClosed
)

// String returns the name of the status in the API.
func (s AccountStatus) String() string {
	if s > StatusClosed {
		return fmt.Sprintf("unknown(%d)", byte(s))
	}
	return [...]string{"STATUS_UNSPECIFIED", "OPEN", "DEBITS_FROZEN", "FROZEN", "CLOSED"}[s]
}

// MarshalText implements encoding.TextMarshaler.
func (s AccountStatus) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// AccountUpdate is the body of a TypeAccountUpdate record. It sets at least one of the three settings.
type AccountUpdate struct {
	AccountID string        `json:"id"`
	Status    AccountStatus `json:"status,omitempty"`
	// OverdraftLimit is nil if it is unchanged. Otherwise it also ends Opening.AllowNegative.
	OverdraftLimit *int64 `json:"overdraft_limit,string,omitempty"`
	// BlockedAmount is nil if it is unchanged.
	BlockedAmount *int64 `json:"blocked_amount,string,omitempty"`
	// Reference states the cause, such as a court order. It may be empty.
	Reference string `json:"reference,omitempty"`
}

func (u *AccountUpdate) appendTo(buffer []byte) []byte {
	fields := tagged.NewWriter(buffer)
	if u.BlockedAmount != nil {
		fields = fields.AddUint(tagBlockedAmount, uint64(*u.BlockedAmount)+1)
	}
	buffer = fields.AddString(tagUpdateReference, u.Reference).FinishBlock()
	if buffer = append(appendString(buffer, u.AccountID), byte(u.Status)); u.OverdraftLimit == nil {
		return buffer
	}
	return binary.AppendUvarint(buffer, uint64(*u.OverdraftLimit))
}

func readAccountUpdate(input *decoder, fields taggedFields) *AccountUpdate {
	update := &AccountUpdate{AccountID: input.readString("account_id"), Reference: fields.updateReference}
	if fields.blockedAmount != 0 {
		if update.BlockedAmount = new(int64(fields.blockedAmount - 1)); *update.BlockedAmount < 0 {
			input.setError("blocked_amount=%d is outside [0, %d]", fields.blockedAmount-1, int64(math.MaxInt64))
		}
	}
	update.Status = AccountStatus(input.readBoundedUvarint("status", 0, uint64(StatusClosed)))
	if input.rest != "" || update.Status == StatusUnchanged && update.BlockedAmount == nil {
		update.OverdraftLimit = new(input.readAmount("overdraft_limit", 0))
	}
	return update
}
