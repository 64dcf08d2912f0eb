package statetree

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"github.com/kalden/kalden/evidence"
)

const (
	// maxLineSize exceeds the line of every header and entry.
	maxLineSize = 1 << 20
	// maxEntryCount keeps the sum of a header's counts from overflowing.
	maxEntryCount = 1 << 60
)

// Statement is a verified proof, without its entries.
type Statement struct {
	Header Header
	// Receipt is that of the state root.
	Receipt *evidence.Receipt
}

// VerifyProof checks a proof file against the bank's public key, in constant memory. visitEntry, which may be
// nil, receives each entry as it is read: none is verified until VerifyProof has returned without an error.
func VerifyProof(input io.Reader, rootKey ed25519.PublicKey, visitEntry func(*Entry)) (*Statement, error) {
	lines := lineReader{scanner: bufio.NewScanner(input)}
	lines.scanner.Buffer(nil, maxLineSize)
	statement := &Statement{}
	header := &statement.Header
	err := readLine(&lines, header)
	if header.Format != Format && !header.CoversExternalIDs() && (header.Format != "" || err == nil) {
		return nil, fmt.Errorf("format=%q is not supported, expected %q or %q", header.Format, Format, ExternalIDFormat)
	}
	if err != nil {
		return nil, err
	}
	if statement.Receipt, err = evidence.OpenReceipt([]byte(header.Receipt), rootKey); err != nil {
		return nil, fmt.Errorf("receipt of the state root: %w", err)
	}
	if err := header.checkRootRecord(&statement.Receipt.Leaf.Record); err != nil {
		return nil, err
	}
	account := &Account{ID: header.AccountID, Currency: header.Currency}
	if err := header.appendPrefix(&account.Entries); err != nil {
		return nil, err
	}
	if err := header.appendEntries(&account.Entries, &lines, visitEntry); err != nil {
		return nil, err
	}
	if err := header.appendSuffix(&account.Entries); err != nil {
		return nil, err
	}
	rootHash := statement.Receipt.Leaf.StateRoot.RootHash
	if header.CoversExternalIDs() {
		rootHash = statement.Receipt.Leaf.StateRoot.ExternalIDRootHash
	}
	if len(header.Path) > 8*len(Position{}) || computeStateRoot(account, header.Salt, header.Path) != rootHash {
		return nil, errors.New("the statement is not the one under the signed state root: it was changed, or entries were omitted, reordered or added")
	}
	return statement, nil
}

type lineReader struct {
	scanner    *bufio.Scanner
	lineNumber uint64
	buffer     []byte
}

var errTruncated = errors.New("the file ends early")

// readLine decodes the next line that is not blank. It must be exactly what AppendLine writes, so that the file has no
// text that a reader could take for verified, such as a repeated or unknown field.
func readLine[T Header | Entry](r *lineReader, value *T) error {
	for r.scanner.Scan() {
		r.lineNumber++
		line := bytes.TrimSpace(r.scanner.Bytes())
		if len(line) == 0 {
			continue
		}
		if err := json.Unmarshal(line, value); err != nil {
			return fmt.Errorf("line %d: %w", r.lineNumber, err)
		}
		if r.buffer = AppendLine(r.buffer[:0], value); !bytes.Equal(line, bytes.TrimSpace(r.buffer)) {
			return fmt.Errorf("line %d is not in the canonical encoding: it was edited or reformatted", r.lineNumber)
		}
		return nil
	}
	if err := r.scanner.Err(); err != nil {
		return fmt.Errorf("line %d: %w", r.lineNumber+1, err)
	}
	return errTruncated
}

func (h *Header) checkRootRecord(record *evidence.Record) error {
	switch {
	case record.Type != evidence.TypeStateRoot:
		return fmt.Errorf("the receipt is that of a %s, expected a %s", record.Type, evidence.TypeStateRoot)
	case h.CoversExternalIDs() && !record.StateRoot.HasExternalIDRoot():
		return fmt.Errorf("format=%q needs a state root that covers external IDs", h.Format)
	case h.MinTimestamp > h.MaxTimestamp || h.MaxTimestamp > record.StateRoot.CutoffTimestamp:
		return fmt.Errorf("min_timestamp=%d, max_timestamp=%d and the state root's cutoff_timestamp=%d do not ascend",
			h.MinTimestamp, h.MaxTimestamp, record.StateRoot.CutoffTimestamp)
	}
	return record.CheckStateRecord()
}

