package statetree

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
)

// The values of Header.Format.
const (
	// Format does not tell whether an entry has an external ID.
	Format = "kalden-statement-v1"
	// ExternalIDFormat has all external IDs, and leads to evidence.StateRoot.ExternalIDRootHash.
	ExternalIDFormat = "kalden-statement-v2"
)

// FilePrefix starts every version of a proof file.
const FilePrefix = `{"format":"kalden-statement-`

// Header is the first line of a proof file. Each further line is an Entry.
type Header struct {
	Format    string `json:"format"`
	AccountID string `json:"account_id"`
	Currency  string `json:"currency"`
	// MinTimestamp and MaxTimestamp bound the commit timestamps of the period, inclusively.
	MinTimestamp   uint64 `json:"min_timestamp,string"`
	MaxTimestamp   uint64 `json:"max_timestamp,string"`
	OpeningBalance int64  `json:"opening_balance,string"`
	ClosingBalance int64  `json:"closing_balance,string"`
	EntryCount     uint64 `json:"entry_count,string"`
	// Before describes the entries before the period, and After those from its end to the cutoff. They are nil if there are none.
	Before *Boundary `json:"before,omitempty"`
	After  *Boundary `json:"after,omitempty"`
	Salt   []byte    `json:"salt"`
	// Path holds the sibling hashes in the state tree, from the root down.
	Path HashList `json:"path"`
	// Receipt is that of the state root.
	Receipt string `json:"receipt"`
}

// CoversExternalIDs reports whether the entries have their external IDs.
func (h *Header) CoversExternalIDs() bool { return h.Format == ExternalIDFormat }

// Boundary describes the entries on one side of a period.
type Boundary struct {
	EntryCount uint64 `json:"entry_count,string"`
	// CommitTimestamp is that of the entry next to the period, and Hash covers what is not disclosed of it.
	CommitTimestamp uint64    `json:"commit_timestamp,string"`
	Hash            tlog.Hash `json:"hash"`
	// Subtrees covers the other entries, in order.
	Subtrees HashList `json:"subtrees"`
}

// HashList is encoded as the base64 of its concatenation.
type HashList []tlog.Hash

// AppendBytes appends the concatenation of the hashes.
func (l HashList) AppendBytes(buffer []byte) []byte {
	for _, hash := range l {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

// ParseHashList is the inverse of AppendBytes.
func ParseHashList(data []byte) (HashList, error) {
	if len(data)%tlog.HashSize != 0 {
		return nil, fmt.Errorf("hash list of %d bytes is not a multiple of %d", len(data), tlog.HashSize)
	}
	hashes := make(HashList, 0, len(data)/tlog.HashSize)
	for hash := range slices.Chunk(data, tlog.HashSize) {
		hashes = append(hashes, tlog.Hash(hash))
	}
	return hashes, nil
}

// MarshalText implements encoding.TextMarshaler.
func (l HashList) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, l.AppendBytes(nil)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *HashList) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		*l, err = ParseHashList(data)
	}
	return err
}

// AppendLine appends the line of a proof file for value.
func AppendLine[T Header | Entry](buffer []byte, value *T) []byte {
	output := bytes.NewBuffer(buffer)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // Neither type has a field that can fail.
	return output.Bytes()
}

// Subtree is the perfect subtree of 2^Height entries whose first has the index StartIndex.
type Subtree struct {
	StartIndex uint64
	Height     int
}

// GetEndIndex returns the index after the subtree's last.
func (s Subtree) GetEndIndex() uint64 { return s.StartIndex + 1<<s.Height }

// listPrefixSubtrees returns the fewest subtrees that cover the first entryCount entries.
func listPrefixSubtrees(entryCount uint64) (subtrees []Subtree) {
	for index := uint64(0); index < entryCount; index = subtrees[len(subtrees)-1].GetEndIndex() {
		subtrees = append(subtrees, Subtree{index, bits.Len64(entryCount-index) - 1})
	}
	return subtrees
}

// listSuffixSubtrees returns the subtrees from startIndex on, which is positive, that are each the sibling
// of a subtree before them. The entries from restIndex to treeSize follow them.
func listSuffixSubtrees(startIndex, treeSize uint64) (subtrees []Subtree, restIndex uint64) {
	for {
		next := Subtree{startIndex, bits.TrailingZeros64(startIndex)}
		if next.GetEndIndex() > treeSize {
			return subtrees, startIndex
		}
		subtrees, startIndex = append(subtrees, next), next.GetEndIndex()
	}
}

// Period describes the statement to prove.
type Period struct {
	MinTimestamp, MaxTimestamp uint64
	// Previous is the last entry before MinTimestamp, Last the last one up to MaxTimestamp, and Next the
	// first one after that and up to the cutoff. Each is nil if there is none.
	Previous, Last, Next *Entry
}

// NewHeader returns the header for period, without Path and Receipt. hashSubtrees returns hashes of the tree
// of account. Each subtree of a height h is within the aligned 2^(h+1) entries around period.Previous or period.Next.
func (t *Tree) NewHeader(account *Account, period Period, hashSubtrees func([]Subtree) ([]tlog.Hash, error)) (_ *Header, err error) {
	header := &Header{
		Format: Format, AccountID: account.ID, Currency: account.Currency, Salt: t.deriveAccountSalt(account.ID),
		MinTimestamp: period.MinTimestamp, MaxTimestamp: period.MaxTimestamp,
	}
	if last := period.Last; last != nil {
		header.ClosingBalance, header.EntryCount = last.Balance, last.SequenceNumber
	}
	if previous := period.Previous; previous != nil {
		header.OpeningBalance, header.EntryCount = previous.Balance, header.EntryCount-previous.SequenceNumber
		header.Before = &Boundary{EntryCount: previous.SequenceNumber, CommitTimestamp: previous.CommitTimestamp, Hash: previous.HashDetails()}
		if header.Before.Subtrees, err = hashSubtrees(listPrefixSubtrees(previous.SequenceNumber - 1)); err != nil {
			return nil, err
		}
	}
	if next := period.Next; next != nil {
		header.After = &Boundary{
			EntryCount: account.Entries.Size - next.SequenceNumber + 1, CommitTimestamp: next.CommitTimestamp,
			Hash: hashNumber(tagContent, uint64(next.Balance), next.HashDetails()),
		}
		subtrees, restIndex := listSuffixSubtrees(next.SequenceNumber, account.Entries.Size)
		if header.After.Subtrees, err = hashSubtrees(subtrees); err != nil {
			return nil, err
		}
		if restIndex < account.Entries.Size {
			rest := evidence.Tree{Size: account.Entries.Size - restIndex, Subtrees: account.Entries.Subtrees[bits.OnesCount64(restIndex):]}
			header.After.Subtrees = append(header.After.Subtrees, rest.ComputeRoot(nil))
		}
	}
	return header, nil
}
