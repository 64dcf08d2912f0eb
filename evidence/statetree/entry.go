// Package statetree defines the state root, which commits to every entry of every account, and the
// proof of one statement against it. docs/reference/statement-proofs.md is the specification.
package statetree

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
)

// The first byte of the input of each hash. RFC 6962 uses 0 for a leaf and 1 for an interior node.
const (
	tagLeaf byte = iota
	_
	tagDetails
	tagContent
	tagEntrySalt
	tagAccountSalt
	tagEmptySubtree
	tagDetailsWithExternalID
	tagExternalIDTreeSecret
)

// Secret is the salt of an evidence.TypeStateSecret record.
type Secret [evidence.SaltSize]byte

// PeriodSecret salts the entries that committed after its predecessor's LastTimestamp, and by its own. For a numbered
// secret that is its commit timestamp, so whoever has the secret from the log also has those entries.
type PeriodSecret struct {
	Secret
	LastTimestamp uint64
	// CoversExternalIDs selects the tree of evidence.StateRoot.ExternalIDRootHash.
	CoversExternalIDs bool
}

// NewTree returns the tree of a root whose newest secret is s. The two trees have different salts, so that their equal
// hashes do not show which accounts have no external ID.
func (s *PeriodSecret) NewTree(cutoffTimestamp uint64) Tree {
	if s.CoversExternalIDs {
		return Tree{Secret: Secret(s.deriveSalt(tagExternalIDTreeSecret, cutoffTimestamp, "")), CutoffTimestamp: cutoffTimestamp}
	}
	return Tree{Secret: s.Secret, CutoffTimestamp: cutoffTimestamp}
}

// NewEntry is Secret.NewEntry, with the external ID if s.CoversExternalIDs.
func (s *PeriodSecret) NewEntry(record *evidence.Record, accountID string, amount int64) Entry {
	entry := s.Secret.NewEntry(record, accountID, amount)
	if s.CoversExternalIDs {
		entry.ExternalID = record.Transfer.ExternalID
	}
	return entry
}

// Secrets is sorted by LastTimestamp.
type Secrets []PeriodSecret

// CoverExternalIDs returns a copy of s with CoversExternalIDs.
func (s Secrets) CoverExternalIDs() Secrets {
	covering := slices.Clone(s)
	for index := range covering {
		covering[index].CoversExternalIDs = true
	}
	return covering
}

// FindSecret returns the secret whose period has timestamp, or nil.
func (s Secrets) FindSecret(timestamp uint64) *PeriodSecret {
	index := sort.Search(len(s), func(index int) bool { return s[index].LastTimestamp >= timestamp })
	if index == len(s) {
		return nil
	}
	return &s[index]
}

// deriveSalt returns the salt of the transfer ID or cutoff timestamp of an account.
func (s *Secret) deriveSalt(tag byte, timestamp uint64, accountID string) []byte {
	input := binary.BigEndian.AppendUint64(append(append(make([]byte, 0, 128), tag), s[:]...), timestamp)
	hash := sha256.Sum256(appendString(input, accountID))
	return hash[:evidence.SaltSize]
}

func appendString[T string | []byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// Entry is what the holder of one account may see of a transfer.
type Entry struct {
	SequenceNumber         uint64   `json:"sequence_number,string"`
	TransferID             uint64   `json:"transfer_id,string"`
	CommitTimestamp        uint64   `json:"commit_timestamp,string"`
	Amount                 int64    `json:"amount,string"`
	Balance                int64    `json:"balance,string"`
	CounterpartyAccountIDs []string `json:"counterparty_account_ids"`
	ValueDate              string   `json:"value_date,omitempty"`
	Reference              string   `json:"reference,omitempty"`
	OriginalTime           string   `json:"original_time,omitempty"`
	Reverses               uint64   `json:"reverses,string,omitempty"`
	HoldID                 uint64   `json:"hold_id,string,omitempty"`
	ExternalID             string   `json:"external_id,omitempty"`
	Salt                   []byte   `json:"salt"`
}

// NewEntry returns the entry of a transfer record that changes accountID by amount. The caller sets
// SequenceNumber, CommitTimestamp and Balance.
func (s *Secret) NewEntry(record *evidence.Record, accountID string, amount int64) Entry {
	transfer := &record.Transfer
	entry := Entry{
		TransferID: record.TransferID, Amount: amount, CounterpartyAccountIDs: transfer.ListCounterparties(accountID),
		ValueDate: transfer.ValueDate, Reference: transfer.Reference, OriginalTime: transfer.OriginalTime, Reverses: transfer.Reverses,
		Salt: s.deriveSalt(tagEntrySalt, record.TransferID, accountID),
	}
	if transfer.Capture != nil {
		entry.HoldID = transfer.Capture.HoldID
	}
	return entry
}

// HashDetails returns the hash of all fields but SequenceNumber, CommitTimestamp and Balance.
func (e *Entry) HashDetails() tlog.Hash {
	input := appendString(append(make([]byte, 0, 512), tagDetails), e.Salt)
	if e.ExternalID != "" {
		input[0] = tagDetailsWithExternalID
		input = appendString(input, e.ExternalID)
	}
	for _, number := range [...]uint64{e.TransferID, uint64(e.Amount), e.Reverses, e.HoldID} {
		input = binary.BigEndian.AppendUint64(input, number)
	}
	input = appendString(appendString(appendString(input, e.ValueDate), e.Reference), e.OriginalTime)
	for _, accountID := range e.CounterpartyAccountIDs {
		input = appendString(input, accountID)
	}
	return sha256.Sum256(input)
}

// ComputeLeafHash returns the hash of the entry in the tree of its account.
func (e *Entry) ComputeLeafHash() tlog.Hash {
	return HashEntry(e.CommitTimestamp, e.Balance, e.HashDetails())
}

// HashEntry is Entry.ComputeLeafHash for the result of Entry.HashDetails. The hashes are nested, so that a
// proof can disclose the commit timestamp alone, or with the balance.
func HashEntry(commitTimestamp uint64, balance int64, detailsHash tlog.Hash) tlog.Hash {
	return hashNumber(tagLeaf, commitTimestamp, hashNumber(tagContent, uint64(balance), detailsHash))
}

func hashNumber(tag byte, number uint64, hash tlog.Hash) tlog.Hash {
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), tag), number), hash[:]...))
}
