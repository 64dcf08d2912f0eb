package evidence

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// Leaf is a decoded log entry: a committed record.
type Leaf struct {
	Record
	Signed          Signed
	CommitTimestamp uint64
}

// AppendLeaf appends the log entry of a committed record.
func AppendLeaf(buffer []byte, commitTimestamp uint64, stored []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, commitTimestamp), stored...)
}

// CutLeaf splits a log entry into the arguments of AppendLeaf.
func CutLeaf(leaf []byte) (commitTimestamp uint64, stored []byte, err error) {
	if len(leaf) < 8 {
		return 0, nil, fmt.Errorf("leaf of %d bytes is truncated", len(leaf))
	}
	return binary.BigEndian.Uint64(leaf), leaf[8:], nil
}

// ParseLeaf decodes a log entry. It checks neither the record's signature nor its inclusion.
func ParseLeaf(data []byte) (leaf Leaf, err error) {
	var stored []byte
	if leaf.CommitTimestamp, stored, err = CutLeaf(data); err != nil {
		return Leaf{}, err
	}
	leaf.Signed, leaf.Record, err = ParseStored(stored)
	return leaf, err
}

// PeekRecordType returns the type of the record in a log entry without decoding it, or zero if the entry is malformed.
func PeekRecordType(leaf []byte) RecordType {
	_, stored, _ := CutLeaf(leaf)
	if signed, err := ParseSigned(stored); err == nil && len(signed.Record) > 1 {
		return RecordType(signed.Record[1])
	}
	return 0
}

// CheckSignature returns an error unless the key in certificate signed the record. The caller has
// checked the certificate's issuer. cache may be nil.
func (l *Leaf) CheckSignature(certificate *KeyChange, cache *SignatureCache) error {
	if !l.Signed.verifyWithCache(certificate.PublicKey, cache) {
		return fmt.Errorf("the signature by key %s is invalid", l.KeyID)
	}
	return nil
}

// CheckKeyChange returns an error unless rootKey signed the key change in the leaf, and the leaf's
// header, which no signature covers, matches it.
func (l *Leaf) CheckKeyChange(rootKey ed25519.PublicKey) error {
	change := l.KeyChange
	if l.KeyID != change.GetKeyID() || l.RequestDigest != change.ComputeDigest() {
		return fmt.Errorf("its header does not match the change of key %s", change.GetKeyID())
	}
	if change.EndorsedTimestamp >= l.CommitTimestamp {
		return fmt.Errorf("endorsed_timestamp=%d does not precede its commit timestamp %d", change.EndorsedTimestamp, l.CommitTimestamp)
	}
	return change.CheckIssuer(rootKey)
}

// CheckTimestamps returns an error unless the record committed after it started, and by checkpointTimestamp.
func (l *Leaf) CheckTimestamps(checkpointTimestamp uint64) error {
	switch {
	case l.CommitTimestamp <= l.TransferID:
		return fmt.Errorf("commit timestamp %d does not follow the transfer ID", l.CommitTimestamp)
	case l.CommitTimestamp > checkpointTimestamp:
		return fmt.Errorf("commit timestamp %d follows the checkpoint's timestamp %d", l.CommitTimestamp, checkpointTimestamp)
	case l.CommitTimestamp > math.MaxInt64:
		return fmt.Errorf("commit timestamp %d exceeds 2^63 - 1, and would be shown as a date before 1970", l.CommitTimestamp)
	}
	return nil
}

// Entry is the net effect of one transfer on one account.
type Entry struct {
	AccountID string
	Currency  string
	Amount    int64
}

// ComputeAmount returns the Amount that ComputeEntries gives accountID in a valid transfer, in linear time.
func (t *Transfer) ComputeAmount(accountID string) (amount int64) {
	for index := range t.Postings {
		posting := &t.Postings[index]
		if posting.DebitAccountID == accountID {
			amount -= posting.Amount
		}
		if posting.CreditAccountID == accountID {
			amount += posting.Amount
		}
	}
	return amount
}

// ComputeEntries returns one entry for each account that the transfer names, even if its net
// amount is zero. It reuses the capacity of buffer.
func (t *Transfer) ComputeEntries(buffer []Entry) ([]Entry, error) {
	entries := buffer[:0]
	// The net amount of entries[index] is 128 bits wide; highWords[index] is its upper half.
	highWords := make([]int64, 0, 8)
	for _, posting := range t.Postings {
		for _, side := range [2]Entry{
			{posting.DebitAccountID, posting.Currency, -posting.Amount},
			{posting.CreditAccountID, posting.Currency, posting.Amount},
		} {
			index := slices.IndexFunc(entries, func(entry Entry) bool { return entry.AccountID == side.AccountID })
			if index < 0 {
				entries, highWords = append(entries, side), append(highWords, side.Amount>>63)
				continue
			}
			if entries[index].Currency != side.Currency {
				return nil, fmt.Errorf("account %q is posted to in both %q and %q", side.AccountID, entries[index].Currency, side.Currency)
			}
			sum, carry := bits.Add64(uint64(entries[index].Amount), uint64(side.Amount), 0)
			entries[index].Amount = int64(sum)
			highWords[index] += side.Amount>>63 + int64(carry)
		}
	}
	for index, entry := range entries {
		if highWords[index] != entry.Amount>>63 {
			return nil, fmt.Errorf("the net amount for account %q overflows 64 bits", entry.AccountID)
		}
	}
	return entries, nil
}