// appendPrefix adds the entries before the period to the empty tree.
func (h *Header) appendPrefix(tree *evidence.Tree) error {
	switch before := h.Before; {
	case before == nil && h.OpeningBalance != 0:
		return fmt.Errorf("opening_balance=%d must be 0, because no entry precedes the period", h.OpeningBalance)
	case before == nil:
	case before.CommitTimestamp >= h.MinTimestamp:
		return fmt.Errorf("the entry with commit_timestamp=%d is omitted, but does not precede min_timestamp=%d", before.CommitTimestamp, h.MinTimestamp)
	case before.EntryCount-1 >= maxEntryCount || len(before.Subtrees) != bits.OnesCount64(before.EntryCount-1):
		return fmt.Errorf("%d subtrees do not match the entry_count=%d before the period", len(before.Subtrees), before.EntryCount)
	default:
		*tree = evidence.Tree{Size: before.EntryCount - 1, Subtrees: before.Subtrees}
		*tree = tree.Clone()
		tree.AppendSubtree(0, HashEntry(before.CommitTimestamp, h.OpeningBalance, before.Hash), nil)
	}
	return nil
}

func (h *Header) appendEntries(tree *evidence.Tree, lines *lineReader, visitEntry func(*Entry)) error {
	balance, minTimestamp := h.OpeningBalance, h.MinTimestamp
	for entryCount := uint64(0); ; entryCount++ {
		var entry Entry
		switch err := readLine(lines, &entry); {
		case errors.Is(err, errTruncated) && entryCount != h.EntryCount:
			return fmt.Errorf("the file has %d entries, expected entry_count=%d", entryCount, h.EntryCount)
		case errors.Is(err, errTruncated) && balance != h.ClosingBalance:
			return fmt.Errorf("the entries end with balance=%d, expected closing_balance=%d", balance, h.ClosingBalance)
		case errors.Is(err, errTruncated):
			return nil
		case err != nil:
			return err
		case entry.ExternalID != "" && !h.CoversExternalIDs():
			return fmt.Errorf("line %d has an external_id, which format=%q does not cover", lines.lineNumber, h.Format)
		case entry.SequenceNumber != tree.Size+1:
			return fmt.Errorf("line %d has sequence_number=%d, expected %d", lines.lineNumber, entry.SequenceNumber, tree.Size+1)
		case entry.CommitTimestamp < minTimestamp || entry.CommitTimestamp > h.MaxTimestamp:
			return fmt.Errorf("line %d has commit_timestamp=%d, expected %d to %d", lines.lineNumber, entry.CommitTimestamp, minTimestamp, h.MaxTimestamp)
		case entry.Balance != balance+entry.Amount || (entry.Balance > balance) != (entry.Amount > 0):
			return fmt.Errorf("line %d has balance=%d, which is not %d plus amount=%d", lines.lineNumber, entry.Balance, balance, entry.Amount)
		}
		balance, minTimestamp = entry.Balance, entry.CommitTimestamp+1
		if tree.AppendSubtree(0, entry.ComputeLeafHash(), nil); visitEntry != nil {
			visitEntry(&entry)
		}
	}
}

// appendSuffix adds the entries after the period. The tree is then valid only for ComputeRoot(nil).
func (h *Header) appendSuffix(tree *evidence.Tree) error {
	after := h.After
	switch {
	case after == nil:
		return nil
	case after.CommitTimestamp <= h.MaxTimestamp:
		return fmt.Errorf("the entry with commit_timestamp=%d is omitted, but does not follow max_timestamp=%d", after.CommitTimestamp, h.MaxTimestamp)
	case after.EntryCount-1 >= maxEntryCount:
		return fmt.Errorf("entry_count=%d after the period must be from 1 to %d", after.EntryCount, uint64(maxEntryCount))
	}
	treeSize := tree.Size + after.EntryCount
	tree.AppendSubtree(0, hashNumber(tagLeaf, after.CommitTimestamp, after.Hash), nil)
	subtrees, restIndex := listSuffixSubtrees(tree.Size, treeSize)
	if len(after.Subtrees) != len(subtrees)+int(min(1, treeSize-restIndex)) {
		return fmt.Errorf("%d subtrees do not match the entry_count=%d after the period", len(after.Subtrees), after.EntryCount)
	}
	for index, subtree := range subtrees {
		tree.AppendSubtree(subtree.Height, after.Subtrees[index], nil)
	}
	tree.Size, tree.Subtrees = treeSize, append(tree.Subtrees, after.Subtrees[len(subtrees):]...)
	return nil
}
