package ledger_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// committed is the expected reason of a call that commits.
const committed = kaldenv1.Reason_REASON_UNSPECIFIED

func (f *fixture) newRequestKey() string { return fmt.Sprintf("generated-%d", f.callCount) }

// requireReason runs call, and requires that a lookup repeats its final result.
func (f *fixture) requireReason(expected kaldenv1.Reason, call ledger.Call[*kaldenv1.TransferResult]) *kaldenv1.TransferResult {
	f.t.Helper()
	result := requireResponse(f, call)
	require.Equal(f.t, expected, result.Reason, "%v", result)
	require.True(f.t, result.IsFinal, "%v", result)
	requireEqualMessages(f.t, result, f.lookUpRequest(result.RequestKey))
	return result
}

func (f *fixture) createHold(expected kaldenv1.Reason, creditAccountID string, amount int64, timeoutSeconds uint32) *kaldenv1.TransferResult {
	f.t.Helper()
	return f.requireReason(expected, ledger.NewCreateHoldCall(caller, &kaldenv1.CreateHoldRequest{
		RequestKey: f.newRequestKey(), DebitAccountId: "alice", CreditAccountId: creditAccountID, Amount: amount, Currency: "EUR", TimeoutSeconds: timeoutSeconds, Reference: "fuel",
	}))
}

func (f *fixture) captureHold(expected kaldenv1.Reason, holdID uint64, amount *int64, isFinal *bool) *kaldenv1.TransferResult {
	f.t.Helper()
	return f.requireReason(expected, ledger.NewCaptureHoldCall(caller, &kaldenv1.CaptureHoldRequest{RequestKey: f.newRequestKey(), HoldId: holdID, Amount: amount, FinalCapture: isFinal}))
}

func (f *fixture) voidHold(expected kaldenv1.Reason, holdID uint64) {
	f.t.Helper()
	f.requireReason(expected, ledger.NewVoidHoldCall(caller, &kaldenv1.VoidHoldRequest{RequestKey: f.newRequestKey(), HoldId: holdID}))
}

func (f *fixture) updateAccount(expected kaldenv1.Reason, id string, status kaldenv1.Account_Status, limit *int64) *kaldenv1.TransferResult {
	f.t.Helper()
	return f.requireReason(expected, ledger.NewUpdateAccountCall(caller, &kaldenv1.UpdateAccountRequest{RequestKey: f.newRequestKey(), Id: id, Status: status, OverdraftLimit: limit}))
}

func (f *fixture) postPrivileged(expected kaldenv1.Reason, posting *kaldenv1.Posting, isForced bool, originalTime string) *kaldenv1.TransferResult {
	f.t.Helper()
	request := newTransfer(f.newRequestKey(), posting)
	request.Force, request.OriginalTime = isForced, originalTime
	return f.requireReason(expected, ledger.NewPrivilegedTransferCall(caller, request))
}

func (f *fixture) reverseTransfer(expected kaldenv1.Reason, transferID uint64, isForced bool) *kaldenv1.TransferResult {
	f.t.Helper()
	return f.requireReason(expected, ledger.NewReverseTransferCall(caller, &kaldenv1.ReverseTransferRequest{RequestKey: f.newRequestKey(), TransferId: transferID, Force: isForced}))
}

func (f *fixture) getAlice(timestamp uint64) *kaldenv1.Account {
	return requireResponse(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "alice", Timestamp: timestamp}))
}

func (f *fixture) requireFunds(timestamp uint64, balance, held, available int64) {
	f.t.Helper()
	account := f.getAlice(timestamp)
	require.Equal(f.t, []int64{balance, held, available}, []int64{account.Balance, account.Held, account.Available})
}

func (f *fixture) requireHold(holdID uint64, state kaldenv1.Hold_State, capturedAmount int64) {
	f.t.Helper()
	hold := requireResponse(f, ledger.NewGetHoldCall(&kaldenv1.GetHoldRequest{HoldId: holdID}))
	require.Equal(f.t, state, hold.State)
	require.Equal(f.t, capturedAmount, hold.CapturedAmount)
}

