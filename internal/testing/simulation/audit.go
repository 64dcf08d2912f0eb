package simulation

import (
	"errors"
	"fmt"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	auditInterval = time.Second
	// maxAuditPause separates the pages of an audit, so that splits and archive passes fall between them.
	maxAuditPause = 200 * time.Millisecond
)

// startAudits audits through a random gateway about every auditInterval, until the read-out.
func (r *run) startAudits() {
	r.World.After(r.World.DrawDuration(0, 2*auditInterval), func() {
		if r.isReadingOut {
			return
		}
		g := *r.drawGateway()
		g.Process.Post(func() { eventloop.Spawn(g.Process, func(task *eventloop.Task) { r.runAudit(task, &g) }) })
		r.startAudits()
	})
}

func (r *run) runAudit(task *eventloop.Task, g *Gateway) {
	timestamp, err := eventloop.Await(task, func(done func(uint64, error)) { g.Transactions.GetTimestamp(g.Process.Now()+defaultCallTimeout, done) })
	if err != nil {
		return
	}
	var accounts []*kaldenv1.AuditAccount
	var entries []*kaldenv1.AuditEntry
	isComplete := scanPages(r, task, g, timestamp, g.Transactions.ScanEntries, func(entry txn.AccountEntry) {
		// A statement would hide their loss by reading the record.
		if len(entry.Details) == 0 {
			r.reportFailure(fmt.Errorf("entry %+v has no details", entry))
		}
		entries = append(entries, &kaldenv1.AuditEntry{
			AccountId: entry.AccountID, SequenceNumber: entry.SequenceNumber, TransferId: entry.StartTimestamp,
			CommitTimestamp: entry.CommitTimestamp, Amount: entry.Amount, Balance: entry.Balance,
		})
	}) && scanPages(r, task, g, timestamp, g.Transactions.ScanAccounts, func(account txn.Account) {
		accounts = append(accounts, ledger.NewAuditAccount(&account))
	})
	if isComplete {
		r.traffic.RecordAudit(timestamp, accounts, entries)
	}
}

// scanPages repeats a page that gets no answer. It gives up when the read-out begins.
func scanPages[T any](r *run, task *eventloop.Task, g *Gateway, timestamp uint64,
	scan func(txn.Scan, time.Duration, func(txn.Page[T], error)), visit func(T),
) (isComplete bool) {
	for next := (&txn.Scan{Timestamp: timestamp}); next != nil; task.Sleep(r.World.DrawDuration(0, maxAuditPause) >> r.random.IntN(6)) {
		page, err := eventloop.Await(task, func(done func(txn.Page[T], error)) { scan(*next, g.Process.Now()+defaultCallTimeout, done) })
		switch {
		case r.isReadingOut:
			return false
		case errors.Is(err, protocol.ErrDeadlineExceeded), errors.Is(err, txn.ErrUnavailable):
			task.Sleep(maxAuditPause)
		case err != nil:
			r.reportFailure(fmt.Errorf("audit with scan=%+v: %w", *next, err))
			return false
		default:
			for _, item := range page.Items {
				visit(item)
			}
			next = page.Next
		}
	}
	return !r.isReadingOut
}
