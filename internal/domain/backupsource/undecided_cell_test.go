package backupsource_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/logharness"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// cellCommittingSender loses every commit of a secondary lock, except those of cells.
type cellCommittingSender struct{ protocol.QueueingSender }

func (s cellCommittingSender) SendLazily(deadline time.Duration, operation protocol.Operation) {
	if _, isCell := keyspace.ParseCellKey(operation.GetKey()); isCell {
		s.Send(protocol.KindWrite, deadline, operation)
	}
}

type resultCall = ledger.Call[*kaldenv1.TransferResult]

func newHoldCall(requestKey string) resultCall {
	return ledger.NewCreateHoldCall("shop", &kaldenv1.CreateHoldRequest{RequestKey: requestKey, DebitAccountId: "funding", CreditAccountId: "alice", Amount: 50, Currency: "EUR", TimeoutSeconds: 900})
}

func newUnchangedUpdateCall(holdID, _ uint64) resultCall {
	return ledger.NewUpdateHoldCall("shop", &kaldenv1.UpdateHoldRequest{RequestKey: "update", HoldId: holdID, Amount: 50})
}

func newCaptureCall(holdID, _ uint64) resultCall {
	return ledger.NewCaptureHoldCall("shop", &kaldenv1.CaptureHoldRequest{RequestKey: "capture", HoldId: holdID})
}

// requireDecidedByCell commits the first call only in its cell and the others normally, and inspects the first before any resolver does, as if its primary were lost.
func requireDecidedByCell(t *testing.T, newCalls ...func(holdID, transferID uint64) resultCall) {
	h := logharness.New(t, 1, 1)
	gateway := h.Gateways[0]
	commitCall := func(call resultCall) *kaldenv1.TransferResult {
		result, err := testcluster.RunCall(gateway, call)
		require.NoError(t, err)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
		h.World.RunFor(50 * time.Millisecond)
		return result
	}
	transferID := h.WaitForOutcome(h.StartTransfer(gateway, "funding", "alice"), kaldenv1.Outcome_COMMITTED).TransferId
	holdID := commitCall(newHoldCall("first")).TransferId
	normalLedger := gateway.Ledger
	gateway.Ledger = ledger.New(txn.NewClient(txn.Options{
		Loop: gateway.Process, Sender: cellCommittingSender{gateway.Router}, Oracle: gateway.Oracle, SignRecords: gateway.RecordSigner.SignRecords,
	}), gateway.RecordSigner.GetKeyID())
	undecided := commitCall(newCalls[0](holdID, transferID))
	gateway.Ledger = normalLedger
	for _, newCall := range newCalls[1:] {
		commitCall(newCall(holdID, transferID))
	}
	page, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.ScanUnsealedResponse, error) {
		return gateway.Backup.ScanUnsealed(task, &kaldenv1.ScanUnsealedRequest{UndecidedTimestamps: []uint64{undecided.TransferId}}, deadline)
	})
	require.NoError(t, err)
	require.Empty(t, page.UndecidedTimestamps, "the attempt stays undecided")
	leaf, err := evidence.ParseLeaf(page.Leaves[0])
	require.NoError(t, err)
	require.Equal(t, undecided.CommitTimestamp, leaf.CommitTimestamp)
}

func TestUndecidedAttemptIsDecidedByItsCell(t *testing.T) {
	for name, newCall := range map[string]func(holdID, transferID uint64) resultCall{
		"update to the same amount": newUnchangedUpdateCall,
		"capture":                   newCaptureCall,
		"hold":                      func(uint64, uint64) resultCall { return newHoldCall("second") },
		"void": func(holdID, _ uint64) resultCall {
			return ledger.NewVoidHoldCall("shop", &kaldenv1.VoidHoldRequest{RequestKey: "void", HoldId: holdID})
		},
		"reversal": func(_, transferID uint64) resultCall {
			return ledger.NewReverseTransferCall("shop", &kaldenv1.ReverseTransferRequest{RequestKey: "reversal", TransferId: transferID})
		},
	} {
		t.Run(name, func(t *testing.T) { requireDecidedByCell(t, newCall) })
	}
}

func TestNextChangeOfAHoldKeepsTheCommitThatItReplaces(t *testing.T) {
	newPartialCapture := func(holdID, _ uint64) resultCall {
		return ledger.NewCaptureHoldCall("shop", &kaldenv1.CaptureHoldRequest{RequestKey: "partial", HoldId: holdID, Amount: new(int64(5)), FinalCapture: new(false)})
	}
	t.Run("update", func(t *testing.T) { requireDecidedByCell(t, newUnchangedUpdateCall, newCaptureCall) })
	t.Run("partial capture", func(t *testing.T) { requireDecidedByCell(t, newPartialCapture, newUnchangedUpdateCall) })
}
