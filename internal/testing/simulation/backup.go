package simulation

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
)

const backupInterval = 250 * time.Millisecond

// requestBackup is the part of a backup that the sealed log does not prove: the refusals and
// cancellations, which each round reads only for the interval since the previous one.
type requestBackup struct {
	isRunning bool
	timestamp uint64
	stored    []txn.UncommittedRequest
	// reported holds the refusals and cancellations that clients were told of.
	reported map[txn.Digest]mvcc.RequestState
}

func (b *requestBackup) observeResponse(caller string, response proto.Message) {
	result, _ := response.(*kaldenv1.TransferResult)
	switch result.GetOutcome() {
	case kaldenv1.Outcome_REFUSED:
		b.reported[evidence.ComputeRequestDigest(caller, result.RequestKey)] = mvcc.RequestRefused
	case kaldenv1.Outcome_CANCELLED:
		b.reported[evidence.ComputeRequestDigest(caller, result.RequestKey)] = mvcc.RequestCancelled
	}
}

// startBackup starts a round every backupInterval until the read-out.
func (r *run) startBackup(*Node) bool {
	if r.backup.isRunning {
		return false
	}
	r.backup.isRunning = true
	var startRound func()
	startRound = func() {
		if !r.isReadingOut {
			r.runOperator(time.Second, func(g *Gateway, admin placement.Client) { _ = r.runBackupRound(g, admin) })
			r.World.After(backupInterval, startRound)
		}
	}
	startRound()
	return true
}

// runBackupRound makes the calls of backup.Writer. Of two overlapping rounds, the first to end counts.
func (r *run) runBackupRound(g *Gateway, admin placement.Client) error {
	previous := r.backup.timestamp
	next, _, err := g.Sealer.PrepareBackup(admin.Task, 1, false, admin.Deadline)
	if err != nil || next.Timestamp <= previous {
		return err
	}
	var requests []txn.UncommittedRequest
	for scan := (&txn.Scan{MinTimestamp: previous + 1, Timestamp: next.Timestamp}); scan != nil; {
		page, err := eventloop.Await(admin.Task, func(done func(txn.Page[txn.UncommittedRequest], error)) {
			g.Transactions.ScanUncommittedRequests(*scan, admin.Deadline, done)
		})
		if err != nil {
			return err
		}
		requests, scan = append(requests, page.Items...), page.Next
	}
	if r.backup.timestamp == previous {
		r.backup.timestamp, r.backup.stored = next.Timestamp, append(r.backup.stored, requests...)
		r.counts["backup_round"]++
	}
	return nil
}

// checkBackup requires, after the read-out, that the rounds have stored each reported refusal and
// cancellation once, and no other.
func (r *run) checkBackup() error {
	if !r.backup.isRunning {
		return nil
	}
	err := r.waitForCallback("finish the backup", func(done func(error)) {
		r.runOperator(2*defaultCallTimeout, func(g *Gateway, admin placement.Client) {
			_, err := g.Sealer.WaitForCurrentHead(admin.Task, admin.Deadline)
			if err == nil {
				err = r.runBackupRound(g, admin)
			}
			done(err)
		})
	})
	if err != nil {
		return err
	}
	for _, request := range r.backup.stored {
		if state, isReported := r.backup.reported[request.Digest]; !isReported || state != request.State {
			return fmt.Errorf("the backup has request=%x with state=%d twice, or no client got that outcome", request.Digest, request.State)
		}
		delete(r.backup.reported, request.Digest)
	}
	if missingCount := len(r.backup.reported); missingCount > 0 {
		return fmt.Errorf("the backup lacks %d refusals and cancellations", missingCount)
	}
	r.counts["backup_request"] += len(r.backup.stored)
	return nil
}
