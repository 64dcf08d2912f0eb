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
	// TransferCount includes captures, reversals and the ForcedCount forced transfers.
	TransferCount   uint64 `json:"transfer_count"`
	ForcedCount     uint64 `json:"forced_count"`
	HoldCount       uint64 `json:"hold_count"`
	HoldUpdateCount uint64 `json:"hold_update_count"`
	// ReleaseCount counts voids and expiries.
	ReleaseCount   uint64 `json:"release_count"`
	UpdateCount    uint64 `json:"update_count"`
	AccountCount   uint64 `json:"account_count"`
	KeyChangeCount uint64 `json:"key_change_count"`
	// AfterRevocationCount counts valid records that follow the revocation of their signing key by an
	// earlier release, within evidence.RevocationDelay or under an endorsement.
	AfterRevocationCount uint64 `json:"after_revocation_count"`
	AdminActionCount     uint64 `json:"admin_action_count"`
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
	// StateRootCount is the number of state roots that were recomputed from the records.
	StateRootCount int               `json:"state_root_count"`
	Currencies     []CurrencySummary `json:"currencies"`
	Keys           []KeySummary      `json:"keys"`
	Statement      *Statement        `json:"statement,omitempty"`
	// RepeatedOutcomes is empty unless Options.AcceptsRepeatedKeys is set.
	RepeatedOutcomes []RepeatedOutcome `json:"repeated_outcomes,omitempty"`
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
	AccountID      string           `json:"account_id"`
	Currency       string           `json:"currency"`
	AllowNegative  bool             `json:"allow_negative"`
	Balance        int64            `json:"balance,string"`
	Held           int64            `json:"held,string"`
	BlockedAmount  int64            `json:"blocked_amount,string"`
	OverdraftLimit int64            `json:"overdraft_limit,string"`
	Status         string           `json:"status"`
	Entries        []StatementEntry `json:"entries"`
	account        evidence.AccountState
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
	ExternalID      string `json:"external_id,omitempty"`
	// OriginalTime is when another ledger posted an imported transfer.
	OriginalTime string `json:"original_time,omitempty"`
}

func (c *Counts) addRecord(record *evidence.Record) {
	switch record.Type {
	case evidence.TypeTransfer:
		c.TransferCount++
		if record.Transfer.Force {
			c.ForcedCount++
		}
	case evidence.TypeOpening:
		c.AccountCount++
	case evidence.TypeKeyChange:
		c.KeyChangeCount++
	case evidence.TypeAdminAction:
		c.AdminActionCount++
	case evidence.TypeHold:
		c.HoldCount++
	case evidence.TypeHoldUpdate:
		c.HoldUpdateCount++
	case evidence.TypeVoid, evidence.TypeExpiry:
		c.ReleaseCount++
	case evidence.TypeAccountUpdate:
		c.UpdateCount++
	}
}

// AddCounts adds the counts of other records.
func (c *Counts) AddCounts(other Counts) {
	c.TransferCount += other.TransferCount
	c.ForcedCount += other.ForcedCount
	c.AccountCount += other.AccountCount
	c.HoldCount += other.HoldCount
	c.HoldUpdateCount += other.HoldUpdateCount
	c.ReleaseCount += other.ReleaseCount
	c.UpdateCount += other.UpdateCount
	c.KeyChangeCount += other.KeyChangeCount
	c.AfterRevocationCount += other.AfterRevocationCount
	c.AdminActionCount += other.AdminActionCount
}

func (r *Report) addBundle(result *bundleResult) {
	r.AddCounts(result.counts)
	for _, added := range result.statementEffects {
		if r.Statement == nil {
			r.Statement = &Statement{AccountID: added.effect.AccountID, Entries: []StatementEntry{}}
		}
		r.Statement.addEffect(&added)
	}
}

func (s *Statement) addEffect(added *statementEffect) {
	_ = s.account.ApplyEffect(&added.effect) // replayEvents reports the same error.
	s.Currency, s.Balance, s.Held, s.BlockedAmount = s.account.Currency, s.account.Balance, s.account.Held, s.account.Blocked
	s.Status, s.AllowNegative, s.OverdraftLimit = s.account.Status.String(), s.account.AllowNegative, s.account.OverdraftLimit
	if added.effect.Type == evidence.TypeTransfer {
		added.entry.SequenceNumber, added.entry.Balance = uint64(len(s.Entries))+1, s.Balance
		s.Entries = append(s.Entries, added.entry)
	}
}
