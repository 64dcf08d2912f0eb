package apiserver

import (
	"context"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
)

// proofCost is for reading the records of one bundle.
const proofCost = evidence.BundleSize / rowsPerCost

// GetReceipt holds no capacity while it waits for a checkpoint. The proof then passes admission control.
func (s *evidenceService) GetReceipt(ctx context.Context, request *kaldenv1.GetReceiptRequest) (*kaldenv1.TransferReceipt, error) {
	record, err := waitForEvidence(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (sealer.ReleasedRecord, error) {
		if request.Cosigned {
			return s.core.Sealer.WaitForCosignedRecord(task, request.TransferId, deadline)
		}
		return s.core.Sealer.WaitForRecord(task, request.TransferId, deadline)
	})
	if err != nil {
		return nil, err
	}
	return runBulkTask(ctx, s.Server, proofCost, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.TransferReceipt, error) {
		receipt, err := s.core.Sealer.ProveRecord(task, record, deadline)
		return &kaldenv1.TransferReceipt{Receipt: string(receipt)}, err
	})
}
