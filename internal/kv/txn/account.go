package txn

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// MaxStatementLimit is the largest page of a statement.
const MaxStatementLimit = 10_000

// minEntrySize is a lower bound on the encoding of an entry, which sizes the decoded page.
const minEntrySize = 12

// readBufferSize holds the key and the operation of a read, for an account ID of up to 30 bytes.
const readBufferSize = 104

// ReadAccounts reads accounts, in the order of accountIDs, at timestamp. Zero means a fresh timestamp.
func (c *Client) ReadAccounts(accountIDs []string, timestamp uint64, deadline time.Duration, done func(Snapshot, error)) {
	c.readSnapshot(accountIDs, timestamp, 0, deadline, done)
}

// readSnapshot does not wait for the locks of the attempt ignoredStart, which must be aborted.
func (c *Client) readSnapshot(accountIDs []string, requested, ignoredStart uint64, deadline time.Duration, done func(Snapshot, error)) {
	read := &snapshotRead{accountIDs: accountIDs, ignoredStart: ignoredStart, deadline: deadline, done: done}
	read.choice.chooseTimestamp(c, requested, deadline, read)
}

// snapshotRead is one call of readSnapshot. For one account it is the only allocation.
type snapshotRead struct {
	choice       snapshotChoice
	accountIDs   []string
	ignoredStart uint64
	deadline     time.Duration
	done         func(Snapshot, error)
	snapshot     Snapshot
	// pendingCount is zero once done has been called.
	pendingCount   int
	inlineAccounts [1]Account
	inlineReads    [1]accountRead
}

type accountRead struct {
	call   call
	parent *snapshotRead
	index  int
	buffer [readBufferSize]byte
}

// HandleTimestamp implements oracle.Waiter.
func (r *snapshotRead) HandleTimestamp(timestamp uint64, err error) {
	count := len(r.accountIDs)
	if err != nil || count == 0 {
		r.done(Snapshot{Timestamp: timestamp}, err)
		return
	}
	r.snapshot, r.pendingCount = Snapshot{Timestamp: timestamp, Accounts: slices.Grow(r.inlineAccounts[:0], count)[:count]}, count
	reads := slices.Grow(r.inlineReads[:0], count)[:count]
	for index := 0; index < count && r.pendingCount > 0; index++ {
		read := &reads[index]
		read.parent, read.index = r, index
		key := keyspace.AppendAccountKey(read.buffer[:0], r.accountIDs[index])
		read.call = call{
			client: r.choice.client, kind: protocol.KindRead, deadline: r.deadline, handler: read,
			key: key, payload: mvcc.AppendReadAccount(key[len(key):], key, timestamp, r.ignoredStart),
		}
		read.call.startCall()
	}
}

func (r *accountRead) handleReply(answer reply) {
	accountID := r.parent.accountIDs[r.index]
	if answer.status != mvcc.StatusOK {
		r.finishRead(Account{ID: accountID}, answer.err)
		return
	}
	row, err := mvcc.DecodeAccount(answer.payload)
	account := Account{
		ID: accountID, Exists: true, Guard: string(row.Guard), Minimum: row.Minimum,
		OpenTimestamp: row.OpenTimestamp, Balance: row.Balance, EntryCount: row.EntryCount,
	}
	if err != nil || !row.NeedsHistory {
		r.finishRead(account, err)
		return
	}
	r.call.client.readHistoricalBalance(account, r.parent.snapshot.Timestamp, r.call.deadline, r.finishRead)
}

func (r *accountRead) finishRead(account Account, err error) {
	switch parent := r.parent; {
	case parent.pendingCount == 0:
	case err != nil:
		parent.pendingCount = 0
		parent.done(Snapshot{}, err)
	default:
		parent.snapshot.Accounts[r.index] = account
		if parent.pendingCount--; parent.pendingCount == 0 {
			parent.done(parent.snapshot, nil)
		}
	}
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
	key := keyspace.AppendDescending(keyspace.AppendAccountKey(make([]byte, 0, readBufferSize), accountID), first)
	c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadEntries(key[len(key):], key, last, limit-len(entries)), func(answer reply) {
		if answer.err != nil {
			done(nil, answer.err)
			return
		}
		extended, resumeTimestamp, err := mvcc.DecodeEntries(slices.Grow(entries, min(limit, len(answer.payload)/minEntrySize)), answer.payload)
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
	c.ReadAccounts([]string{query.AccountID}, query.Timestamp, deadline, func(snapshot Snapshot, err error) {
		if err == nil && !snapshot.Accounts[0].Exists {
			err = fmt.Errorf("account %q at timestamp %d: %w", query.AccountID, query.Timestamp, ErrNotFound)
		}
		done(StatementPage{Timestamp: query.Timestamp}, err)
	})
}
