//go:build cluster

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

func formatHold(prefix, key string, amount, timeoutSeconds any) string {
	return fmt.Sprintf(`{"request_key": "%[1]s-%[2]s", "debit_account_id": "%[1]s-alice", "credit_account_id": "%[1]s-bank", "amount": %[3]v,
		"currency": "EUR", "timeout_seconds": %[4]v, "reference": "order 17"}`, prefix, key, amount, timeoutSeconds)
}

// formatWithdrawal returns a transfer from PREFIX-alice to PREFIX-bank. extraFields starts with a comma or is empty.
func formatWithdrawal(prefix, key string, amount int, extraFields string) string {
	return fmt.Sprintf(`{"request_key": "%[1]s-%[2]s", "postings": [{"debit_account_id": "%[1]s-alice", "credit_account_id": "%[1]s-bank", "amount": %[3]d,
		"currency": "EUR"}]%[4]s}`, prefix, key, amount, extraFields)
}

// requireCommit returns the transfer_id.
func (h *httpClient) requireCommit(path, body string) string {
	h.t.Helper()
	return h.requireResponse(path, body, http.StatusOK, object{"outcome": "COMMITTED", "is_final": true, "identity": "admin"})["transfer_id"].(string)
}

// requireRefusal also requires the refusal to be remembered.
func (h *httpClient) requireRefusal(path, body, reason string) {
	h.t.Helper()
	first := h.requireResponse(path, body, http.StatusPaymentRequired, object{"outcome": "REFUSED", "reason": reason, "is_final": true, "replayed": false})
	h.requireResponse(path, body, http.StatusPaymentRequired, object{"reason": reason, "message": first["message"], "replayed": true})
}

func (f *fixture) testHTTPHolds(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	h.openAccounts("holds")
	depositID := h.requireCommit("/v1/transfers", formatDeposit("holds", "deposit", 1000))
	expiringPath := "/v1/holds/" + h.requireCommit("/v1/holds", formatHold("holds", "expiring", 100, 1))
	holdID := h.requireCommit("/v1/holds", formatHold("holds", "1", 600, 3600))
	path := "/v1/holds/" + holdID
	h.requireResponse("/v1/holds", formatHold("holds", "1", 600, 3600), http.StatusOK, object{"transfer_id": holdID, "replayed": true})
	h.requireResponse("/v1/holds", formatHold("holds", "1", 601, 3600), http.StatusUnprocessableEntity, object{"original_transfer_id": holdID})
	h.requireRefusal("/v1/holds", formatHold("holds", "2", 401, 3600), "INSUFFICIENT_FUNDS")

	captureID := h.requireCommit(path+":capture", `{"request_key": "holds-3", "amount": 250, "final_capture": false}`)
	h.requireResponse("/v1/transfers/"+captureID, "", http.StatusOK, object{"hold_id": holdID, "reference": "order 17"})
	hold := h.requireResponse(path, "", http.StatusOK, object{
		"hold_id": holdID, "state": "PENDING", "amount": "600", "captured_amount": "250", "debit_account_id": "holds-alice",
		"credit_account_id": "holds-bank", "currency": "EUR", "timeout_seconds": 3600.0, "reference": "order 17",
	})
	expireTime, err := time.Parse(time.RFC3339, hold["expire_time"].(string))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(time.Hour), expireTime, 2*testTimeout)
	h.requireCommit(path+":capture", `{"request_key": "holds-4"}`)
	h.requireResponse(path+":capture", `{"request_key": "holds-4"}`, http.StatusOK, object{"replayed": true})
	h.requireResponse(path, "", http.StatusOK, object{"state": "CAPTURED", "captured_amount": "600"})
	h.requireRefusal(path+":void", `{"request_key": "holds-5"}`, "HOLD_CAPTURED")

	voidedPath := "/v1/holds/" + h.requireCommit("/v1/holds", formatHold("holds", "6", 50, 3600))
	h.requireCommit(voidedPath+":void", `{"request_key": "holds-7"}`)
	h.requireRefusal(voidedPath+":capture", `{"request_key": "holds-8"}`, "HOLD_VOIDED")
	h.requireRefusal("/v1/holds/"+depositID+":capture", `{"request_key": "holds-9"}`, "HOLD_NOT_FOUND")
	h.requireResponse("/v1/holds/"+depositID, "", http.StatusNotFound, nil)

	waitUntil(t, func() bool {
		return h.requireResponse("/v1/accounts/holds-alice", "", http.StatusOK, nil)["held"] == "0"
	})
	h.requireResponse(expiringPath, "", http.StatusOK, object{"state": "EXPIRED"})
	h.requireRefusal(expiringPath+":capture", `{"request_key": "holds-10"}`, "HOLD_EXPIRED")
	h.requireResponse("/v1/accounts/holds-alice", "", http.StatusOK, object{"balance": "400", "available": "400"})
	require.Len(t, h.requireResponse("/v1/accounts/holds-alice/entries", "", http.StatusOK, nil)["entries"], 3, "only records that move money are entries")
}

