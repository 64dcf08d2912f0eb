package apiserver

import (
	"context"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
)

// proofCost is for reading the records of one bundle.
const proofCost = evidence.BundleSize / rowsPerCost

// GetReceipt holds no capacity while it waits for a checkpoint. The proof then passes admission control.
func (s *evidenceService) GetReceipt(ctx context.Context, request *kaldenv1.GetReceiptRequest) (*kaldenv1.TransferReceipt, error) {
	record, err := waitForEvidence(ctx, s.Server, func(task *eventloop.Task, deadline time.Duration) (sealer.ReleasedRecord, error) {
		return s.core.Sealer.WaitForRecord(task, request.TransferId, deadline)
	})
	if err != nil {
		return nil, err
	}
	items := []item{{cost: proofCost, call: &proofCall{server: s.Server, record: record}}}
	s.executeItems(ctx, s.reads, items)
	return takeResult[*kaldenv1.TransferReceipt](&items[0])
}

// proofCall is the ledger.Call that builds a receipt.
type proofCall struct {
	server  *Server
	record  sealer.ReleasedRecord
	receipt []byte
	err     error
}

func (c *proofCall) Start(_ *ledger.Ledger, deadline time.Duration, done func()) {
	eventloop.Spawn(c.server.core.Loop, func(task *eventloop.Task) {
		c.receipt, c.err = c.server.core.Sealer.ProveRecord(task, c.record, deadline)
		done()
	})
}

func (c *proofCall) GetResult() (*kaldenv1.TransferReceipt, error) {
	return &kaldenv1.TransferReceipt{Receipt: string(c.receipt)}, convertEvidenceError(c.err)
}
