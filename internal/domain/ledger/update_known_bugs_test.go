//go:build knownbugs

package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/testing/knownbug"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func (f *fixture) postUpdate(request *kaldenv1.UpdateAccountRequest) (isCommitted bool) {
	request.RequestKey = f.newRequestKey()
	return requireResponse(f, ledger.NewUpdateAccountCall(caller, request)).Outcome == kaldenv1.Outcome_COMMITTED
}

func TestKnownBugOverdraftSpendsABlockedAmount(t *testing.T) {
	knownbug.ExpectFailure(t, "a blocked amount commits, but an overdraft limit or allow_negative lets the customer spend it", `has spent its blocked amount`, func(t *testing.T) {
		f := newFixture(t)
		f.openAccount("unlimited", "EUR", true)
		f.updateAccount(committed, "alice", kaldenv1.Account_OPEN, new(int64(100)))
		var spentIDs []string
		for _, id := range []string{"alice", "unlimited"} {
			f.commitTransfer("bank", id, 100)
			isBlocked := f.postUpdate(&kaldenv1.UpdateAccountRequest{Id: id, BlockedAmount: new(int64(100))})
			debit := requireResponse(f, ledger.NewTransferCall(caller, newTransfer(f.newRequestKey(), newPosting(id, "bob", 100, "EUR"))))
			if isBlocked && debit.Outcome == kaldenv1.Outcome_COMMITTED {
				spentIDs = append(spentIDs, id)
			}
		}
		require.Empty(t, spentIDs, "an account has spent its blocked amount")
	})
}

func TestKnownBugAccountWithABlockedAmountCloses(t *testing.T) {
	knownbug.ExpectFailure(t, "an empty account closes while a blocked amount waits for its credits", `closed with a blocked amount`, func(t *testing.T) {
		f := newFixture(t)
		f.blockAmount("alice", 100)
		require.False(t, f.postUpdate(&kaldenv1.UpdateAccountRequest{Id: "alice", Status: kaldenv1.Account_CLOSED}), "the account has closed with a blocked amount")
	})
}

func TestKnownBugHoldCommitsAfterItsCreditAccountClosed(t *testing.T) {
	knownbug.ExpectFailure(t, "a hold commits after the closing of its credit account", `has committed after the closing`, func(t *testing.T) {
		f := newFixture(t)
		for index := range 100 {
			merchantID := fmt.Sprint("merchant-", index)
			f.openAccount(merchantID, "EUR", false)
			pendingHold := testcluster.StartCall(f.Gateways[0], ledger.NewCreateHoldCall(caller, &kaldenv1.CreateHoldRequest{
				RequestKey: merchantID + "-hold", DebitAccountId: "bank", CreditAccountId: merchantID, Amount: 1, Currency: "EUR", TimeoutSeconds: 3600,
			}))
			f.World.RunFor(time.Duration(index) * 50 * time.Microsecond)
			f.Gateways[0].Process.AddLoopTime(50 * time.Millisecond)
			closing, err := testcluster.RunCall(f.Gateways[1], ledger.NewUpdateAccountCall(caller, &kaldenv1.UpdateAccountRequest{
				RequestKey: merchantID + "-closing", Id: merchantID, Status: kaldenv1.Account_CLOSED,
			}))
			require.NoError(t, err)
			require.Equal(t, kaldenv1.Outcome_COMMITTED, closing.Outcome)
			hold, err := pendingHold.WaitForResult()
			require.NoError(t, err)
			require.False(t, hold.Outcome == kaldenv1.Outcome_COMMITTED && hold.CommitTimestamp > closing.CommitTimestamp, "a hold has committed after the closing")
		}
	})
}
