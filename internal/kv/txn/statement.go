package txn

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
)

// MaxStatementLimit is the largest page of a statement.
const MaxStatementLimit = 10_000

// minEntrySize is a lower bound on the encoding of an entry, which sizes the decoded page.
const minEntrySize = 12

// ReadStatement reads a page of an account's entries. It fails with ErrNotFound if the account was
// not open in the snapshot.
func (c *Reader) ReadStatement(query StatementQuery, deadline time.Duration, done func(StatementPage, error)) {
	if query.Limit < 1 || query.Limit > MaxStatementLimit {
		done(StatementPage{}, fmt.Errorf("statement limit=%d must be from 1 to %d", query.Limit, MaxStatementLimit))
		return
	}
	r := &statementRead{query: query, done: done}
	// One more entry than requested shows whether, and where, a next page starts.
	r.read = entriesRead{
		low: query.MinTimestamp, high: cmp.Or(query.MaxTimestamp, mvcc.LatestTimestamp),
		isDescending: query.IsDescending, limit: query.Limit + 1, done: r.finishPage,
		includesDetails: query.IncludesDetails, timeline: query.Timeline,
	}
	query.Timeline.StartPhases(c.options.Loop.Now())
	r.read.call.prepareCall(c, query.AccountID, deadline, &r.read)
	if query.IsRefusable {
		r.read.call.allowRefusal()
	}
	if query.Timestamp == 0 {
		r.watches[0] = r.read.call.startSpeculation()
	}
	r.choice.chooseTimestamp(c.Session, query.Timestamp, r.watches[:], deadline, r)
}

// statementRead is one call of ReadStatement.
type statementRead struct {
	choice  snapshotChoice
	query   StatementQuery
	done    func(StatementPage, error)
	watches [1]oracle.Watch
	read    entriesRead
}

// HandleTimestamp implements oracle.Waiter.
func (r *statementRead) HandleTimestamp(timestamp uint64, err error) {
	r.read.endPhase(slowtrace.PhaseReadTimestamp)
	if r.query.Timestamp = timestamp; err != nil || r.read.low > min(r.read.high, timestamp) {
		r.finishPage(nil, err)
	} else {
		r.read.call.readAt(timestamp, r.watches[0])
	}
}

func (r *statementRead) finishPage(entries []Entry, err error) {
	if err != nil || len(entries) > 0 || r.read.call.isKnownToExist {
		r.done(buildStatementPage(r.query, entries), err)
		return
	}
	// This read distinguishes an account without matching entries from a missing one.
	r.read.call.reader.ReadAccounts([]string{r.query.AccountID}, r.query.Timestamp, r.read.call.deadline, func(snapshot Snapshot, err error) {
		if err == nil && !snapshot.Accounts[0].Exists {
			err = fmt.Errorf("account %q at timestamp %d: %w", r.query.AccountID, r.query.Timestamp, ErrNotFound)
		}
		r.done(StatementPage{Timestamp: r.query.Timestamp}, err)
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

// entriesRead is the accountQuery for at most limit entries that committed in [low, high]. It follows the
// history across hot and cold ranges.
type entriesRead struct {
	call                          accountCall
	low, high                     uint64
	isDescending, includesDetails bool
	// ignoresLocks makes the read one of mvcc.AppendReadWithoutWaiting.
	ignoresLocks bool
	// terms, unless it is nil, makes the read one of mvcc.AppendReadVersions, and receives those of the last version.
	terms   *mvcc.Terms
	limit   int
	entries []Entry
	done    func([]Entry, error)
	// timeline may be nil.
	timeline *slowtrace.Timeline
}

func (r *entriesRead) endPhase(phase slowtrace.Phase) {
	r.timeline.EndPhase(r.call.client.options.Trace, phase)
}

func (r *entriesRead) buildOperation(accountKey []byte, timestamp uint64) (key, operation []byte) {
	if key, operation = r.buildRead(accountKey, r.low, min(r.high, timestamp)); r.ignoresLocks {
		operation = mvcc.AppendReadWithoutWaiting(nil, operation)
	}
	return key, operation
}

func (r *entriesRead) buildRead(accountKey []byte, low, high uint64) (key, operation []byte) {
	first, last := low, high
	if r.isDescending {
		first, last = high, low
	}
	if key = keyspace.AppendDescending(accountKey, first); r.terms != nil {
		return key, mvcc.AppendReadVersions(key[len(key):], key, last, r.limit-len(r.entries))
	}
	if r.includesDetails {
		return key, mvcc.AppendReadDetailedEntries(key[len(key):], key, last, r.limit-len(r.entries))
	}
	return key, mvcc.AppendReadEntries(key[len(key):], key, last, r.limit-len(r.entries))
}

// addEntries ends the read if it returns false.
func (r *entriesRead) addEntries(answer reply) (next mvcc.Continuation, needsMore bool) {
	err := answer.err
	if r.includesDetails {
		answer.payload = bytes.Clone(answer.payload) // The details alias it.
	}
	if err == nil {
		r.entries, next, err = mvcc.DecodeVersions(slices.Grow(r.entries, min(r.limit, len(answer.payload)/minEntrySize)), answer.payload, r.terms)
	}
	switch {
	case err != nil:
		r.done(nil, err)
	case len(r.entries) >= r.limit:
		r.done(r.entries, nil)
	default:
		return next, true
	}
	return next, false
}

func (r *entriesRead) handleReply(answer reply) {
	r.endPhase(slowtrace.PhaseHotRead)
	switch next, needsMore := r.addEntries(answer); {
	case needsMore && next.PurgedID > 0:
		r.readArchivedEntries(next)
	case needsMore:
		r.resumeRead(next.ResumeTimestamp)
	}
}

// readArchivedEntries reads the archived part of hot, one cold range at a time, and then resumes in the hot table.
func (r *entriesRead) readArchivedEntries(hot mvcc.Continuation) {
	key, read := r.buildRead(keyspace.AppendArchiveKey(nil, r.call.accountKey), hot.ArchivedLow, hot.ArchivedHigh)
	archived := newArchiveRead(key, read, hot.PurgedID, func(answer reply) {
		r.endPhase(slowtrace.PhaseArchiveRead)
		switch cold, needsMore := r.addEntries(answer); {
		case !needsMore:
		case cold.ResumeTimestamp == 0:
			r.resumeRead(hot.ResumeTimestamp)
		case r.isDescending:
			hot.ArchivedHigh = cold.ResumeTimestamp
			r.readArchivedEntries(hot)
		default:
			hot.ArchivedLow = cold.ResumeTimestamp
			r.readArchivedEntries(hot)
		}
	})
	if r.call.isRefusable {
		mvcc.MarkRefusable(archived.payload)
	}
	r.call.client.options.Sender.Send(protocol.KindReplicaRead, r.call.deadline, archived)
}

// resumeRead also ends the read if a speculative one, which has no upper bound, has passed the snapshot.
func (r *entriesRead) resumeRead(timestamp uint64) {
	switch {
	case timestamp == 0 || timestamp > r.call.timestamp:
		r.done(r.entries, nil)
		return
	case r.isDescending:
		r.high = timestamp
	default:
		r.low = timestamp
	}
	r.call.sendRead()
}
