package apiserver

import (
	"context"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// proofCost is for reading the records of one bundle.
const proofCost = evidence.BundleSize / rowsPerCost

// GetReceipt passes admission control for the lookup and for the proof. In between it waits for a checkpoint, and holds only memory.
func (s *evidenceService) GetReceipt(ctx context.Context, request *kaldenv1.GetReceiptRequest) (*kaldenv1.TransferReceipt, error) {
	guard := findRecordGuard(authentication.GetCaller(ctx).Credential, request)
	committed, err := runLogTask(ctx, s.Server, lookupCost, func(task *eventloop.Task, deadline time.Duration) (sealer.CommittedRecord, error) {
		if guard != nil {
			if err := s.core.Ledger.CheckGuard(task, *guard, deadline); err != nil {
				return sealer.CommittedRecord{}, err
			}
		}
		return s.core.Sealer.LookUpRecord(task, request.TransferId, request.Cosigned, deadline)
	})
	if err != nil {
		return nil, err
	}
	proof, err := core.CallLoop(ctx, s.core, func(deadline time.Duration, done func(pendingProof, error)) {
		s.watchRecord(ctx, committed, deadline, done)
	})
	if err != nil {
		return nil, convertEvidenceError(err)
	}
	return runLogTask(ctx, s.Server, proof.cost, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.TransferReceipt, error) {
		receipt, err := s.core.Sealer.ProveRecord(task, proof.record, deadline)
		return &kaldenv1.TransferReceipt{Receipt: string(receipt)}, err
	})
}

type pendingProof struct {
	record sealer.ReleasedRecord
	cost   int
}

// watchRecord runs on the loop. It ends at most core.DefaultTimeout after the caller has left.
func (s *evidenceService) watchRecord(ctx context.Context, committed sealer.CommittedRecord, deadline time.Duration, done func(pendingProof, error)) {
	attemptDeadline := min(deadline, s.core.Loop.Now()+core.DefaultTimeout)
	s.core.Sealer.WatchRecord(committed, attemptDeadline, func(record sealer.ReleasedRecord, err error) {
		switch {
		case attemptDeadline < deadline && ctx.Err() == nil && isWaitUnfinished(err):
			s.watchRecord(ctx, committed, deadline, done)
		case err == nil && s.core.Sealer.IsBundleCached(record):
			done(pendingProof{record, lookupCost}, nil)
		default:
			done(pendingProof{record, proofCost}, err)
		}
	})
}
