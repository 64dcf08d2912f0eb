package proofs

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// maxRoundEntryCount bounds the records that a worker holds, each of which can have 20 KB.
	maxRoundEntryCount = 2048
	// maxRoundAccountCount bounds the concurrent reads of the archive.
	maxRoundAccountCount = 512
)

// accountBuilder is an account with its entries up to timestamp, of the entryCount that it has at the cutoff.
type accountBuilder struct {
	statetree.Account
	timestamp, entryCount uint64
}

func (a *accountBuilder) countMissingEntries() uint64 { return a.entryCount - a.Entries.Size }

func newMismatchError(accountID, format string, arguments ...any) error {
	return fmt.Errorf("account %q %s: run `kalden audit`", accountID, fmt.Sprintf(format, arguments...))
}

// extendAccounts appends the missing entries of accounts, and stores the chunks that they complete.
func (b *segmentBuilder) extendAccounts(accounts []*accountBuilder) error {
	for _, account := range accounts {
		if account.Entries.Size > account.entryCount {
			return newMismatchError(account.ID, "has entry_count=%d, but had %d in the previous state root", account.entryCount, account.Entries.Size)
		}
		if err := b.loadProgress(account); err != nil {
			return err
		}
	}
	for {
		for len(accounts) > 0 && accounts[0].countMissingEntries() == 0 {
			accounts = accounts[1:]
		}
		if len(accounts) == 0 {
			return nil
		}
		var queries []txn.StatementQuery
		for entryCount := 0; len(queries) < min(len(accounts), maxRoundAccountCount) && entryCount < maxRoundEntryCount; {
			account := accounts[len(queries)]
			limit := int(min(account.countMissingEntries(), uint64(maxRoundEntryCount-entryCount)))
			if limit == 0 {
				break
			}
			queries = append(queries, txn.StatementQuery{AccountID: account.ID, Timestamp: b.root.CutoffTimestamp, MinTimestamp: account.timestamp + 1, Limit: limit})
			entryCount += limit
		}
		if err := b.runRound(accounts[:len(queries)], queries); err != nil {
			return err
		}
	}
}

// loadProgress lets a busy account continue where a failed attempt left it.
func (b *segmentBuilder) loadProgress(account *accountBuilder) error {
	if account.countMissingEntries() <= maxRoundEntryCount {
		return nil
	}
	stored, err := b.readRows(getProgressName(account.ID, b.root))
	if err != nil || stored[0].Version <= account.timestamp || stored[0].Version > b.root.CutoffTimestamp {
		return err
	}
	saved, err := decodeAccounts(stored[0].Value)
	if err == nil {
		account.Entries, account.timestamp = saved[0].Entries, stored[0].Version
	}
	return err
}

func (b *segmentBuilder) runRound(accounts []*accountBuilder, queries []txn.StatementQuery) error {
	pages, err := b.readEntries(queries)
	if err != nil {
		return err
	}
	var chunks []txn.DerivedWrite
	b.task.RunBlocking(func() {
		for index := 0; index < len(accounts) && err == nil; index++ {
			chunks, err = accounts[index].appendEntries(b.root, b.tree.secrets, &pages[index], chunks)
		}
	})
	if err == nil {
		err = b.putRows(chunks...)
	}
	if first := accounts[0]; err == nil && queries[0].Limit == maxRoundEntryCount {
		err = b.putRows(newWrite(getProgressName(first.ID, b.root), first.timestamp, appendAccount(nil, &first.Account)))
	}
	return err
}

func (a *accountBuilder) appendEntries(root Root, secrets statetree.Secrets, page *txn.StatementPage, chunks []txn.DerivedWrite) ([]txn.DerivedWrite, error) {
	entries, err := convertEntries(secrets, a.ID, page)
	if err == nil && len(entries) == 0 {
		err = newMismatchError(a.ID, "has entry_count=%d, but no entry with sequence_number=%d", a.entryCount, a.Entries.Size+1)
	}
	if err != nil {
		return nil, err
	}
	for index := range entries {
		entry := &entries[index]
		if entry.SequenceNumber != a.Entries.Size+1 {
			return nil, newMismatchError(a.ID, "has an entry with sequence_number=%d, expected %d", entry.SequenceNumber, a.Entries.Size+1)
		}
		var hashes []byte
		a.Entries.AppendSubtree(0, entry.ComputeLeafHash(), func(height int, hash tlog.Hash) {
			if height >= chunkHeight {
				hashes = append(hashes, hash[:]...)
			}
		})
		if a.timestamp = entry.CommitTimestamp; hashes != nil {
			chunks = append(chunks, newWrite(getChunkName(root, a.ID, a.Entries.Size/chunkSize-1), root.CutoffTimestamp, hashes))
		}
	}
	return chunks, nil
}

// readEntries returns one page for each query, with its Evidence.
func (s *store) readEntries(queries []txn.StatementQuery) ([]txn.StatementPage, error) {
	pages, err := callClient(s, (*txn.Client).ReadStatements, queries)
	if err != nil {
		return nil, err
	}
	var transferIDs []uint64
	for _, page := range pages {
		for _, entry := range page.Entries {
			transferIDs = append(transferIDs, entry.StartTimestamp)
		}
	}
	records, err := s.readEvidence(transferIDs)
	if err != nil {
		return nil, err
	}
	for index := range pages {
		entryCount := len(pages[index].Entries)
		pages[index].Evidence, records = records[:entryCount], records[entryCount:]
	}
	return pages, nil
}

// convertEntries fails if an entry contradicts its record, because a verifier computes the root from the records.
// secrets must cover the entries of page.
func convertEntries(secrets statetree.Secrets, accountID string, page *txn.StatementPage) ([]statetree.Entry, error) {
	entries := make([]statetree.Entry, len(page.Entries))
	for index, stored := range page.Entries {
		_, record, err := evidence.ParseStored(page.Evidence[index].Value)
		if err != nil {
			return nil, fmt.Errorf("transfer_id=%d: %w", stored.StartTimestamp, err)
		}
		entry := secrets.FindSecret(stored.CommitTimestamp).NewEntry(&record, accountID, record.Transfer.ComputeAmount(accountID))
		if entry.Amount != stored.Amount || len(entry.CounterpartyAccountIDs) == 0 || page.Evidence[index].CommitTimestamp != stored.CommitTimestamp {
			return nil, newMismatchError(accountID, "has an entry with sequence_number=%d that transfer_id=%d contradicts", stored.SequenceNumber, stored.StartTimestamp)
		}
		entry.SequenceNumber, entry.CommitTimestamp, entry.Balance = stored.SequenceNumber, stored.CommitTimestamp, stored.Balance
		entries[index] = entry
	}
	return entries, nil
}