func (f *fixture) testHTTPAccountUpdates(t *testing.T) {
	const path = "/v1/accounts/updates-alice"
	h := newHTTPClient(t, f.admin)
	h.openAccounts("updates")
	before := h.requireResponse(path, "", http.StatusOK, object{"status": "OPEN", "overdraft_limit": "0", "held": "0", "available": "0"})
	h.requireCommit(path+":update", `{"request_key": "updates-1", "overdraft_limit": 500}`)
	h.requireCommit("/v1/transfers", formatWithdrawal("updates", "2", 500, ""))
	h.requireRefusal("/v1/transfers", formatWithdrawal("updates", "3", 1, ""), "INSUFFICIENT_FUNDS")
	h.requireCommit(path+":update", `{"request_key": "updates-4", "status": "DEBITS_FROZEN"}`)
	forcedID := h.requireCommit("/v1/transfers", formatWithdrawal("updates", "5", 20, `, "force": true`))
	h.requireResponse("/v1/transfers/"+forcedID, "", http.StatusOK, object{"force": true})
	h.requireResponse(path, "", http.StatusOK, object{"status": "DEBITS_FROZEN", "overdraft_limit": "500", "balance": "-520", "available": "-20"})
	h.requireResponse(fmt.Sprint(path, "?timestamp=", before["timestamp"]), "", http.StatusOK, before)
	h.requireRefusal(path+":update", `{"request_key": "updates-6", "status": "CLOSED"}`, "ACCOUNT_NOT_EMPTY")
	h.requireCommit("/v1/transfers", formatDeposit("updates", "7", 520))
	h.requireRefusal("/v1/transfers", formatWithdrawal("updates", "8", 1, ""), "ACCOUNT_FROZEN")
	h.requireCommit(path+":update", `{"request_key": "updates-9", "status": "FROZEN", "overdraft_limit": 0}`)
	h.requireRefusal("/v1/transfers", formatDeposit("updates", "10", 1), "ACCOUNT_FROZEN")
	h.requireCommit(path+":update", `{"request_key": "updates-11", "status": "CLOSED"}`)
	h.requireResponse(path, "", http.StatusOK, object{"status": "CLOSED", "overdraft_limit": "0"})
	h.requireRefusal("/v1/transfers", formatWithdrawal("updates", "12", 1, `, "force": true`), "ACCOUNT_CLOSED")
	h.requireRefusal(path+":update", `{"request_key": "updates-13", "status": "OPEN"}`, "ACCOUNT_CLOSED")
	h.requireRefusal("/v1/accounts/updates-nobody:update", `{"request_key": "updates-14", "status": "OPEN"}`, "ACCOUNT_NOT_FOUND")

	// An account ID may contain the separator of the verb.
	h.requireResponse("/v1/accounts", `{"id": "updates:a:update", "currency": "EUR", "overdraft_limit": 7}`, http.StatusOK, object{"available": "7", "status": "OPEN"})
	h.requireCommit("/v1/accounts/updates:a:update:update", `{"request_key": "updates-15", "status": "FROZEN"}`)
	h.requireResponse("/v1/accounts/updates:a:update", "", http.StatusOK, object{"status": "FROZEN", "overdraft_limit": "7"})
}