func (f *fixture) getTransfer(transferID uint64) *kaldenv1.Transfer {
	return requireResponse(f, ledger.NewGetTransferCall(&kaldenv1.GetTransferRequest{TransferId: transferID}))
}

func TestHoldIsCapturedInParts(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 100)
	hold := f.createHold(committed, "bob", 70, 3600)
	f.createHold(kaldenv1.Reason_INSUFFICIENT_FUNDS, "bob", 31, 3600)
	f.createHold(kaldenv1.Reason_ACCOUNT_NOT_FOUND, "nobody", 1, 3600)
	f.postPrivileged(kaldenv1.Reason_INSUFFICIENT_FUNDS, newPosting("alice", "bob", 31, "EUR"), false, "")

	first := f.captureHold(committed, hold.TransferId, new(int64(20)), new(false))
	f.requireHold(hold.TransferId, kaldenv1.Hold_PENDING, 20)
	f.captureHold(kaldenv1.Reason_INSUFFICIENT_FUNDS, hold.TransferId, new(int64(81)), nil)
	f.captureHold(committed, hold.TransferId, new(int64(10)), nil)
	f.requireHold(hold.TransferId, kaldenv1.Hold_CAPTURED, 30)
	f.captureHold(kaldenv1.Reason_HOLD_CAPTURED, hold.TransferId, nil, nil)
	f.voidHold(kaldenv1.Reason_HOLD_CAPTURED, hold.TransferId)
	f.voidHold(kaldenv1.Reason_HOLD_NOT_FOUND, first.TransferId)
	requireError(f, ledger.NewGetHoldCall(&kaldenv1.GetHoldRequest{HoldId: first.TransferId}), codes.NotFound, "hold_id=")

	f.requireFunds(hold.CommitTimestamp-1, 100, 0, 100)
	f.requireFunds(hold.CommitTimestamp, 100, 70, 30)
	f.requireFunds(first.CommitTimestamp, 80, 50, 30)
	f.requireFunds(0, 70, 0, 70)
	entries := f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice"}).Entries
	require.Len(t, entries, 3)
	require.Equal(t, []uint64{2, first.TransferId}, []uint64{entries[1].SequenceNumber, entries[1].TransferId})
	require.Equal(t, hold.TransferId, f.getTransfer(first.TransferId).HoldId)
	require.Equal(t, "fuel", f.getTransfer(first.TransferId).Reference)
}

func TestCaptureIsReplayedAfterTheHoldHasClosed(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 100)
	request := &kaldenv1.CaptureHoldRequest{RequestKey: "capture", HoldId: f.createHold(committed, "bob", 70, 3600).TransferId}
	original := f.requireReason(committed, ledger.NewCaptureHoldCall(caller, request))
	original.Replayed = true
	requireEqualMessages(t, original, requireResponse(f, ledger.NewCaptureHoldCall(caller, request)))
	request.Amount = new(int64(70))
	require.Equal(t, kaldenv1.Reason_REQUEST_KEY_REUSED, requireResponse(f, ledger.NewCaptureHoldCall(caller, request)).Reason)
	f.requireFunds(0, 30, 0, 30)
}

func TestHoldExpires(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 100)
	expiring, pending := f.createHold(committed, "bob", 70, 2).TransferId, f.createHold(committed, "bob", 5, 3600).TransferId
	f.captureHold(committed, expiring, new(int64(20)), new(false))
	f.World.RunFor(2 * time.Second)
	f.captureHold(kaldenv1.Reason_HOLD_EXPIRED, expiring, nil, nil)
	f.World.RunFor(2 * time.Second)
	f.requireHold(expiring, kaldenv1.Hold_EXPIRED, 20)
	f.voidHold(kaldenv1.Reason_HOLD_EXPIRED, expiring)
	f.requireFunds(0, 80, 5, 75)
	f.voidHold(committed, pending)
	f.captureHold(kaldenv1.Reason_HOLD_VOIDED, pending, nil, nil)
	f.requireFunds(0, 80, 0, 80)
}

