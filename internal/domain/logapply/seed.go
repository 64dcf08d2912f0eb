package logapply

import (
	"fmt"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/replication/storage"
)

// The methods of this file give an empty Staging the state of a snapshot. They must precede the first batch.

// StartAfterHistory makes the tables lack all outcomes up to cutoffTimestamp, except those that are seeded.
func (s *Staging) StartAfterHistory(cutoffTimestamp uint64, tailCount int) {
	s.cutoffTimestamp, s.tailCount = cutoffTimestamp, tailCount
	for _, table := range s.tables {
		table.machine.StartAfterHistory(cutoffTimestamp)
	}
}

// listHistoryEndKeys separates each tail from the keys of its history, whose ranges split as they fill.
func (s *Staging) listHistoryEndKeys() (keys [][]byte) {
	for tailIndex := range s.tailCount {
		keys = append(keys, keyspace.AlignEvidenceKey(keyspace.AppendEvidenceKey(nil, byte(tailIndex), s.cutoffTimestamp+keyspace.EvidenceWindowSize)))
	}
	return keys
}

func (s *Staging) getTable(table keyspace.Table) *stagedTable {
	return s.tables[table-keyspace.TableAccount]
}

// SeedAccount adds an account without its entries.
func (s *Staging) SeedAccount(account *verifier.Account) error {
	put := ledger.NewPut(&account.Opening)
	terms := mvcc.Terms{Held: account.Held, Blocked: account.Blocked, Status: mvcc.AccountStatus(account.Status - evidence.StatusOpen)}
	if account.AllowNegative != account.Opening.AllowNegative || account.OverdraftLimit != account.Opening.OverdraftLimit {
		terms.Minimum, terms.HasMinimum = -account.OverdraftLimit, true
	}
	s.getTable(keyspace.TableAccount).machine.SeedAccount(keyspace.AppendAccountKey(nil, put.AccountID), &mvcc.AccountSeed{
		Account: mvcc.Account{
			OpenTimestamp: account.OpenTimestamp, Minimum: put.Minimum, Guard: []byte(put.Guard), Balance: account.Balance, EntryCount: account.EntryCount, Terms: terms,
		},
		ChangeTimestamp: account.ChangeTimestamp, OriginalTime: ledger.ConvertOriginalTime(account.OriginalTime),
	})
	return s.flushFullBuffers()
}

// SeedOpenCell adds the cell that the log entry data has written, if that is not final.
func (s *Staging) SeedOpenCell(data []byte, isSelected func(key []byte) bool) error {
	leaf, err := evidence.ParseLeaf(data)
	if err != nil {
		return err
	}
	writes, err := ledger.PlanRecord(&leaf.Record)
	if err != nil || writes.Cell == nil {
		return fmt.Errorf("transfer_id=%d of type=%s changes no hold", leaf.TransferID, leaf.Type)
	}
	if key := keyspace.AppendCellKey(nil, writes.Cell.GetID(leaf.TransferID)); !writes.Cell.IsFinal && isSelected(key) {
		cell := mvcc.Cell{StartTimestamp: leaf.TransferID, CommitTimestamp: leaf.CommitTimestamp, Value: writes.Cell.Value}
		s.getTable(keyspace.TableAccount).machine.SeedOpenCell(key, cell)
	}
	return s.flushFullBuffers()
}

// SeedRecord adds the evidence row and the request row of the log entry data, without its effect on accounts.
func (s *Staging) SeedRecord(data []byte, isSelected func(key []byte) bool) error {
	leaf, err := evidence.ParseLeaf(data)
	if err != nil {
		return err
	}
	if key := keyspace.AppendEvidenceKey(nil, keyspace.GetTailIndex(leaf.TransferID, s.tailCount), leaf.TransferID); isSelected(key) {
		s.getTable(keyspace.TableEvidence).machine.SeedEvidence(key, newEvidenceRow(&leaf, data))
	}
	if isSelected(keyspace.AppendRequestKey(nil, leaf.RequestDigest)) {
		request := mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: leaf.TransferID, Timestamp: leaf.CommitTimestamp}
		if request.Fingerprint, err = new(Batch).addAccountWrites(&leaf, &mvcc.Attempt{}); err != nil {
			return err
		}
		s.archive.machine.SeedRequest(leaf.RequestDigest, &request)
	}
	return s.flushFullBuffers()
}

// SeedJournalItem adds the item of a bundle before the offset of the journal.
func (s *Staging) SeedJournalItem(bundleIndex uint64, item []byte) {
	s.getTable(keyspace.TableJournal).rows.Set(storage.ColumnData, keyspace.AppendDescending(sealer.GetJournalKey(), bundleIndex), item)
}
