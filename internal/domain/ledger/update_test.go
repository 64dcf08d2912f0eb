package ledger_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func (f *fixture) blockAmount(id string, amount int64) *kaldenv1.TransferResult {
	f.t.Helper()
	return f.requireReason(committed, ledger.NewUpdateAccountCall(caller, &kaldenv1.UpdateAccountRequest{RequestKey: f.newRequestKey(), Id: id, BlockedAmount: &amount, Reference: "order 17"}))
}

func TestCreditsFillTheBlockedAmountFirst(t *testing.T) {
	f, debit := newFixture(t), newPosting("alice", "bob", 1, "EUR")
	f.commitTransfer("bank", "alice", 100)
	holdID := f.createHold(committed, "bob", 30, 3600).TransferId
	block := f.blockAmount("alice", 500)
	require.Equal(t, "order 17", f.getEvidence(block.TransferId).Reference)
	f.requireFunds(block.CommitTimestamp-1, 100, 30, 70)
	f.requireFunds(0, 100, 30, -430)
	f.createHold(kaldenv1.Reason_INSUFFICIENT_FUNDS, "bob", 1, 3600)
	f.updateHold(kaldenv1.Reason_INSUFFICIENT_FUNDS, holdID, 31)
	f.captureHold(kaldenv1.Reason_INSUFFICIENT_FUNDS, holdID, new(int64(31)), nil)
	f.captureHold(committed, holdID, nil, nil)

	f.commitTransfer("bank", "alice", 430)
	f.postPrivileged(kaldenv1.Reason_INSUFFICIENT_FUNDS, debit, false, "")
	f.commitTransfer("bank", "alice", 1)
	f.postPrivileged(committed, debit, false, "")
	f.postPrivileged(kaldenv1.Reason_INSUFFICIENT_FUNDS, debit, false, "")
	f.postPrivileged(committed, debit, true, "")
	f.requireFunds(0, 499, 0, -1)

	f.blockAmount("alice", 0)
	f.commitTransfer("alice", "bob", 499)
	require.EqualValues(t, 500, f.getAlice(block.CommitTimestamp).BlockedAmount)
}

func TestLargestBlockedAmountDoesNotOverflow(t *testing.T) {
	f := newFixture(t)
	f.blockAmount("alice", math.MaxInt64)
	f.postPrivileged(committed, newPosting("alice", "bank", 1000, "EUR"), true, "")
	f.postPrivileged(kaldenv1.Reason_INSUFFICIENT_FUNDS, newPosting("alice", "bob", 1, "EUR"), false, "")
	f.requireFunds(0, -1000, 0, math.MinInt64)

	// bank has allow_negative, which its block suspends.
	f.blockWithoutTermsCheck("bank", math.MaxInt64)
	requireBankFunds := func(balance, available int64) {
		account := requireResponse(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "bank"}))
		require.True(t, account.AllowNegative)
		require.Equal(t, []int64{math.MaxInt64, balance, available}, []int64{account.BlockedAmount, account.Balance, account.Available})
	}
	f.postPrivileged(kaldenv1.Reason_INSUFFICIENT_FUNDS, newPosting("bank", "bob", 1, "EUR"), false, "")
	requireBankFunds(1000, 1000-math.MaxInt64)
	f.postPrivileged(committed, newPosting("bank", "bob", 2000, "EUR"), true, "")
	f.postPrivileged(kaldenv1.Reason_INSUFFICIENT_FUNDS, newPosting("bank", "bob", 1, "EUR"), false, "")
	requireBankFunds(-1000, math.MinInt64)
	f.blockAmount("bank", 0)
	f.commitTransfer("bank", "bob", 1)
}

// blockWithoutTermsCheck writes only the account's row. Like release b2df62df, it accepts a block beside an overdraft.
func (f *fixture) blockWithoutTermsCheck(id string, amount int64) {
	gateway, isDone := f.Gateways[0], false
	gateway.Process.Post(func() {
		eventloop.Spawn(gateway.Process, func(task *eventloop.Task) {
			deadline := gateway.Process.Now() + testcluster.CallTimeout
			getTimestamp := func() uint64 {
				timestamp, err := eventloop.Await(task, func(done func(uint64, error)) { gateway.Transactions.GetTimestamp(deadline, done) })
				require.NoError(f.t, err)
				return timestamp
			}
			executeWrite := func(key, operation []byte) {
				status, err := eventloop.Await(task, func(done func(mvcc.Status, error)) {
					gateway.Transactions.ExecuteOperation(protocol.KindWrite, key, operation, deadline, func(status mvcc.Status, _ []byte, err error) { done(status, err) })
				})
				require.NoError(f.t, err)
				require.Equal(f.t, mvcc.StatusOK, status)
			}
			startTimestamp := getTimestamp()
			writes := ledger.Writes{Adds: []txn.Add{{AccountID: id, Modifiers: &txn.Modifiers{SetsBlocked: true, Blocked: amount}}}}
			writes.VisitPrewrites(&mvcc.Attempt{StartTimestamp: startTimestamp}, func(key, prewrite []byte) {
				executeWrite(key, prewrite)
				executeWrite(key, mvcc.AppendResolveLock(nil, key, startTimestamp, getTimestamp()))
			})
			isDone = true
		})
	})
	require.True(f.t, f.World.RunUntil(testcluster.CallTimeout, func() bool { return isDone }))
}