func TestHoldsOfAnIdleLedgerExpireOnTime(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 100)
	// The scans have looked ahead before each hold is created. They do so again before the longer ones are due.
	for _, timeoutSeconds := range []uint32{1, 10, 45} {
		f.World.RunFor(4 * time.Second)
		holdID := f.createHold(committed, "bob", 70, timeoutSeconds).TransferId
		f.World.RunFor(time.Duration(timeoutSeconds)*time.Second - 300*time.Millisecond)
		f.requireHold(holdID, kaldenv1.Hold_PENDING, 0)
		f.World.RunFor(2500 * time.Millisecond)
		f.requireHold(holdID, kaldenv1.Hold_EXPIRED, 0)
	}
}

func TestEveryOperationHasEvidenceOnceItIsAcknowledged(t *testing.T) {
	f := newFixture(t)
	update, hold := f.updateAccount(committed, "alice", 0, new(int64(5))), f.createHold(committed, "bob", 5, 60)
	void := f.requireReason(committed, ledger.NewVoidHoldCall(caller, &kaldenv1.VoidHoldRequest{RequestKey: "void", HoldId: hold.TransferId}))
	for recordType, result := range map[evidence.RecordType]*kaldenv1.TransferResult{evidence.TypeAccountUpdate: update, evidence.TypeHold: hold, evidence.TypeVoid: void} {
		response := requireResponse(f, ledger.NewGetEvidenceCall(&kaldenv1.GetEvidenceRequest{TransferId: result.TransferId}))
		record, err := evidence.ParseRecord(response.Record)
		require.NoError(t, err)
		require.Equal(t, recordType, record.Type)
		require.Equal(t, result.CommitTimestamp, response.CommitTimestamp)
		require.Empty(t, response.Postings)
	}
}

func TestStatusDecidesWhatAnAccountAdmits(t *testing.T) {
	f := newFixture(t)
	f.commitTransfer("bank", "alice", 100)
	captured, voided := f.createHold(committed, "bob", 30, 3600).TransferId, f.createHold(committed, "bob", 5, 3600).TransferId
	debit, credit := newPosting("alice", "bob", 1, "EUR"), newPosting("bank", "alice", 1, "EUR")

	freeze := f.updateAccount(committed, "alice", kaldenv1.Account_DEBITS_FROZEN, nil)
	f.postPrivileged(kaldenv1.Reason_ACCOUNT_FROZEN, debit, false, "")
	f.createHold(kaldenv1.Reason_ACCOUNT_FROZEN, "bob", 1, 3600)
	f.captureHold(kaldenv1.Reason_ACCOUNT_FROZEN, captured, new(int64(31)), nil)
	f.captureHold(committed, captured, new(int64(10)), new(false))
	f.postPrivileged(committed, debit, true, "")
	f.postPrivileged(committed, credit, false, "")

	f.updateAccount(committed, "alice", kaldenv1.Account_FROZEN, nil)
	f.postPrivileged(kaldenv1.Reason_ACCOUNT_FROZEN, debit, true, "")
	f.postPrivileged(kaldenv1.Reason_ACCOUNT_FROZEN, credit, false, "")
	f.captureHold(kaldenv1.Reason_ACCOUNT_FROZEN, captured, nil, nil)
	f.voidHold(committed, voided)

	f.updateAccount(committed, "alice", kaldenv1.Account_OPEN, nil)
	f.postPrivileged(committed, newPosting("alice", "bank", 90, "EUR"), true, "")
	f.updateAccount(kaldenv1.Reason_ACCOUNT_NOT_EMPTY, "alice", kaldenv1.Account_CLOSED, nil)
	f.voidHold(committed, captured)
	f.updateAccount(committed, "alice", kaldenv1.Account_CLOSED, nil)
	f.postPrivileged(kaldenv1.Reason_ACCOUNT_CLOSED, credit, true, "")
	f.updateAccount(kaldenv1.Reason_ACCOUNT_CLOSED, "alice", kaldenv1.Account_OPEN, nil)
	f.updateAccount(kaldenv1.Reason_ACCOUNT_NOT_FOUND, "nobody", kaldenv1.Account_OPEN, nil)

	require.Equal(t, kaldenv1.Account_OPEN, f.getAlice(freeze.CommitTimestamp-1).Status)
	require.Equal(t, kaldenv1.Account_DEBITS_FROZEN, f.getAlice(freeze.CommitTimestamp).Status)
	require.Equal(t, kaldenv1.Account_CLOSED, f.getAlice(0).Status)
}

