package statement

import (
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/kalden/kalden/internal/domain/ledger"
)

// Limits of camt.053.001.08.
const (
	maxCamtAccountIDLength = 34
	maxCamtDecimalPlaces   = 5
	maxCamtAmount          = 999_999_999_999_999_999
)

// The fields of these types are in the order that the schema requires.
type (
	camtDocument struct {
		XMLName    xml.Name      `xml:"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08 Document"`
		MessageID  string        `xml:"BkToCstmrStmt>GrpHdr>MsgId"`
		CreateTime time.Time     `xml:"BkToCstmrStmt>GrpHdr>CreDtTm"`
		Statement  camtStatement `xml:"BkToCstmrStmt>Stmt"`
	}
	camtStatement struct {
		ID         string        `xml:"Id"`
		CreateTime time.Time     `xml:"CreDtTm"`
		From       time.Time     `xml:"FrToDt>FrDtTm"`
		To         time.Time     `xml:"FrToDt>ToDtTm"`
		Account    *camtAccount  `xml:"Acct"`
		Balances   []camtBalance `xml:"Bal"`
		Entries    camtEntries   `xml:"Ntry"`
	}
	camtAccount struct {
		ID       string `xml:"Id>Othr>Id"`
		Currency string `xml:"Ccy"`
		Name     string `xml:"Nm,omitempty"`
	}
	camtAmount struct {
		Currency string `xml:"Ccy,attr"`
		Value    string `xml:",chardata"`
	}
	camtSignedAmount struct {
		Amount    camtAmount `xml:"Amt"`
		Direction string     `xml:"CdtDbtInd"`
	}
	camtBalance struct {
		Type string `xml:"Tp>CdOrPrtry>Cd"`
		camtSignedAmount
		Date string `xml:"Dt>Dt"`
	}
	camtEntry struct {
		SequenceNumber uint64 `xml:"NtryRef"`
		camtSignedAmount
		IsReversal      bool            `xml:"RvslInd"`
		Status          string          `xml:"Sts>Cd"`
		BookingDate     string          `xml:"BookgDt>Dt"`
		ValueDate       *camtDate       `xml:"ValDt"`
		TransferID      uint64          `xml:"AcctSvcrRef"`
		TransactionCode string          `xml:"BkTxCd>Prtry>Cd"`
		Transaction     camtTransaction `xml:"NtryDtls>TxDtls"`
		Information     string          `xml:"AddtlNtryInf,omitempty"`
	}
	camtTransaction struct {
		TransferID uint64 `xml:"Refs>AcctSvcrRef"`
		ExternalID string `xml:"Refs>EndToEndId,omitempty"`
		camtSignedAmount
		Parties    *camtParties    `xml:"RltdPties"`
		Remittance *camtRemittance `xml:"RmtInf"`
	}
	camtParties struct {
		Debtor          *camtParty   `xml:"Dbtr"`
		DebtorAccount   *camtAccount `xml:"DbtrAcct"`
		Creditor        *camtParty   `xml:"Cdtr"`
		CreditorAccount *camtAccount `xml:"CdtrAcct"`
	}
	// camtParty is optional in the schema, but readers drop an account that lacks it.
	camtParty struct {
		Name string `xml:"Pty>Nm"`
	}
	camtDate struct {
		Date string `xml:"Dt"`
	}
	camtRemittance struct {
		Reference string `xml:"Ustrd"`
	}
	// camtEntries encodes the entries of a statement as it reads them.
	camtEntries struct{ statement *Statement }
)

// WriteCamt053 writes an ISO 20022 camt.053.001.08 document.
func (s *Statement) WriteCamt053(output io.Writer) error {
	if !s.IsISOCurrency {
		return fmt.Errorf("currency=%q is not in ISO 4217, which camt053 requires; use csv or json", s.Currency)
	}
	if s.DecimalPlaces > maxCamtDecimalPlaces {
		return fmt.Errorf("decimal-places=%d exceeds the %d that camt053 allows; use csv or json", s.DecimalPlaces, maxCamtDecimalPlaces)
	}
	opening, openingErr := s.convertAmount("opening balance", s.OpeningBalance)
	closing, closingErr := s.convertAmount("closing balance", s.ClosingBalance)
	if err := cmp.Or(openingErr, closingErr); err != nil {
		return err
	}
	// Readers drop a statement whose ID they know, so the ID changes exactly if the content does. An import can add to
	// an ended period. Entries are only appended, so the last one identifies all.
	lastTransferID, err := s.readLastTransferID()
	if err != nil {
		return err
	}
	statementID := hashText(fmt.Sprint(s.AccountID, " ", s.Period.First.UTC(), " ", s.Period.Last.UTC(), " ", s.OpeningBalance, " ", lastTransferID))
	if _, err := io.WriteString(output, xml.Header); err != nil {
		return err
	}
	encoder := xml.NewEncoder(output)
	encoder.Indent("", "  ")
	// Readers round a fraction to their own precision, which would move the last instant of a day to the next.
	createTime, from, to := s.CreateTime.Truncate(time.Second), s.Period.First.Truncate(time.Second), s.Period.Last.Truncate(time.Second)
	err = encoder.Encode(camtDocument{
		MessageID: hashText(fmt.Sprint(statementID, s.CreateTime)), CreateTime: createTime,
		Statement: camtStatement{
			ID: statementID, CreateTime: createTime, From: from, To: to, Account: s.convertAccount(s.AccountID),
			Balances: []camtBalance{{"OPBD", opening, s.Period.First.Format(time.DateOnly)}, {"CLBD", closing, s.Period.Last.Format(time.DateOnly)}},
			Entries:  camtEntries{s},
		},
	})
	if err == nil {
		_, err = io.WriteString(output, "\n")
	}
	return err
}

