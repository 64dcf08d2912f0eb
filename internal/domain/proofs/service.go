// Package proofs publishes state roots and proves statements against the newest one. docs/reference/statement-proofs.md
// describes both.
//
// Everything that it stores is a function of the log and a cutoff, so any number of gateways may compute any part
// at once. The head only fixes the cutoff, and leases only avoid repeated work.
package proofs

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	headJournalID = 0xfd
	pollInterval  = 2 * time.Second
	// waitPollInterval replaces pollInterval while a caller of Publish waits.
	waitPollInterval = 100 * time.Millisecond
	// stepTimeout bounds each call of a publication, which the pacers can delay.
	stepTimeout  = 20 * time.Second
	rootInterval = uint64(24 * time.Hour)
)

// Options configures a Service.
type Options struct {
	Loop   eventloop.Loop
	Logger *slog.Logger
	// PacedTransactions computes the roots.
	Transactions, PacedTransactions *txn.Client
	Sealer                          *sealer.Sealer
	History                         *history.Service
	Ledger                          *ledger.Ledger
}

// Service is the part of one gateway. It may be used only on the loop.
type Service struct {
	options Options
	// secrets has the numbered secrets that have been read, and fixedSecret is nil or the unnumbered one.
	secrets, fixedSecret statetree.Secrets
	// startTimestamp is that of the first poll.
	startTimestamp uint64
	isPolling      bool
	head           Head
	// isCatchingUp is set while startCatchUp has a task. caughtUpRoot is the last root whose second tree it has found complete.
	isCatchingUp bool
	caughtUpRoot Root
}

// Root identifies a state root and its rows.
type Root struct {
	CutoffTimestamp uint64 `json:"cutoff_timestamp"`
	// TransferID is zero until the record has committed.
	TransferID uint64 `json:"transfer_id"`
	// RebuildTimestamp is Head.RebuildTimestamp at the cutoff. The root depends on no row of an earlier cutoff.
	RebuildTimestamp uint64 `json:"rebuild_timestamp"`
	// Slot is 0 or 1. It selects the rows of the root, so that they stay intact while the next one is computed.
	Slot byte `json:"slot"`
	// IsRotated means that the cutoff is the commit timestamp of a numbered secret. Only roots of wire version 3 lack it.
	IsRotated bool `json:"is_rotated,omitempty"`

	// coversExternalIDs selects the rows of the root's second tree.
	coversExternalIDs bool
}

// Head is the replicated state of the publication.
type Head struct {
	// Newest is the zero value in a new or restored cluster.
	Newest Root `json:"newest"`
	// Pending is the root that is being computed, or the zero value.
	Pending Root `json:"pending"`
	// RequestedTimestamp is the highest Request.MinCutoffTimestamp, and RebuildTimestamp the highest with Rebuilds.
	RequestedTimestamp uint64 `json:"requested_timestamp"`
	RebuildTimestamp   uint64 `json:"rebuild_timestamp"`

	version uint64
}

// New returns a service that publishes only during calls of Publish, until StartPolling is called.
func New(options Options) *Service { return &Service{options: options} }

// StartPolling makes the gateway begin a root after each midnight in UTC, and take part in every pending one.
func (s *Service) StartPolling() {
	s.triggerPoll()
	eventloop.Repeat(s.options.Loop, pollInterval, s.triggerPoll)
}

// GetLastHead returns the head that the gateway read last.
func (s *Service) GetLastHead() Head { return s.head }

func (s *Service) triggerPoll() {
	if s.isPolling || !s.options.Sealer.IsReady() {
		return
	}
	s.isPolling = true
	eventloop.Spawn(s.options.Loop, func(task *eventloop.Task) {
		err := s.advancePublication(s.newStore(task, 0))
		if s.isPolling = false; err != nil && s.head.Pending.CutoffTimestamp != 0 && !errors.Is(err, txn.ErrJournalConflict) {
			s.options.Logger.Warn("publishing a state root failed, and is repeated", "cutoff_timestamp", s.head.Pending.CutoffTimestamp, "error", err)
		}
	})
}

func (s *Service) readHead(rows *store) (Head, error) {
	knownVersion := s.head.version
	stored, err := eventloop.Await(rows.task, func(done func(txn.JournalHead, error)) {
		s.options.Transactions.ReadJournalHead(headJournalID, rows.getDeadline(), done)
	})
	head := Head{version: stored.Version}
	if err == nil && stored.Version > 0 {
		err = json.Unmarshal(stored.Value, &head)
	}
	if err == nil && !txn.IsOvertakenRead(head.version, knownVersion, s.head.version) {
		s.head = head
	}
	return head, err
}

