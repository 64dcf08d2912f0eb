package txn

import (
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The reads in this file wait for no lock. They find what the secondaries know of an attempt whose primary is unavailable.

const commitSearchPageSize = 1024

// LockID names the lock of an attempt on an account or, if AccountID is empty, on its evidence row.
type LockID struct {
	StartTimestamp uint64
	AccountID      string
}

// InspectedLock is the state of a lock. It is the zero value if its range did not answer.
type InspectedLock struct {
	IsAbsent, IsPresent bool
	// Value is that of a present lock: for an evidence row, the signed record.
	Value []byte
}

// InspectLocks reads locks in request order. It never fails. Each start timestamp must come from a row that c has read.
func (c *Reader) InspectLocks(ids []LockID, deadline time.Duration, done func([]InspectedLock, error)) {
	gatherResults(len(ids), func(index int, done func(InspectedLock, error)) {
		id := ids[index]
		key := c.appendEvidenceKey(nil, id.StartTimestamp)
		if id.AccountID != "" {
			key = keyspace.AppendAccountKey(nil, id.AccountID)
		}
		if c.options.Sender.IsUnavailable(key) {
			done(InspectedLock{}, nil)
			return
		}
		c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadLock(nil, key, id.StartTimestamp), func(answer reply) {
			done(InspectedLock{IsAbsent: answer.status == mvcc.StatusNotFound, IsPresent: answer.status == mvcc.StatusLocked, Value: answer.payload}, nil)
		})
	}, done)
}

// FindEntryCommit yields the commit timestamp of the version that replaced the account lock id, or 0 if there
// is none in [minTimestamp, maxTimestamp].
func (c *Reader) FindEntryCommit(id LockID, minTimestamp, maxTimestamp uint64, deadline time.Duration, done func(uint64, error)) {
	if minTimestamp == 0 || minTimestamp > maxTimestamp {
		done(0, nil)
		return
	}
	read := &entriesRead{low: minTimestamp, high: maxTimestamp, ignoresLocks: true, terms: &mvcc.Terms{}, limit: commitSearchPageSize, done: func(entries []Entry, err error) {
		for _, entry := range entries {
			if entry.StartTimestamp == id.StartTimestamp {
				done(entry.CommitTimestamp, nil)
				return
			}
		}
		if len(entries) < commitSearchPageSize {
			done(0, err)
			return
		}
		c.FindEntryCommit(id, entries[len(entries)-1].CommitTimestamp+1, maxTimestamp, deadline, done)
	}}
	read.call.prepareCall(c, id.AccountID, deadline, read)
	read.call.readAt(maxTimestamp, oracle.Watch{})
}

// FindOpeningCommit yields the timestamp at which the account was opened exactly as put says, or 0 if that
// is not in [minTimestamp, maxTimestamp]. An account row does not name its attempt, so that may be a
// concurrent attempt of the same request.
func (c *Reader) FindOpeningCommit(put Put, minTimestamp, maxTimestamp uint64, deadline time.Duration, done func(uint64, error)) {
	key := keyspace.AppendAccountKey(nil, put.AccountID)
	c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadWithoutWaiting(nil, mvcc.AppendReadAccount(nil, key, maxTimestamp, 0)), func(answer reply) {
		if answer.status != mvcc.StatusOK {
			done(0, answer.err)
			return
		}
		account, err := mvcc.DecodeAccount(answer.payload)
		if account.OpenTimestamp < minTimestamp || account.Minimum != put.Minimum || string(account.Guard) != put.Guard {
			account.OpenTimestamp = 0
		}
		done(account.OpenTimestamp, err)
	})
}