func (f *fixture) testHTTPReversals(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	h.openAccounts("reversals")
	importedID := h.requireCommit("/v1/transfers", formatWithdrawal("reversals", "2", 30, `, "force": true, "original_time": "2019-03-01T10:00:00+01:00"`))
	depositID := h.requireCommit("/v1/transfers", formatDeposit("reversals", "1", 100))
	path := "/v1/transfers/" + depositID
	h.requireRefusal("/v1/transfers", formatWithdrawal("reversals", "8", 1, `, "original_time": "2019-03-02T10:00:00Z"`), "IMPORT_OUT_OF_ORDER")
	h.requireResponse("/v1/transfers/"+importedID, "", http.StatusOK, object{"original_time": "2019-03-01T09:00:00.000000000Z", "reversed_by": "0"})
	h.requireRefusal(path+":reverse", `{"request_key": "reversals-3"}`, "INSUFFICIENT_FUNDS")
	reversalID := h.requireCommit(path+":reverse", `{"request_key": "reversals-4", "force": true, "reference": "chargeback"}`)
	h.requireResponse(path, "", http.StatusOK, object{"reverses": "0", "reversed_by": reversalID})
	h.requireResponse("/v1/transfers/"+reversalID, "", http.StatusOK, object{"reverses": depositID, "reference": "chargeback", "postings": []any{
		object{"debit_account_id": "reversals-alice", "credit_account_id": "reversals-bank", "amount": "100", "currency": "EUR"},
	}})
	h.requireRefusal(path+":reverse", `{"request_key": "reversals-5", "force": true}`, "ALREADY_REVERSED")
	h.requireRefusal("/v1/transfers/"+reversalID+":reverse", `{"request_key": "reversals-6"}`, "NOT_REVERSIBLE")
	h.requireRefusal("/v1/transfers/1000000000000000001:reverse", `{"request_key": "reversals-7"}`, "TRANSFER_NOT_FOUND")
	h.requireBalance("reversals-alice", -30)
	h.requireResponse("/v1/transfers/"+reversalID+"/receipt", "", http.StatusOK, nil)
}