func TestLoweredLimitBlocksOnlyNewDebits(t *testing.T) {
	f := newFixture(t)
	raised := f.updateAccount(committed, "alice", 0, new(int64(100)))
	holdID := f.createHold(committed, "bob", 60, 3600).TransferId
	f.updateAccount(committed, "alice", 0, new(int64(10)))
	f.requireFunds(0, 0, 60, -50)
	f.postPrivileged(kaldenv1.Reason_INSUFFICIENT_FUNDS, newPosting("alice", "bob", 1, "EUR"), false, "")
	f.captureHold(committed, holdID, nil, nil)
	f.commitTransfer("bank", "alice", 5)
	f.postPrivileged(committed, newPosting("alice", "bob", 45, "EUR"), true, "")
	f.postPrivileged(kaldenv1.Reason_BALANCE_OVERFLOW, newPosting("alice", "bank", math.MaxInt64, "EUR"), true, "")
	f.requireFunds(0, -100, 0, -90)
	require.Equal(t, int64(100), f.getAlice(raised.CommitTimestamp).OverdraftLimit)
	require.Zero(t, f.getAlice(raised.CommitTimestamp-1).OverdraftLimit)
}

func TestTransferIsReversedOnce(t *testing.T) {
	f := newFixture(t)
	request := newTransfer("original", newPosting("bank", "alice", 100, "EUR"))
	request.ValueDate = "2027-01-31"
	originalID := f.postTransfer(request, kaldenv1.Outcome_COMMITTED).TransferId
	holdID := f.createHold(committed, "bob", 1, 3600).TransferId
	f.reverseTransfer(kaldenv1.Reason_INSUFFICIENT_FUNDS, originalID, false)
	require.Zero(t, f.getTransfer(originalID).ReversedBy)

	reversalID := f.reverseTransfer(committed, originalID, true).TransferId
	f.reverseTransfer(kaldenv1.Reason_ALREADY_REVERSED, originalID, true)
	f.reverseTransfer(kaldenv1.Reason_NOT_REVERSIBLE, reversalID, true)
	f.reverseTransfer(kaldenv1.Reason_NOT_REVERSIBLE, holdID, true)
	f.reverseTransfer(kaldenv1.Reason_TRANSFER_NOT_FOUND, math.MaxInt64, true)
	require.Equal(t, reversalID, f.getTransfer(originalID).ReversedBy)
	require.Equal(t, originalID, f.getTransfer(reversalID).Reverses)
	require.Equal(t, "2027-01-31", f.getTransfer(reversalID).ValueDate)
	f.requireFunds(0, 0, 1, -1)
}

