package evidence

import (
	"encoding/binary"
	"slices"

	"github.com/kalden/kalden/internal/base/tagged"
)

// Posting subtracts Amount, which is positive, from one account and adds it to another.
type Posting struct {
	DebitAccountID  string `json:"debit_account_id"`
	CreditAccountID string `json:"credit_account_id"`
	Amount          int64  `json:"amount,string"`
	Currency        string `json:"currency"`
}

// Transfer is the body of a TypeTransfer record. All fields but Postings may be zero.
type Transfer struct {
	Postings  []Posting `json:"postings"`
	ValueDate string    `json:"value_date"`
	Reference string    `json:"reference"`
	// Force passes the overdraft limit and StatusDebitsFrozen.
	Force bool `json:"force,omitempty"`
	// OriginalTime is when another ledger posted an imported transfer, in RFC 3339.
	OriginalTime string `json:"original_time,omitempty"`
	// Reverses is the ID of the transfer that this one reverses. It excludes OriginalTime.
	Reverses uint64 `json:"reverses,string,omitempty"`
	// Reversal requires Reverses. It is nil instead of the zero value.
	Reversal *Reversal `json:"reversal,omitempty"`
	// Capture requires exactly one posting, and excludes the four fields above.
	Capture *Capture `json:"capture,omitempty"`
	// ExternalID identifies the payment in another system, and need not be unique. It excludes Reverses.
	ExternalID string `json:"external_id,omitempty"`
	// SourceID is the permanent ID of an imported transfer in the other ledger. It requires OriginalTime.
	SourceID string `json:"source_id,omitempty"`
}

// ListCounterparties returns the other account of each posting that names accountID, in order and without
// repetitions. The payee of a payroll thus sees no other payee.
func (t *Transfer) ListCounterparties(accountID string) []string {
	return t.AppendCounterparties(nil, accountID)
}

// AppendCounterparties appends those of ListCounterparties that counterpartyIDs lacks.
func (t *Transfer) AppendCounterparties(counterpartyIDs []string, accountID string) []string {
	for _, posting := range t.Postings {
		counterpartyID := posting.DebitAccountID
		if counterpartyID == accountID {
			counterpartyID = posting.CreditAccountID
		} else if posting.CreditAccountID != accountID {
			continue
		}
		if !slices.Contains(counterpartyIDs, counterpartyID) {
			counterpartyIDs = append(counterpartyIDs, counterpartyID)
		}
	}
	return counterpartyIDs
}

// The flags of a transfer's options.
const (
	optionForce = 1 << iota
	optionOriginalTime
	optionReverses
	optionCapture
)

func (p *Posting) appendTo(buffer []byte) []byte {
	buffer = appendString(appendString(buffer, p.DebitAccountID), p.CreditAccountID)
	return appendString(binary.AppendUvarint(buffer, uint64(p.Amount)), p.Currency)
}

func readPosting(input *decoder) Posting {
	return Posting{
		DebitAccountID:  input.readString("debit_account_id"),
		CreditAccountID: input.readString("credit_account_id"),
		Amount:          input.readAmount("amount", 1),
		Currency:        input.readString("currency"),
	}
}

// AppendBody appends the canonical encoding of the transfer.
func (t *Transfer) AppendBody(buffer []byte) []byte {
	fields := tagged.NewWriter(buffer).AddString(tagExternalID, t.ExternalID)
	if t.Reversal != nil {
		fields = t.Reversal.addFields(fields)
	}
	if t.Capture != nil {
		fields = t.Capture.addFields(fields)
	}
	buffer = binary.AppendUvarint(fields.AddString(tagSourceID, t.SourceID).FinishBlock(), uint64(len(t.Postings)))
	for index := range t.Postings {
		buffer = t.Postings[index].appendTo(buffer)
	}
	buffer = appendString(appendString(buffer, t.ValueDate), t.Reference)
	options := getFlag(t.Force, optionForce) | getFlag(t.OriginalTime != "", optionOriginalTime) |
		getFlag(t.Reverses != 0, optionReverses) | getFlag(t.Capture != nil, optionCapture)
	if options == 0 {
		return buffer
	}
	if buffer = append(buffer, options); t.OriginalTime != "" {
		buffer = appendString(buffer, t.OriginalTime)
	}
	if t.Reverses != 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, t.Reverses)
	}
	if t.Capture != nil {
		buffer = t.Capture.appendTo(buffer)
	}
	return buffer
}

func readTransfer(input *decoder, fields taggedFields) Transfer {
	const minimumPostingSize = 4
	postings := make([]Posting, input.readBoundedUvarint("posting_count", 1, uint64(len(input.rest)/minimumPostingSize)))
	for index := range postings {
		postings[index] = readPosting(input)
	}
	transfer := Transfer{Postings: postings, ValueDate: input.readString("value_date"), Reference: input.readString("reference"), ExternalID: fields.externalID}
	if input.rest != "" {
		readOptions(input, &transfer, fields.updatedAmount)
	}
	if fields.updatedAmount != 0 && transfer.Capture == nil {
		input.setError("updated_amount=%d is not valid in a transfer that is no capture", fields.updatedAmount)
	}
	if transfer.SourceID = fields.sourceID; transfer.SourceID != "" && transfer.OriginalTime == "" {
		input.setError("source_id=%q is not valid in a transfer without original_time", transfer.SourceID)
	}
	transfer.Reversal = input.decodeReversal(fields.reversal, transfer.Reverses)
	return transfer
}

func readOptions(input *decoder, transfer *Transfer, updatedAmount uint64) {
	options := input.readBoundedUvarint("options", 1, optionCapture)
	switch transfer.Force = options&optionForce != 0; {
	case options&^optionForce == optionOriginalTime:
		transfer.OriginalTime = input.readTime("original_time")
	case options&^optionForce == optionReverses:
		if transfer.Reverses = input.readTimestamp("reverses"); transfer.ExternalID != "" {
			input.setError("external_id=%q is not valid in a reversal", transfer.ExternalID)
		}
	case options == optionCapture && len(transfer.Postings) == 1:
		transfer.Capture = readCapture(input, updatedAmount)
	case options != optionForce:
		input.setError("options=%d is not valid with posting_count=%d", options, len(transfer.Postings))
	}
}
