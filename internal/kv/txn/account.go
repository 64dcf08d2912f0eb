package txn

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
)

// ReadAccounts reads accounts, in the order of accountIDs, at timestamp. Zero means a fresh timestamp.
func (c *Reader) ReadAccounts(accountIDs []string, timestamp uint64, deadline time.Duration, done func(Snapshot, error)) {
	c.readSnapshot(accountIDs, timestamp, 0, deadline, done)
}

// maxRefusableAccountCount is the largest snapshot that nodes may refuse. One refusal fails it, so a larger one would rarely succeed under overload.
const maxRefusableAccountCount = 16

// ReadClientAccounts is ReadAccounts for a call of the API, which may fail with ErrOverloaded.
func (c *Reader) ReadClientAccounts(accountIDs []string, timestamp uint64, deadline time.Duration, done func(Snapshot, error)) {
	(&snapshotRead{accountIDs: accountIDs, isRefusable: len(accountIDs) <= maxRefusableAccountCount, done: done}).startReads(c, timestamp, deadline)
}

// readSnapshot does not wait for the locks of the attempt ignoredStart, which must be aborted.
func (c *Reader) readSnapshot(accountIDs []string, requested, ignoredStart uint64, deadline time.Duration, done func(Snapshot, error)) {
	(&snapshotRead{accountIDs: accountIDs, ignoredStart: ignoredStart, done: done}).startReads(c, requested, deadline)
}

func (r *snapshotRead) startReads(c *Reader, requested uint64, deadline time.Duration) {
	count := len(r.accountIDs)
	r.pendingCount = count
	r.snapshot.Accounts = slices.Grow(r.inlineAccounts[:0], count)[:count]
	r.reads, r.watches = slices.Grow(r.inlineReads[:0], count)[:count], slices.Grow(r.inlineWatches[:0], count)[:count]
	for index := range r.reads {
		read := &r.reads[index]
		read.parent, read.index = r, index
		if read.call.prepareCall(c, r.accountIDs[index], deadline, read); r.isRefusable {
			read.call.allowRefusal()
		}
		if requested == 0 {
			r.watches[index] = read.call.startSpeculation()
		}
	}
	r.choice.chooseTimestamp(c.Session, requested, r.watches, deadline, r)
}

// snapshotRead is one call of readSnapshot. For one account it is the only allocation.
type snapshotRead struct {
	choice       snapshotChoice
	accountIDs   []string
	ignoredStart uint64
	isRefusable  bool
	done         func(Snapshot, error)
	snapshot     Snapshot
	reads        []accountRead
	watches      []oracle.Watch
	// pendingCount is zero once done has been called.
	pendingCount   int
	inlineAccounts [1]Account
	inlineReads    [1]accountRead
	inlineWatches  [1]oracle.Watch
}

// accountRead is the accountQuery for one account of a snapshot.
type accountRead struct {
	call   accountCall
	parent *snapshotRead
	index  int
}

// HandleTimestamp implements oracle.Waiter.
func (r *snapshotRead) HandleTimestamp(timestamp uint64, err error) {
	if err != nil || len(r.reads) == 0 {
		r.done(Snapshot{Timestamp: timestamp}, err)
		return
	}
	r.snapshot.Timestamp = timestamp
	for index := 0; index < len(r.reads) && r.pendingCount > 0; index++ {
		r.reads[index].call.readAt(timestamp, r.watches[index])
	}
}

func (r *accountRead) buildOperation(accountKey []byte, timestamp uint64) (key, operation []byte) {
	return accountKey, mvcc.AppendReadAccount(accountKey[len(accountKey):], accountKey, timestamp, r.parent.ignoredStart)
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
		r.finishRead(account.withTerms(&row.Terms), err)
		return
	}
	r.call.reader.readHistoricalBalance(account, r.parent.snapshot.Timestamp, r.call.deadline, r.finishRead)
}

func (r *accountRead) finishRead(account Account, err error) {
	switch parent := r.parent; {
	case parent.pendingCount == 0:
	case err != nil:
		parent.pendingCount = 0
		parent.done(Snapshot{}, err)
	default:
		parent.snapshot.Accounts[r.index] = account
		r.call.reader.outcomes.rememberAccount(r.call.accountKey, parent.snapshot.Timestamp, &account)
		if parent.pendingCount--; parent.pendingCount == 0 {
			parent.done(parent.snapshot, nil)
		}
	}
}

// withTerms takes an account that has the minimum of its opening.
func (a Account) withTerms(terms *mvcc.Terms) Account {
	a.Minimum, a.Status, a.Held, a.Blocked = terms.GetMinimum(a.Minimum), terms.Status, terms.Held, terms.Blocked
	return a
}

// GetDebitFloor returns the lowest value to which a range lets debits take Balance less Held, or math.MinInt64 without a limit.
func (a *Account) GetDebitFloor() int64 { return mvcc.ComputeDebitFloor(a.Minimum, a.Blocked) }

// readHistoricalBalance completes account from a version that a split or a purge has moved to another range.
func (c *Reader) readHistoricalBalance(account Account, timestamp uint64, deadline time.Duration, done func(Account, error)) {
	var terms mvcc.Terms
	read := &entriesRead{high: timestamp, isDescending: true, terms: &terms, limit: 1, done: func(entries []Entry, err error) {
		if len(entries) > 0 {
			account.Balance, account.EntryCount = entries[0].Balance, entries[0].SequenceNumber
		}
		done(account.withTerms(&terms), err)
	}}
	read.call.prepareCall(c, account.ID, deadline, read)
	read.call.readAt(timestamp, oracle.Watch{})
}