func (f *fixture) testHTTPInvalidOperations(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	for _, call := range []struct{ path, body, expectedText string }{
		{"/v1/holds", formatHold("invalid", "1", "25.00", 60), "amount"},
		{"/v1/holds", formatHold("invalid", "1", 0, 60), "amount=0"},
		{"/v1/holds", formatHold("invalid", "1", 1, 0), "timeout_seconds=0"},
		{"/v1/holds/1000000000000000001:capture", `{"request_key": "invalid-1", "amount": 0}`, "amount=0"},
		{"/v1/holds/1000000000000000001:capture", `{"request_key": "invalid-1", "final": false}`, `"final"`},
		{"/v1/holds/1000000000000000001:void", `{}`, "request_key"},
		{"/v1/accounts/x%2F..%2Fa:update", `{"request_key": "invalid-1", "status": "FROZEN"}`, "escaped slash"},
		{"/v1/holds/abc:void", `{"request_key": "invalid-1"}`, "hold_id"},
		{"/v1/holds/010:void", `{"request_key": "invalid-1"}`, "hold_id"},
		{"/v1/holds/1000000000000000001:void", `{"request_key": "invalid-1", "hold_id": "1000000000000000002"}`, "in the body differs"},
		{"/v1/holds/1000000000000000001:capture", `{"request_key": "invalid-1", "holdId": 1000000000000000002}`, "in the body differs"},
		{"/v1/transfers/1000000000000000001:reverse", `{"request_key": "invalid-1", "transfer_id": "2"}`, "in the body differs"},
		{"/v1/accounts/a:update", `{"request_key": "invalid-1", "id": "0", "overdraft_limit": 1}`, "in the body differs"},
		{"/v1/holds/1000000000000000001:capture", `{"request_key": "invalid-1", "hold_id": 1000000000000000001, "amount": 0}`, "amount=0"},
		{"/v1/holds/1000000000000000001:capture", `{"request_key": "invalid-1", "hold_id": "0", "amount": 0}`, "amount=0"},
		{"/v1/accounts/a:update", `{"request_key": "invalid-1"}`, "overdraft_limit"},
		{"/v1/accounts/a:update", `{"request_key": "invalid-1", "overdraft_limit": -1}`, "overdraft_limit=-1"},
		{"/v1/accounts/a:update", `{"request_key": "invalid-1", "status": "frozen"}`, "frozen"},
		{"/v1/accounts/a:update", `{"request_key": "invalid-1", "status": 9}`, "status=9"},
		{"/v1/transfers", formatWithdrawal("invalid", "1", 1, `, "original_time": "2019-03-01"`), "original_time"},
		{"/v1/transfers", formatWithdrawal("invalid", "1", 1, `, "original_time": "2919-03-01T00:00:00Z"`), "is in the future"},
	} {
		result := h.requireResponse(call.path, call.body, http.StatusBadRequest, object{"outcome": "INVALID", "reason": "INVALID_FIELD", "is_final": false})
		require.Contains(t, result["message"], call.expectedText)
	}
	failure := h.requireResponse("/v1/accounts", `{"id": "invalid-a", "currency": "EUR", "original_time": "2919-03-01T00:00:00Z"}`, http.StatusBadRequest, nil)
	require.Contains(t, failure["message"], "is in the future")
	h.requireResponse("/v1/requests/invalid-1", "", http.StatusOK, object{"outcome": "NOT_FOUND"})
}

// testOperationCalls sends each operation once through ledger.
func testOperationCalls(ctx context.Context, t *testing.T, prefix string, ledger kaldenv1.LedgerClient) {
	alice, bank := prefix+"-payer", prefix+"-payee"
	for _, id := range []string{alice, bank} {
		_, err := ledger.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR"})
		require.NoError(t, err)
	}
	requireCommit := func(result *kaldenv1.TransferResult, err error) uint64 {
		t.Helper()
		require.NoError(t, err)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, "%v", result)
		return result.TransferId
	}
	requireCommit(ledger.UpdateAccount(ctx, &kaldenv1.UpdateAccountRequest{RequestKey: prefix + "-limit", Id: alice, OverdraftLimit: new(int64(100))}))
	holdID := requireCommit(ledger.CreateHold(ctx, &kaldenv1.CreateHoldRequest{
		RequestKey: prefix + "-hold", DebitAccountId: alice, CreditAccountId: bank, Amount: 80, Currency: "EUR", TimeoutSeconds: 3600,
	}))
	captureID := requireCommit(ledger.CaptureHold(ctx, &kaldenv1.CaptureHoldRequest{RequestKey: prefix + "-capture", HoldId: holdID, Amount: new(int64(30)), FinalCapture: new(false)}))
	account, err := ledger.GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: alice})
	require.NoError(t, err)
	require.Equal(t, []int64{-30, 50, 20}, []int64{account.Balance, account.Held, account.Available})
	requireCommit(ledger.VoidHold(ctx, &kaldenv1.VoidHoldRequest{RequestKey: prefix + "-void", HoldId: holdID}))
	reversalID := requireCommit(ledger.ReverseTransfer(ctx, &kaldenv1.ReverseTransferRequest{RequestKey: prefix + "-reversal", TransferId: captureID, AllRemaining: true}))
	hold, err := ledger.GetHold(ctx, &kaldenv1.GetHoldRequest{HoldId: holdID})
	require.NoError(t, err)
	require.Equal(t, []any{kaldenv1.Hold_VOIDED, int64(30)}, []any{hold.State, hold.CapturedAmount})
	capture, err := ledger.GetTransfer(ctx, &kaldenv1.GetTransferRequest{TransferId: captureID})
	require.NoError(t, err)
	require.Equal(t, []uint64{holdID, reversalID}, []uint64{capture.HoldId, capture.ReversedBy})
	_, err = ledger.GetHold(ctx, &kaldenv1.GetHoldRequest{HoldId: captureID})
	requireCode(t, codes.NotFound, err)
}