// writeHead fails with txn.ErrJournalConflict if the stored head has changed since head was read.
func (s *Service) writeHead(rows *store, head *Head) error {
	stored, err := eventloop.Await(rows.task, func(done func(txn.JournalHead, error)) {
		change := txn.JournalAppend{JournalID: headJournalID, ExpectedVersion: head.version, HeadValue: protocol.EncodeJSON(head)}
		s.options.Transactions.AppendJournal(change, rows.getDeadline(), done)
	})
	if head.version = stored.Version; head.version > s.head.version {
		s.head = *head
	}
	return err
}

// Publication is the progress of a call of Publish.
type Publication struct {
	MinCutoffTimestamp uint64
	// Root is the zero value until the root is under a released checkpoint.
	Root Root
	// CompletedPercent is that of the pending root.
	CompletedPercent int
}

// Request asks for a root.
type Request struct {
	// MinCutoffTimestamp is zero for the current timestamp.
	MinCutoffTimestamp uint64
	// Rebuilds computes the root from the whole ledger, which replaces lost rows.
	Rebuilds bool
}

// Publish waits for the root of request until waitDeadline. The request stays in effect after that.
// A late release fails only a call with MinCutoffTimestamp: the repetition of another would request a further root.
func (s *Service) Publish(task *eventloop.Task, request Request, waitDeadline, deadline time.Duration) (Publication, error) {
	rows := s.newStore(task, deadline)
	if err := s.options.History.CheckHistory(task, deadline); err != nil {
		return Publication{}, err
	}
	timestamp, err := rows.getTimestamp()
	if err == nil && request.MinCutoffTimestamp > timestamp {
		err = fmt.Errorf("min_cutoff_timestamp=%d: %w", request.MinCutoffTimestamp, txn.ErrFutureTimestamp)
	}
	minCutoff, minRebuild := cmp.Or(request.MinCutoffTimestamp, timestamp), uint64(0)
	if request.Rebuilds {
		minRebuild = minCutoff
	}
	publication := Publication{MinCutoffTimestamp: minCutoff}
	for err == nil || errors.Is(err, txn.ErrJournalConflict) {
		var head Head
		switch head, err = s.readHead(rows); {
		case err != nil:
		case head.Newest.CutoffTimestamp >= minCutoff && head.Newest.RebuildTimestamp >= minRebuild:
			publication.CompletedPercent = 100
			if request.MinCutoffTimestamp != 0 {
				_, err = s.options.Sealer.WaitForRecord(task, head.Newest.TransferID, deadline)
			} else if _, waitErr := s.options.Sealer.WaitForRecord(task, head.Newest.TransferID, waitDeadline); waitErr != nil {
				return publication, nil
			}
			publication.Root = head.Newest
			return publication, err
		case head.RequestedTimestamp < minCutoff || head.RebuildTimestamp < minRebuild:
			head.RequestedTimestamp, head.RebuildTimestamp = max(head.RequestedTimestamp, minCutoff), max(head.RebuildTimestamp, minRebuild)
			err = s.writeHead(rows, &head)
		case s.options.Loop.Now() < waitDeadline:
			s.triggerPoll()
			task.Sleep(waitPollInterval)
		default:
			return s.measureProgress(rows, head, request, publication)
		}
	}
	return publication, err
}

func (s *Service) measureProgress(rows *store, head Head, request Request, publication Publication) (Publication, error) {
	if head.Pending.CutoffTimestamp == 0 {
		return publication, nil
	}
	// A root is computed only for a released cutoff, so the caller has to learn of a backup that has stopped.
	if request.MinCutoffTimestamp != 0 {
		if _, err := s.options.Sealer.WaitForRelease(rows.task, head.Pending.CutoffTimestamp, rows.deadline); err != nil {
			return publication, err
		}
	}
	treeRoots, err := rows.listTreeRoots(head)
	for index := 0; index < len(treeRoots) && err == nil; index++ {
		var missing []uint64
		_, missing, err = rows.readSegments(treeRoots[index])
		publication.CompletedPercent += 100 * (segmentCount - len(missing)) / segmentCount / len(treeRoots)
	}
	return publication, err
}