func TestImportsAreInOrderAndPrecedeOtherTransfers(t *testing.T) {
	f := newFixture(t)
	posting := newPosting("bank", "alice", 1, "EUR")
	imported := f.postPrivileged(committed, posting, false, "1969-07-20T22:17:00+02:00")
	require.Equal(t, "1969-07-20T20:17:00.000000000Z", f.getTransfer(imported.TransferId).OriginalTime)
	f.postPrivileged(committed, posting, false, "1969-07-20T20:17:00Z")
	f.postPrivileged(kaldenv1.Reason_IMPORT_OUT_OF_ORDER, posting, false, "1969-07-20T20:16:59Z")
	f.updateAccount(committed, "alice", 0, new(int64(5)))
	f.postPrivileged(committed, posting, false, "2020-01-01T00:00:00Z")
	f.commitTransfer("alice", "bob", 1)
	f.postPrivileged(kaldenv1.Reason_IMPORT_OUT_OF_ORDER, posting, false, "2021-01-01T00:00:00Z")
}

func TestImportCallIsInOrderPerAccount(t *testing.T) {
	f := newFixture(t)
	f.openAccount("carol", "EUR", false)
	newImport := func(lastTime string) ledger.Call[*kaldenv1.ImportTransfersResponse] {
		return ledger.NewImportCall(caller, &kaldenv1.ImportTransfersRequest{ImportId: "history", Transfers: []*kaldenv1.ImportedTransfer{
			{Postings: []*kaldenv1.Posting{newPosting("bank", "alice", 1, "EUR")}, OriginalTime: "2021-01-01T00:00:00Z"},
			{Postings: []*kaldenv1.Posting{newPosting("bob", "carol", 1, "EUR")}, OriginalTime: "2019-01-01T00:00:00Z"},
			{Postings: []*kaldenv1.Posting{newPosting("carol", "alice", 1, "EUR")}, OriginalTime: lastTime},
		}})
	}
	requireError(f, newImport("2021-01-01T00:30:00+01:00"), codes.InvalidArgument,
		`transfers[2].original_time="2021-01-01T00:30:00+01:00" precedes that of transfers[0], which also has account "alice"`)
	f.requireFunds(0, 0, 0, 0)
	require.EqualValues(t, 3, requireResponse(f, newImport("2020-12-31T23:00:00-01:00")).CommittedCount)
}

func TestInvalidFieldsAreNamed(t *testing.T) {
	forced, badTime := newTransfer("k", newPosting("a", "b", 1, "EUR")), newTransfer("k", newPosting("a", "b", 1, "EUR"))
	forced.Force, badTime.OriginalTime = true, "2020-01-01"
	for message, call := range map[string]ledger.Call[*kaldenv1.TransferResult]{
		"force=true":                 ledger.NewTransferCall(caller, forced),
		`original_time="2020-01-01"`: ledger.NewPrivilegedTransferCall(caller, badTime),
		"timeout_seconds=0":          ledger.NewCreateHoldCall(caller, &kaldenv1.CreateHoldRequest{RequestKey: "k", DebitAccountId: "a", CreditAccountId: "b", Amount: 1, Currency: "EUR"}),
		"amount=0":                   ledger.NewCaptureHoldCall(caller, &kaldenv1.CaptureHoldRequest{RequestKey: "k", HoldId: 1, Amount: new(int64(0))}),
		"hold_id=0":                  ledger.NewVoidHoldCall(caller, &kaldenv1.VoidHoldRequest{RequestKey: "k"}),
		"transfer_id=0":              ledger.NewReverseTransferCall(caller, &kaldenv1.ReverseTransferRequest{RequestKey: "k"}),
		"overdraft_limit=-1":         ledger.NewUpdateAccountCall(caller, &kaldenv1.UpdateAccountRequest{RequestKey: "k", Id: "a", OverdraftLimit: new(int64(-1))}),
		"status=9":                   ledger.NewUpdateAccountCall(caller, &kaldenv1.UpdateAccountRequest{RequestKey: "k", Id: "a", Status: 9}),
		"both omitted":               ledger.NewUpdateAccountCall(caller, &kaldenv1.UpdateAccountRequest{RequestKey: "k", Id: "a"}),
	} {
		result, err := call.GetResult()
		require.NoError(t, err)
		require.Equal(t, kaldenv1.Reason_INVALID_FIELD, result.Reason)
		require.Contains(t, result.Message, message)
	}
}