// testContentRoles requires each privileged field to be denied to the role post alone, on every path, without consuming its request key.
func (f *fixture) testContentRoles(t *testing.T) {
	admin := newHTTPClient(t, f.admin)
	admin.openAccounts("privileged")
	options := f.createCredential(t, "unprivileged", "admin", config.RolePost, false)
	waitUntilAccepted(t, options)
	h := newHTTPClient(t, options)
	forced, imported := formatWithdrawal("privileged", "1", 1, `, "force": true`), formatWithdrawal("privileged", "1", 1, `, "original_time": "2019-03-01T10:00:00Z"`)
	const negativeOpening, overdraftOpening = `{"id": "privileged-bob", "currency": "EUR", "allow_negative": true}`, `{"id": "privileged-bob", "currency": "EUR", "overdraft_limit": 1}`
	const opening = `{"id": "privileged-bob", "currency": "EUR", "original_time": "2019-03-01T10:00:00Z"}`
	for _, call := range []struct {
		path, body string
		role       config.Role
	}{
		{"/v1/transfers", forced, config.RoleForce},
		{"/v1/transfers:batch", `{"transfers": [` + formatDeposit("privileged", "2", 1) + `,` + forced + `]}`, config.RoleForce},
		{"/v1/transfers/1000000000000000001:reverse", `{"request_key": "privileged-1", "force": true}`, config.RoleForce},
		{"/v1/transfers", imported, config.RoleImport},
		{"/v1/accounts", opening, config.RoleImport},
		{"/v1/accounts:batch", `{"accounts": [` + opening + `]}`, config.RoleImport},
		{"/v1/accounts", negativeOpening, config.RoleManage},
		{"/v1/accounts", overdraftOpening, config.RoleManage},
		{"/v1/accounts:batch", `{"accounts": [{"id": "privileged-bob", "currency": "EUR"}, ` + overdraftOpening + `]}`, config.RoleManage},
		{"/v1/accounts/privileged-alice:update", `{"request_key": "privileged-1", "status": "FROZEN"}`, config.RoleManage},
	} {
		require.Contains(t, h.requireResponse(call.path, call.body, http.StatusForbidden, nil)["message"], fmt.Sprintf("needs the role %q", call.role))
	}
	transfer := buildDeposit("privileged", "1", 1)
	transfer.Force = true
	_, err := f.dialGRPC(t, options).PostTransfer(attachToken(t.Context(), options), transfer)
	requireCode(t, codes.PermissionDenied, err)
	streamClient := openClient(t, options)
	for _, operation := range []kaldenv1.Operation{transfer, &kaldenv1.UpdateAccountRequest{RequestKey: "privileged-1", Id: "privileged-alice", Status: kaldenv1.Account_FROZEN}} {
		result := streamClient.PostOperation(t.Context(), operation)
		require.Equal(t, []any{kaldenv1.Outcome_INVALID, kaldenv1.Reason_PERMISSION_DENIED}, []any{result.Outcome, result.Reason})
	}
	admin.requireCommit("/v1/transfers", forced)
	admin.requireBalance("privileged-alice", -1)
}
