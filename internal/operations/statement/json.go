package statement

import (
	"io"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

type jsonStatement struct {
	AccountID      string      `json:"account_id"`
	Currency       string      `json:"currency"`
	DecimalPlaces  int         `json:"decimal_places"`
	TimeZone       string      `json:"time_zone"`
	From           time.Time   `json:"from"`
	To             time.Time   `json:"to"`
	OpeningBalance string      `json:"opening_balance"`
	ClosingBalance string      `json:"closing_balance"`
	Entries        jsonEntries `json:"entries"`
}

type jsonEntry struct {
	SequenceNumber         uint64   `json:"sequence_number,string"`
	BookingDate            string   `json:"booking_date"`
	ValueDate              string   `json:"value_date"`
	Amount                 string   `json:"amount"`
	Balance                string   `json:"balance"`
	CounterpartyAccountIDs []string `json:"counterparty_account_ids"`
	Reference              string   `json:"reference"`
	TransferID             uint64   `json:"transfer_id,string"`
	Reverses               uint64   `json:"reverses,string,omitzero"`
	HoldID                 uint64   `json:"hold_id,string,omitzero"`
	CommitTime             string   `json:"commit_time"`
	OriginalTime           string   `json:"original_time,omitzero"`
	ExternalID             string   `json:"external_id,omitzero"`
}

// jsonEntries encodes the entries of a statement as it reads them.
type jsonEntries struct{ statement *Statement }

// MarshalJSONTo implements json.MarshalerTo.
func (e jsonEntries) MarshalJSONTo(encoder *jsontext.Encoder) error {
	if err := encoder.WriteToken(jsontext.BeginArray); err != nil {
		return err
	}
	for entry, err := range e.statement.Entries {
		if err == nil {
			err = json.MarshalEncode(encoder, jsonEntry{
				entry.SequenceNumber, entry.BookingTime.Format(time.DateOnly), entry.ValueDate,
				e.statement.formatAmount(entry.Amount), e.statement.formatAmount(entry.Balance), entry.CounterpartyAccountIds, entry.Reference,
				entry.TransferId, entry.Reverses, entry.HoldId, entry.CommitTime, entry.OriginalTime, entry.ExternalId,
			})
		}
		if err != nil {
			return err
		}
	}
	return encoder.WriteToken(jsontext.EndArray)
}

// WriteJSON writes one object.
func (s *Statement) WriteJSON(output io.Writer) error {
	return json.MarshalEncode(jsontext.NewEncoder(output, jsontext.WithIndent("  ")), jsonStatement{
		s.AccountID, s.Currency, s.DecimalPlaces, s.Period.Location.String(), s.Period.First, s.Period.Last,
		s.formatAmount(s.OpeningBalance), s.formatAmount(s.ClosingBalance), jsonEntries{s},
	})
}
