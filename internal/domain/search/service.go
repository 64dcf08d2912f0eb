// Package search derives searches and totals from the released log.
//
// Invariants:
//
//  1. The rows of an index range are a function of the records before its position. A write names the position that it
//     continues, so crashes and concurrent indexers change no result. Head.IndexerID only avoids repeated work.
//  2. A head is stored after all ranges have reached its position.
//  3. A read uses a range only if that has the generation of its head and at least its records. A range that has lost
//     writes thus makes reads unavailable until the indexer has repeated them.
//  4. A record that changes or deletes a member also adds a row to an undo log, from which reads recover earlier snapshots.
//  5. Only released records are indexed, so a restore from an attached backup contradicts no answer.
package search

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const headJournalID = 0xfc

// Options configures a Service.
type Options struct {
	Loop         eventloop.Loop
	Logger       *slog.Logger
	Timing       protocol.Timing
	Sender       protocol.Sender
	Transactions *txn.Client
	Sealer       *sealer.Sealer
	History      *history.Service
}

// Service is the part of one gateway. It may be used only on the loop.
type Service struct {
	options  Options
	lastHead Head
	// lastValue is the stored encoding of lastHead.
	lastValue []byte
	// headReadTime is the loop time at which the newest read of the head started.
	headReadTime time.Duration
	headReader   headReader
}

// Head is the replicated state of the index.
type Head struct {
	mvcc.IndexPosition
	// Timestamp is one by which exactly the first RecordCount records have committed. It is zero before the first batch.
	Timestamp uint64      `json:"timestamp"`
	Totals    *Totals     `json:"totals"`
	IndexerID uint64      `json:"indexer_id"`
	Imports   importSpans `json:"imports,omitzero"`

	version uint64
}

// New returns a service that only reads, until StartIndexing is called.
func New(options Options) *Service {
	return &Service{options: options, lastHead: Head{Totals: &Totals{}}}
}

// GetIndexedTimestamp returns the timestamp of the newest head that the gateway has read, or zero if there is none.
// Before the first batch of a build it returns the start of that build.
func (s *Service) GetIndexedTimestamp() uint64 {
	return cmp.Or(s.lastHead.Timestamp, s.lastHead.Generation)
}

// store makes the calls of one task.
type store struct {
	*Service
	transactions *txn.Client
	task         *eventloop.Task
	deadline     time.Duration
}

func (s *Service) newStore(task *eventloop.Task, deadline time.Duration) *store {
	return &store{s, s.options.Transactions, task, deadline}
}

// callClient awaits a method of txn.Client.
func callClient[A, T any](s *store, method func(*txn.Client, A, time.Duration, func(T, error)), argument A) (T, error) {
	return eventloop.Await(s.task, func(done func(T, error)) { method(s.transactions, argument, s.deadline, done) })
}

func (s *store) getTimestamp() (uint64, error) {
	return eventloop.Await(s.task, func(done func(uint64, error)) { s.options.Transactions.GetTimestamp(s.deadline, done) })
}

func (s *store) readHead() (Head, error) {
	s.headReadTime = s.options.Loop.Now()
	knownVersion := s.lastHead.version
	stored, err := callClient(s, (*txn.Client).ReadJournalHead, headJournalID)
	isUnchanged := stored.Version == s.lastHead.version && bytes.Equal(stored.Value, s.lastValue)
	if err != nil || isUnchanged || txn.IsOvertakenRead(stored.Version, knownVersion, s.lastHead.version) {
		return s.lastHead, err
	}
	head := Head{Totals: &Totals{}, version: stored.Version}
	if stored.Version > 0 {
		err = json.Unmarshal(stored.Value, &head)
	}
	if err == nil {
		s.lastHead, s.lastValue = head, bytes.Clone(stored.Value)
	}
	return s.lastHead, err
}

// writeHead fails with txn.ErrJournalConflict if the stored head has changed since head was read.
func (s *store) writeHead(head Head) error {
	_, err := callClient(s, (*txn.Client).AppendJournal, txn.JournalAppend{JournalID: headJournalID, ExpectedVersion: head.version, HeadValue: protocol.EncodeJSON(head)})
	return err
}

// RebuildIndex begins a new generation. transactions may reach an incomplete range.
func (s *Service) RebuildIndex(task *eventloop.Task, transactions *txn.Client, deadline time.Duration) error {
	for rows := (&store{New(s.options), transactions, task, deadline}); ; {
		head, err := rows.readHead()
		if err == nil {
			err = rows.beginGeneration(head)
		}
		if !errors.Is(err, txn.ErrJournalConflict) {
			return err
		}
	}
}

func (s *store) beginGeneration(head Head) error {
	generation, err := s.getTimestamp()
	if err != nil {
		return err
	}
	return s.writeHead(Head{IndexPosition: mvcc.IndexPosition{Generation: generation}, Totals: &Totals{}, version: head.version})
}

// WaitForHead returns a head that has reached timestamp. Zero selects the present or, with allowsStale, any. It stops polling when ctx ends.
func (s *Service) WaitForHead(ctx context.Context, task *eventloop.Task, timestamp uint64, allowsStale bool, deadline time.Duration) (_ Head, err error) {
	rows := s.newStore(task, deadline)
	if timestamp != 0 {
		task.Wait(func(done func()) {
			rows.transactions.CheckTimestampReached(timestamp, deadline, func(checkErr error) {
				err = checkErr
				done()
			})
		})
	} else if timestamp = 1; !allowsStale {
		timestamp, err = rows.getTimestamp()
	}
	if err == nil {
		err = s.options.History.CheckHistory(task, deadline)
	}
	if err == nil {
		err = s.refreshHead(task, deadline)
	}
	if head := s.lastHead; err == nil && allowsStale && timestamp == 1 && head.Generation != 0 {
		head.Timestamp = max(head.Timestamp, 1) // A build without a batch has the empty ledger of the first timestamp.
		return head, nil
	}
	for err == nil && s.lastHead.Timestamp < timestamp {
		if allowsStale || ctx.Err() != nil || s.options.Loop.Now()+2*pollInterval >= deadline {
			return Head{}, fmt.Errorf("%w: the search index has reached timestamp=%d, not yet %d; it is being built, or waits for the sealer or an attached backup",
				txn.ErrUnavailable, s.lastHead.Timestamp, timestamp)
		}
		// All waiting calls share one read per interval, because the sealer uses the same range.
		if task.Sleep(pollInterval); s.options.Loop.Now()-s.headReadTime >= pollInterval && !s.headReader.isRunning {
			err = s.refreshHead(task, deadline)
		}
	}
	return s.lastHead, err
}
