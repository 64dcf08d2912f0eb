package ledger_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

func (f *fixture) updateHold(expected kaldenv1.Reason, holdID uint64, amount int64) *kaldenv1.TransferResult {
	f.t.Helper()
	return f.requireReason(expected, ledger.NewUpdateHoldCall(caller, &kaldenv1.UpdateHoldRequest{RequestKey: f.newRequestKey(), HoldId: holdID, Amount: amount}))
}

func (f *fixture) getHoldAmount(holdID uint64) int64 {
	return requireResponse(f, ledger.NewGetHoldCall(&kaldenv1.GetHoldRequest{HoldId: holdID})).Amount
}

func TestHoldIncreaseIsCheckedLikeADebit(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 2500)
	holdID := f.createHold(committed, "bob", 2000, 3600).TransferId
	f.updateHold(kaldenv1.Reason_INSUFFICIENT_FUNDS, holdID, 2501)
	f.updateHold(kaldenv1.Reason_INSUFFICIENT_FUNDS, holdID, math.MaxInt64)
	for index, status := range []kaldenv1.Account_Status{kaldenv1.Account_DEBITS_FROZEN, kaldenv1.Account_FROZEN} {
		f.updateAccount(committed, "alice", status, nil)
		f.updateHold(kaldenv1.Reason_ACCOUNT_FROZEN, holdID, 2001)
		f.updateHold(committed, holdID, 1999-int64(index))
	}
	f.updateAccount(committed, "alice", kaldenv1.Account_OPEN, nil)
	increase := f.updateHold(committed, holdID, 2500)
	f.updateHold(committed, holdID, 2500)
	f.updateHold(kaldenv1.Reason_HOLD_NOT_FOUND, increase.TransferId, 1)
	f.requireFunds(increase.CommitTimestamp-1, 2500, 1998, 502)
	f.requireFunds(0, 2500, 2500, 0)
	require.Equal(t, increase.CommitTimestamp, f.getEvidence(increase.TransferId).CommitTimestamp)

	f.captureHold(committed, holdID, new(int64(2500)), nil)
	f.updateHold(kaldenv1.Reason_HOLD_CAPTURED, holdID, 3000)
	f.requireFunds(0, 0, 0, 0)
	require.EqualValues(t, 2500, f.getHoldAmount(holdID))
	require.Len(t, f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice"}).Entries, 2)

	repeatIncrease := func(amount int64) *kaldenv1.TransferResult {
		return requireResponse(f, ledger.NewUpdateHoldCall(caller, &kaldenv1.UpdateHoldRequest{RequestKey: increase.RequestKey, HoldId: holdID, Amount: amount}))
	}
	require.Equal(t, increase.TransferId, repeatIncrease(2500).TransferId)
	require.Equal(t, kaldenv1.Reason_REQUEST_KEY_REUSED, repeatIncrease(2499).Reason)
	require.Contains(t, repeatIncrease(0).Message, "amount=0 must be positive")
}

func TestUpdatedHoldIncludesItsCapturesAndKeepsItsDeadline(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 100)
	holdID := f.createHold(committed, "bob", 70, 5).TransferId
	f.captureHold(committed, holdID, new(int64(20)), new(false))
	f.updateHold(kaldenv1.Reason_AMOUNT_ALREADY_CAPTURED, holdID, 20)
	f.updateHold(committed, holdID, 21)
	f.requireFunds(0, 80, 1, 79)
	f.updateHold(committed, holdID, 100)
	f.captureHold(committed, holdID, new(int64(60)), new(false))
	f.requireFunds(0, 20, 20, 0)
	f.World.RunFor(8 * time.Second)
	f.requireHold(holdID, kaldenv1.Hold_EXPIRED, 80)
	f.updateHold(kaldenv1.Reason_HOLD_EXPIRED, holdID, 90)
	f.requireFunds(0, 20, 0, 20)
	require.EqualValues(t, 100, f.getHoldAmount(holdID))
}
