package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func (f *fixture) postUpdate(expected kaldenv1.Reason, request *kaldenv1.UpdateAccountRequest) *kaldenv1.TransferResult {
	f.t.Helper()
	request.RequestKey = f.newRequestKey()
	return f.requireReason(expected, ledger.NewUpdateAccountCall(caller, request))
}

func TestBlockedAmountExcludesAnOverdraft(t *testing.T) {
	const conflict = kaldenv1.Reason_BLOCKED_AMOUNT_WITH_OVERDRAFT
	f, zero, hundred := newFixture(t), new(int64(0)), new(int64(100))
	f.openAccount("unlimited", "EUR", true)
	f.updateAccount(committed, "alice", kaldenv1.Account_OPEN, hundred)
	f.postUpdate(conflict, &kaldenv1.UpdateAccountRequest{Id: "bob", BlockedAmount: hundred, OverdraftLimit: hundred})
	for _, id := range []string{"alice", "unlimited"} {
		f.commitTransfer("bank", id, 100)
		require.Contains(t, f.postUpdate(conflict, &kaldenv1.UpdateAccountRequest{Id: id, BlockedAmount: hundred, Status: kaldenv1.Account_FROZEN}).Message, "overdraft_limit=0")
		f.commitTransfer("bank", id, 1)
		f.blockAmount(id, 0)

		f.postUpdate(committed, &kaldenv1.UpdateAccountRequest{Id: id, BlockedAmount: hundred, OverdraftLimit: zero})
		f.updateAccount(conflict, id, kaldenv1.Account_OPEN, new(int64(1)))
		f.postPrivileged(kaldenv1.Reason_INSUFFICIENT_FUNDS, newPosting(id, "bob", 2, "EUR"), false, "")
		f.commitTransfer(id, "bob", 1)

		f.postUpdate(committed, &kaldenv1.UpdateAccountRequest{Id: id, BlockedAmount: zero, OverdraftLimit: hundred})
		f.commitTransfer(id, "bob", 200)
	}
}

func TestAccountClosesOnlyWithoutABlockedAmount(t *testing.T) {
	f := newFixture(t)
	f.postUpdate(kaldenv1.Reason_ACCOUNT_NOT_EMPTY, &kaldenv1.UpdateAccountRequest{Id: "alice", BlockedAmount: new(int64(100)), Status: kaldenv1.Account_CLOSED})
	f.blockAmount("alice", 100)
	require.Contains(t, f.updateAccount(kaldenv1.Reason_ACCOUNT_NOT_EMPTY, "alice", kaldenv1.Account_CLOSED, nil).Message, "blocked amount")
	f.postUpdate(committed, &kaldenv1.UpdateAccountRequest{Id: "alice", BlockedAmount: new(int64(0)), Status: kaldenv1.Account_CLOSED})
}

// raceCalls pauses the gateway of first after delay, and meanwhile runs second through another gateway.
func (f *fixture) raceCalls(delay time.Duration, first, second ledger.Call[*kaldenv1.TransferResult]) (firstResult, secondResult *kaldenv1.TransferResult) {
	pending := testcluster.StartCall(f.Gateways[0], first)
	f.World.RunFor(delay)
	f.Gateways[0].Process.AddLoopTime(50 * time.Millisecond)
	secondResult, err := testcluster.RunCall(f.Gateways[1], second)
	require.NoError(f.t, err)
	firstResult, err = pending.WaitForResult()
	require.NoError(f.t, err)
	require.True(f.t, firstResult.IsFinal && secondResult.IsFinal, "first=%v second=%v", firstResult, secondResult)
	return firstResult, secondResult
}

func TestOneOfABlockAndAConflictingUpdateCommits(t *testing.T) {
	f := newFixture(t)
	for index := range 200 {
		id := fmt.Sprint("debtor-", index)
		f.openAccount(id, "EUR", false)
		other := &kaldenv1.UpdateAccountRequest{RequestKey: id + "-other", Id: id, OverdraftLimit: new(int64(100))}
		if index&1 != 0 {
			other.OverdraftLimit, other.Status = nil, kaldenv1.Account_CLOSED
		}
		calls := [2]ledger.Call[*kaldenv1.TransferResult]{
			ledger.NewUpdateAccountCall(caller, &kaldenv1.UpdateAccountRequest{RequestKey: id + "-block", Id: id, BlockedAmount: new(int64(100))}),
			ledger.NewUpdateAccountCall(caller, other),
		}
		first, second := f.raceCalls(time.Duration(index)*25*time.Microsecond, calls[index>>1&1], calls[1-index>>1&1])
		require.ElementsMatch(t, []kaldenv1.Outcome{kaldenv1.Outcome_COMMITTED, kaldenv1.Outcome_REFUSED}, []kaldenv1.Outcome{first.Outcome, second.Outcome})
	}
}

func TestHoldNeverCommitsAfterItsCreditAccountClosed(t *testing.T) {
	f := newFixture(t)
	for index := range 100 {
		merchantID := fmt.Sprint("merchant-", index)
		f.openAccount(merchantID, "EUR", false)
		hold, closing := f.raceCalls(time.Duration(index)*50*time.Microsecond, ledger.NewCreateHoldCall(caller, &kaldenv1.CreateHoldRequest{
			RequestKey: merchantID + "-hold", DebitAccountId: "bank", CreditAccountId: merchantID, Amount: 1, Currency: "EUR", TimeoutSeconds: 3600,
		}), ledger.NewUpdateAccountCall(caller, &kaldenv1.UpdateAccountRequest{RequestKey: merchantID + "-closing", Id: merchantID, Status: kaldenv1.Account_CLOSED}))
		require.Equal(t, kaldenv1.Outcome_COMMITTED, closing.Outcome)
		require.Less(t, hold.CommitTimestamp, closing.CommitTimestamp, "a hold has committed after the closing")
	}
}