// hashText returns the first 32 hexadecimal digits of the SHA-256 hash of text.
func hashText(text string) string {
	hash := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%x", hash[:16])
}

// convertAccount gives a long ID an alias, which starts with a character that no ID has.
func (s *Statement) convertAccount(accountID string) *camtAccount {
	if len(accountID) > maxCamtAccountIDLength {
		return &camtAccount{ID: "/" + hashText(accountID), Currency: s.Currency, Name: accountID}
	}
	return &camtAccount{ID: accountID, Currency: s.Currency}
}

func (s *Statement) convertAmount(name string, minorUnits int64) (camtSignedAmount, error) {
	if minorUnits > maxCamtAmount || minorUnits < -maxCamtAmount {
		return camtSignedAmount{}, fmt.Errorf("%s=%s has more than the 18 digits that camt053 allows; use csv or json", name, s.formatAmount(minorUnits))
	}
	if minorUnits < 0 {
		return camtSignedAmount{camtAmount{s.Currency, s.formatAmount(-minorUnits)}, "DBIT"}, nil
	}
	return camtSignedAmount{camtAmount{s.Currency, s.formatAmount(minorUnits)}, "CRDT"}, nil
}

// MarshalXML implements xml.Marshaler.
func (e camtEntries) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	for entry, err := range e.statement.Entries {
		if err != nil {
			return err
		}
		converted, err := e.statement.convertEntry(entry)
		if err == nil {
			err = encoder.EncodeElement(converted, start)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Statement) convertEntry(entry Entry) (camtEntry, error) {
	amount, err := s.convertAmount("amount", entry.Amount)
	if err != nil {
		return camtEntry{}, fmt.Errorf("transfer_id=%d: %w", entry.TransferId, err)
	}
	bookingDate := entry.BookingTime.Format(time.DateOnly)
	converted := camtEntry{
		SequenceNumber: entry.SequenceNumber, camtSignedAmount: amount, IsReversal: entry.Reverses != 0, Status: "BOOK", BookingDate: bookingDate,
		ValueDate: &camtDate{cmp.Or(entry.ValueDate, bookingDate)}, TransferID: entry.TransferId, TransactionCode: "TRANSFER",
		Transaction: camtTransaction{TransferID: entry.TransferId, ExternalID: entry.ExternalId, camtSignedAmount: amount},
	}
	if entry.HoldId != 0 {
		converted.TransactionCode = "CAPTURE"
	}
	if entry.Reverses != 0 {
		converted.TransactionCode, converted.Information = "REVERSAL", fmt.Sprintf("Reverses %d", entry.Reverses)
	}
	if ledger.ValidateValueYear(entry.ValueDate) != nil { // Earlier releases accepted the year 0, which XML Schema lacks.
		converted.ValueDate, converted.Information = nil, strings.TrimPrefix(converted.Information+"; Value date "+entry.ValueDate, "; ")
	}
	if entry.Reference != "" {
		converted.Transaction.Remittance = &camtRemittance{entry.Reference}
	}
	// A transaction has one account for each side, and an entry has no amount for each of several counterparties.
	if len(entry.CounterpartyAccountIds) == 1 {
		party, account := &camtParty{entry.CounterpartyAccountIds[0]}, s.convertAccount(entry.CounterpartyAccountIds[0])
		// A reversal keeps the roles of the payment that it reverses.
		if (entry.Amount < 0) != converted.IsReversal {
			converted.Transaction.Parties = &camtParties{Creditor: party, CreditorAccount: account}
		} else {
			converted.Transaction.Parties = &camtParties{Debtor: party, DebtorAccount: account}
		}
	}
	return converted, nil
}
