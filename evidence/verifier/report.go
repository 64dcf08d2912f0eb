package verifier

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
)

// RecordError names a record that fails verification.
type RecordError struct {
	Index uint64
	// TransferID is zero if the record cannot be decoded.
	TransferID uint64
	Reason     string
}

// Error implements error.
func (e *RecordError) Error() string {
	if e.TransferID == 0 {
		return fmt.Sprintf("record %d: %s", e.Index, e.Reason)
	}
	return fmt.Sprintf("record %d (transfer %d): %s", e.Index, e.TransferID, e.Reason)
}

// Counts holds numbers of records.
type Counts struct {
	TransferCount  uint64 `json:"transfer_count"`
	AccountCount   uint64 `json:"account_count"`
	KeyChangeCount uint64 `json:"key_change_count"`
	// AfterRevocationCount counts valid records that follow the revocation of their signing key,
	// within evidence.RevocationDelay.
	AfterRevocationCount uint64 `json:"after_revocation_count"`
}

// Report describes an export that has passed verification.
type Report struct {
	TreeSize  uint64    `json:"tree_size,string"`
	Timestamp uint64    `json:"timestamp,string"`
	RootHash  tlog.Hash `json:"root_hash"`
	// VerifierKey is the signed-note key of the checkpoint, for generic transparency log tools.
	VerifierKey string `json:"verifier_key"`
	// EarlierTreeSize is nil if no earlier checkpoint was given.
	EarlierTreeSize *uint64 `json:"earlier_tree_size,string"`
	Counts
	Currencies []CurrencySummary `json:"currencies"`
	Keys       []KeySummary      `json:"keys"`
	Statement  *Statement        `json:"statement,omitempty"`
}

// CurrencySummary describes the accounts in one currency, whose balances sum to zero.
type CurrencySummary struct {
	Currency     string `json:"currency"`
	AccountCount uint64 `json:"account_count"`
	// PositiveTotal is the sum of the positive balances, in decimal. It can exceed 64 bits.
	PositiveTotal string `json:"positive_total"`
}

// KeySummary describes a key that the log certifies or revokes.
type KeySummary struct {
	KeyID   evidence.KeyID `json:"key_id,string"`
	Name    string         `json:"name"`
	Purpose string         `json:"purpose"`
	// RevocationTimestamp is zero if the key is not revoked.
	RevocationTimestamp uint64 `json:"revocation_timestamp,string"`
}

// Statement is the complete history of one account.
type Statement struct {
	AccountID     string           `json:"account_id"`
	Currency      string           `json:"currency"`
	AllowNegative bool             `json:"allow_negative"`
	Balance       int64            `json:"balance,string"`
	Entries       []StatementEntry `json:"entries"`
}

// StatementEntry is the net effect of one transfer on the account of a Statement.
type StatementEntry struct {
	SequenceNumber  uint64 `json:"sequence_number,string"`
	RecordIndex     uint64 `json:"record_index,string"`
	TransferID      uint64 `json:"transfer_id,string"`
	CommitTimestamp uint64 `json:"commit_timestamp,string"`
	Amount          int64  `json:"amount,string"`
	Balance         int64  `json:"balance,string"`
	ValueDate       string `json:"value_date"`
	Reference       string `json:"reference"`
}

func (r *Report) addBundle(result *bundleResult) {
	r.TransferCount += result.counts.TransferCount
	r.AccountCount += result.counts.AccountCount
	r.KeyChangeCount += result.counts.KeyChangeCount
	r.AfterRevocationCount += result.counts.AfterRevocationCount
	if opening := result.opening; opening != nil {
		r.Statement = &Statement{
			AccountID: opening.AccountID, Currency: opening.Currency, AllowNegative: opening.AllowNegative, Entries: []StatementEntry{},
		}
	}
	if r.Statement == nil {
		return // An entry that precedes the opening fails in replayEvents.
	}
	for _, entry := range result.statementEntries {
		r.Statement.Balance += entry.Amount
		entry.SequenceNumber, entry.Balance = uint64(len(r.Statement.Entries))+1, r.Statement.Balance
		r.Statement.Entries = append(r.Statement.Entries, entry)
	}
}
