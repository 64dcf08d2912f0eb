package verifier

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/codec"
)

// Account is all that later records and state roots need of an account after a prefix of the log.
type Account struct {
	evidence.AccountState
	Opening       evidence.Opening
	OpenTimestamp uint64
	// ChangeTimestamp is the commit timestamp of the newest record that has changed the account since its opening, or zero.
	ChangeTimestamp uint64
	EntryCount      uint64
	// OriginalTime is the highest of the imported entries. It is empty once HasLiveEntry is set.
	OriginalTime string

	// The newest entry is outside olderEntries and is hashed with Balance, so a state root proves Balance.
	olderEntries      evidence.Tree
	newestTimestamp   uint64
	newestDetailsHash tlog.Hash
	// newestBalance differs from Balance only between the two events of a transfer.
	newestBalance int64
}

// BuildTreeAccount returns the account as a state root covers it.
func (a *Account) BuildTreeAccount() *statetree.Account {
	entries := a.olderEntries.Clone()
	a.appendNewestEntry(&entries)
	return &statetree.Account{ID: a.Opening.AccountID, Currency: a.Currency, Entries: entries}
}

func (a *Account) appendNewestEntry(entries *evidence.Tree) {
	if a.EntryCount > 0 {
		entries.AppendSubtree(0, statetree.HashEntry(a.newestTimestamp, a.newestBalance, a.newestDetailsHash), nil)
	}
}

// AppendEncoding appends the input of ParseAccount.
func (a *Account) AppendEncoding(buffer []byte) []byte {
	buffer, offset := codec.BeginBytes(buffer)
	buffer = codec.AppendUint64(codec.EndBytes(a.Opening.AppendBody(buffer), offset), a.OpenTimestamp)
	buffer = codec.AppendBool(codec.AppendBool(append(buffer, byte(a.Status)), a.AllowNegative), a.HasLiveEntry)
	for _, amount := range a.listAmounts() {
		buffer = binary.AppendVarint(buffer, *amount)
	}
	buffer = codec.AppendUvarint(codec.AppendBytes(codec.AppendUvarint(buffer, a.ChangeTimestamp), a.OriginalTime), a.EntryCount)
	if a.EntryCount == 0 {
		return buffer
	}
	buffer = append(codec.AppendUvarint(buffer, a.ChangeTimestamp-a.newestTimestamp), a.newestDetailsHash[:]...)
	return statetree.HashList(a.olderEntries.Subtrees).AppendBytes(buffer)
}

func (a *Account) listAmounts() []*int64 {
	return []*int64{&a.Balance, &a.Held, &a.OverdraftLimit, &a.Blocked}
}

// ParseAccount decodes the result of Account.AppendEncoding. The result does not alias data.
func ParseAccount(data []byte) (_ *Account, err error) {
	a, reader := &Account{}, codec.NewReader(data)
	if a.Opening, err = evidence.ParseOpening(reader.ReadBytes()); err != nil {
		return nil, err
	}
	a.Currency, a.OpenTimestamp = a.Opening.Currency, reader.ReadUint64()
	a.Status, a.AllowNegative, a.HasLiveEntry = evidence.AccountStatus(reader.ReadUint8()), reader.ReadBool(), reader.ReadBool()
	for _, amount := range a.listAmounts() {
		*amount = reader.ReadVarint()
	}
	if a.ChangeTimestamp, a.OriginalTime, a.EntryCount = reader.ReadUvarint(), string(reader.ReadBytes()), reader.ReadUvarint(); a.EntryCount > 0 {
		a.newestTimestamp, a.newestBalance, a.olderEntries.Size = a.ChangeTimestamp-reader.ReadUvarint(), a.Balance, a.EntryCount-1
		copy(a.newestDetailsHash[:], reader.ReadFixed(tlog.HashSize))
		a.olderEntries.Subtrees, err = statetree.ParseHashList(reader.ReadFixed(bits.OnesCount64(a.olderEntries.Size) * tlog.HashSize))
	} else if a.Balance != 0 {
		err = fmt.Errorf("it has balance=%d without an entry", a.Balance)
	}
	if err = errors.Join(err, reader.Finish()); err != nil {
		return nil, fmt.Errorf("state of account %q: %w", a.Opening.AccountID, err)
	}
	return a, nil
}

// appendHistoryEvent appends the event in namespaceHistory that follows that of effect. secrets must cover leaf.
func appendHistoryEvent(buffer []byte, secrets statetree.Secrets, index uint64, leaf *evidence.Leaf, effect *evidence.Effect) []byte {
	if (effect.Type == evidence.TypeHold || effect.Type == evidence.TypeHoldUpdate) && effect.HeldChange == 0 {
		return buffer // A hold does not change its credit account, nor an update to the same amount its debit account.
	}
	event := appendRecordPosition(beginEvent(buffer, namespaceHistory, effect.AccountID), index, leaf.TransferID)
	switch event = append(codec.AppendUint64(event, leaf.CommitTimestamp), byte(leaf.Type)); leaf.Type {
	case evidence.TypeOpening:
		event = leaf.Opening.AppendBody(event)
	case evidence.TypeTransfer:
		entry := secrets.FindSecret(leaf.CommitTimestamp).NewEntry(&leaf.Record, effect.AccountID, effect.Amount)
		detailsHash := entry.HashDetails()
		event = append(append(event, detailsHash[:]...), leaf.Transfer.OriginalTime...)
	}
	return endEvent(event, len(buffer))
}

func (s *partitionState) addAccount(account *Account) {
	s.histories[account.Opening.AccountID], s.accounts[account.Opening.AccountID] = account, &account.AccountState
}

func (s *partitionState) applyBaseEvent(content []byte) error {
	account, err := ParseAccount(content)
	if err == nil {
		s.addAccount(account)
	}
	return err
}

func (s *partitionState) applyHistoryEvent(accountID, event []byte) error {
	commitTimestamp, recordType, content := binary.BigEndian.Uint64(event), evidence.RecordType(event[8]), event[9:]
	if recordType == evidence.TypeOpening {
		opening, err := evidence.ParseOpening(content)
		s.addAccount(&Account{AccountState: *s.accounts[string(accountID)], Opening: opening, OpenTimestamp: commitTimestamp})
		return err
	}
	account := s.histories[string(accountID)]
	if account.ChangeTimestamp = commitTimestamp; recordType == evidence.TypeTransfer {
		account.addEntry(tlog.Hash(content), string(content[tlog.HashSize:]))
	}
	return nil
}

// addEntry follows the change of Balance and ChangeTimestamp.
func (a *Account) addEntry(detailsHash tlog.Hash, originalTime string) {
	a.appendNewestEntry(&a.olderEntries)
	a.EntryCount, a.newestTimestamp, a.newestBalance, a.newestDetailsHash = a.EntryCount+1, a.ChangeTimestamp, a.Balance, detailsHash
	if a.HasLiveEntry {
		a.OriginalTime = ""
		return
	}
	added, _ := time.Parse(time.RFC3339, originalTime) // The record's decoder has checked it.
	if highest, err := time.Parse(time.RFC3339, a.OriginalTime); err != nil || added.After(highest) {
		a.OriginalTime = originalTime
	}
}
