package txn

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/keyspace"
	"github.com/kalden/kalden/internal/mvcc"
	"github.com/kalden/kalden/internal/protocol"
)

// MaxStatementLimit is the largest page of a statement.
const MaxStatementLimit = 10_000

// buildAccountKey leaves capacity for the suffix of an entry key.
func buildAccountKey(accountID string) []byte {
	return keyspace.AppendAccountKey(make([]byte, 0, len(accountID)+12), accountID)
}

// ReadAccounts reads accounts, in the order of accountIDs, at timestamp. Zero means a fresh timestamp.
func (c *Client) ReadAccounts(accountIDs []string, timestamp uint64, deadline time.Duration, done func(Snapshot, error)) {
	c.readSnapshot(accountIDs, timestamp, 0, deadline, done)
}

// readSnapshot does not wait for the locks of the attempt ignoredStart, which must be aborted.
func (c *Client) readSnapshot(accountIDs []string, requested, ignoredStart uint64, deadline time.Duration, done func(Snapshot, error)) {
	c.chooseSnapshot(requested, deadline, func(timestamp uint64, err error) {
		if err != nil {
			done(Snapshot{}, err)
			return
		}
		gather(len(accountIDs), func(index int, done func(Account, error)) {
			c.readAccount(accountIDs[index], timestamp, ignoredStart, deadline, done)
		}, func(accounts []Account, err error) {
			done(Snapshot{Timestamp: timestamp, Accounts: accounts}, err)
		})
	})
}

func (c *Client) readAccount(accountID string, timestamp, ignoredStart uint64, deadline time.Duration, done func(Account, error)) {
	key := buildAccountKey(accountID)
	c.send(protocol.KindRead, deadline, key, mvcc.AppendReadAccount(newOperationBuffer(key), key, timestamp, ignoredStart), func(answer reply) {
		if answer.status != mvcc.StatusOK {
			done(Account{ID: accountID}, answer.err)
			return
		}
		row, err := mvcc.DecodeAccount(answer.payload)
		account := Account{
			ID: accountID, Exists: true, Guard: string(row.Guard), Minimum: row.Minimum,
			OpenTimestamp: row.OpenTimestamp, Balance: row.Balance, EntryCount: row.EntryCount,
		}
		if err != nil || !row.NeedsHistory {
			done(account, err)
			return
		}
		c.readHistoricalBalance(account, timestamp, deadline, done)
	})
}

// readHistoricalBalance completes account from an entry that a split has moved to another range.
func (c *Client) readHistoricalBalance(account Account, timestamp uint64, deadline time.Duration, done func(Account, error)) {
	c.readEntries(nil, account.ID, timestamp, 0, 1, deadline, func(entries []Entry, err error) {
		if len(entries) > 0 {
			account.Balance, account.EntryCount = entries[0].Balance, entries[0].SequenceNumber
		}
		done(account, err)
	})
}

// readEntries extends entries to at most limit elements, with those that committed from first to
// last, inclusively. It follows the history across ranges.
func (c *Client) readEntries(entries []Entry, accountID string, first, last uint64, limit int, deadline time.Duration, done func([]Entry, error)) {
	key := keyspace.AppendDescending(buildAccountKey(accountID), first)
	c.send(protocol.KindRead, deadline, key, mvcc.AppendReadEntries(newOperationBuffer(key), key, last, limit-len(entries)), func(answer reply) {
		if answer.err != nil {
			done(nil, answer.err)
			return
		}
		extended, resumeTimestamp, err := mvcc.DecodeEntries(entries, answer.payload)
		if err != nil || resumeTimestamp == 0 {
			done(extended, err)
			return
		}
		c.readEntries(extended, accountID, resumeTimestamp, last, limit, deadline, done)
	})
}

// ReadStatement reads a page of an account's entries. It fails with ErrNotFound if the account was
// not open in the snapshot.
func (c *Client) ReadStatement(query StatementQuery, deadline time.Duration, done func(StatementPage, error)) {
	if query.Limit < 1 || query.Limit > MaxStatementLimit {
		done(StatementPage{}, fmt.Errorf("statement limit=%d must be from 1 to %d", query.Limit, MaxStatementLimit))
		return
	}
	c.chooseSnapshot(query.Timestamp, deadline, func(timestamp uint64, err error) {
		if err != nil {
			done(StatementPage{}, err)
			return
		}
		query.Timestamp = timestamp
		first, last := query.MinTimestamp, timestamp
		if query.MaxTimestamp != 0 {
			last = min(last, query.MaxTimestamp)
		}
		if first > last {
			c.finishEmptyStatement(query, deadline, done)
			return
		}
		if query.IsDescending {
			first, last = last, first
		}
		// One more entry than requested shows whether, and where, a next page starts.
		c.readEntries(nil, query.AccountID, first, last, query.Limit+1, deadline, func(entries []Entry, err error) {
			if err == nil && len(entries) == 0 {
				c.finishEmptyStatement(query, deadline, done)
				return
			}
			done(buildStatementPage(query, entries), err)
		})
	})
}

func buildStatementPage(query StatementQuery, entries []Entry) StatementPage {
	if len(entries) <= query.Limit {
		return StatementPage{Timestamp: query.Timestamp, Entries: entries}
	}
	next := query
	if query.IsDescending {
		next.MaxTimestamp = entries[query.Limit].CommitTimestamp
	} else {
		next.MinTimestamp = entries[query.Limit].CommitTimestamp
	}
	return StatementPage{Timestamp: query.Timestamp, Entries: entries[:query.Limit], Next: &next}
}

// finishEmptyStatement distinguishes an account without matching entries from a missing one.
func (c *Client) finishEmptyStatement(query StatementQuery, deadline time.Duration, done func(StatementPage, error)) {
	c.readAccount(query.AccountID, query.Timestamp, 0, deadline, func(account Account, err error) {
		if err == nil && !account.Exists {
			err = fmt.Errorf("account %q at timestamp %d: %w", query.AccountID, query.Timestamp, ErrNotFound)
		}
		done(StatementPage{Timestamp: query.Timestamp}, err)
	})
}