// advancePublication begins a root if one is due, computes the segments that no other gateway does, and commits the root once all exist.
func (s *Service) advancePublication(rows *store) error {
	// The first root of a restored cluster reads all entries.
	if err := s.options.History.CheckHistory(rows.task, rows.getDeadline()); err != nil {
		return err
	}
	head, err := s.readHead(rows)
	if err == nil && head.Pending.CutoffTimestamp == 0 {
		err = s.beginRootIfDue(rows, &head)
	} else if err == nil && head.Pending.RebuildTimestamp < head.RebuildTimestamp {
		err = s.beginRoot(rows, &head) // The pending root may always fail on the rows that the rebuild replaces.
	}
	if err != nil {
		return err
	} else if head.Pending.CutoffTimestamp == 0 {
		s.startCatchUp(head.Newest)
		return nil
	}
	// No stored hash may cover a record that a recovery can lose, and a backup that has the root must have all its records.
	root := head.Pending
	if _, err := s.options.Sealer.WaitForRelease(rows.task, root.CutoffTimestamp, rows.getDeadline()); err != nil {
		return err
	}
	// A recovery drops a root with lost records before the log can be sealed up to its cutoff.
	if head, err = s.readHead(rows); err != nil || head.Pending != root {
		return err
	}
	treeRoots, err := rows.listTreeRoots(head)
	var hashes [2]tlog.Hash
	isComplete := true
	for index := 0; index < len(treeRoots) && err == nil; index++ {
		hashes[index], err = s.buildTree(rows, treeRoots[index])
		isComplete = isComplete && hashes[index] != tlog.Hash{}
	}
	if errors.Is(err, errLostRows) {
		// Either the head has changed, and this write fails, or a recovery of its range has set it back.
		return s.beginRoot(rows, &head)
	} else if err != nil || !isComplete {
		return err
	}
	body := &evidence.StateRoot{CutoffTimestamp: root.CutoffTimestamp, RootHash: hashes[0], ExternalIDRootHash: hashes[1]}
	if root.TransferID, err = rows.commitRecord(evidence.Record{Type: evidence.TypeStateRoot, StateRoot: body}); err != nil {
		return err
	}
	if head, err = s.readHead(rows); err != nil || head.Pending.CutoffTimestamp != root.CutoffTimestamp {
		return err
	}
	head.Newest, head.Pending = root, Root{}
	return s.writeHead(rows, &head)
}

// buildTree returns the hash of the tree that root selects, or zero while another gateway computes a segment.
func (s *Service) buildTree(rows *store, root Root) (tlog.Hash, error) {
	tree, err := s.loadTree(rows, root)
	if err == nil {
		err = s.buildSegments(rows, tree, root)
	}
	if err != nil {
		return tlog.Hash{}, err
	}
	segments, missing, err := rows.readSegments(root)
	if err != nil || len(missing) > 0 {
		return tlog.Hash{}, err
	}
	return tree.HashSubtree(segments, segmentLevel, 0), nil
}

func (s *Service) beginRootIfDue(rows *store, head *Head) error {
	timestamp, err := rows.getTimestamp()
	if err != nil {
		return err
	}
	isDue := head.RequestedTimestamp > head.Newest.CutoffTimestamp || head.RebuildTimestamp > head.Newest.RebuildTimestamp
	if s.startTimestamp == 0 {
		// A cluster with a secret but no head was restored, which keeps no derived row.
		hasSecret, err := rows.hasSecret()
		if err == nil && head.Newest.IsRotated {
			err = s.extendSecrets(rows, head.Newest.CutoffTimestamp) // The first proof would wait for them.
		}
		if err != nil {
			return err
		}
		if !hasSecret || head.version > 0 {
			s.startTimestamp = timestamp
		} else {
			isDue = true
		}
	}
	if !isDue && timestamp/rootInterval <= cmp.Or(head.Newest.CutoffTimestamp, s.startTimestamp)/rootInterval {
		return nil
	}
	return s.beginRoot(rows, head)
}

func (s *Service) beginRoot(rows *store, head *Head) error {
	if err := s.extendSecrets(rows, math.MaxUint64); err != nil {
		return err
	}
	// A gateway that has waited for the secret of another one's root must not add a further secret.
	if current, err := s.readHead(rows); err != nil || current.version != head.version {
		return cmp.Or(err, txn.ErrJournalConflict)
	}
	cutoff, err := rows.commitSecret(len(s.secrets) + 1)
	if err != nil {
		return err
	}
	// All entries get new salts. Other ranges can have rows of an earlier first root, whose head and secret a recovery has lost.
	if !head.Newest.IsRotated {
		head.RebuildTimestamp = max(head.RebuildTimestamp, cutoff)
	}
	head.Pending = Root{CutoffTimestamp: cutoff, RebuildTimestamp: head.RebuildTimestamp, Slot: 1 - head.Newest.Slot, IsRotated: true}
	return s.writeHead(rows, head)
}

func (s *store) commitRecord(record evidence.Record) (transferID uint64, err error) {
	return eventloop.Await(s.task, func(done func(uint64, error)) {
		ledger.Run(s.Ledger, ledger.NewStateRecordCall(record), s.getDeadline(), done)
	})
}
