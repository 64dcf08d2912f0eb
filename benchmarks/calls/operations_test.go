package calls

import (
	"crypto/rand"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func newHold(customerIndex int, timeoutSeconds uint32) *kaldenv1.CreateHoldRequest {
	return &kaldenv1.CreateHoldRequest{
		RequestKey: rand.Text(), DebitAccountId: getCustomerID(customerIndex), CreditAccountId: "shop", Amount: 1, Currency: "EUR", TimeoutSeconds: timeoutSeconds,
	}
}

// listOperationCalls returns the calls on holds, reversals and account updates. Each commits what it refers to before it is timed.
func listOperationCalls(b *testing.B, goClient *client.Client, sealed *kaldenv1.TransferResult) []namedCall {
	commitOperation := func(operation kaldenv1.Operation) uint64 {
		result := goClient.PostOperation(b.Context(), operation)
		require.False(b, isUncommitted(result), "%v", result)
		return result.TransferId
	}
	newCall := func(method string, request kaldenv1.Operation, path string, arguments ...string) apiCall {
		return apiCall{method, request, &kaldenv1.TransferResult{}, "POST /v1/" + path, arguments}
	}
	newReversal := func(transferID uint64) *kaldenv1.ReverseTransferRequest {
		return &kaldenv1.ReverseTransferRequest{RequestKey: rand.Text(), TransferId: transferID, Amounts: []int64{1}}
	}
	newReversalCall := func(transferID uint64) apiCall {
		return newCall(kaldenv1.Ledger_ReverseTransfer_FullMethodName, newReversal(transferID), fmt.Sprintf("transfers/%d:reverse", transferID),
			"transfer", "reverse", fmt.Sprint(transferID), "--amounts", "1")
	}
	commitPayment := func(amount int64, reversalCount int) uint64 {
		payment := newTransfers(1, "shop")[0]
		payment.Postings[0].Amount = amount
		transferID := commitOperation(payment)
		for range reversalCount {
			commitOperation(newReversal(transferID))
		}
		return transferID
	}
	getRefundedPayment := sync.OnceValue(func() uint64 { return commitPayment(100_000, 1000) })
	return []namedCall{
		{"hold", func() apiCall {
			return newCall(kaldenv1.Ledger_CreateHold_FullMethodName, newHold(0, 3600), "holds", "hold", "create", getCustomerID(0), "shop", "1", "EUR", "--expires-in", "1h")
		}},
		{"capture", func() apiCall {
			request := &kaldenv1.CaptureHoldRequest{RequestKey: rand.Text(), HoldId: commitOperation(newHold(0, 3600))}
			return newCall(kaldenv1.Ledger_CaptureHold_FullMethodName, request, fmt.Sprintf("holds/%d:capture", request.HoldId), "hold", "capture", fmt.Sprint(request.HoldId))
		}},
		{"void", func() apiCall {
			request := &kaldenv1.VoidHoldRequest{RequestKey: rand.Text(), HoldId: commitOperation(newHold(0, 3600))}
			return newCall(kaldenv1.Ledger_VoidHold_FullMethodName, request, fmt.Sprintf("holds/%d:void", request.HoldId), "hold", "void", fmt.Sprint(request.HoldId))
		}},
		{"reversal", func() apiCall {
			request := &kaldenv1.ReverseTransferRequest{RequestKey: rand.Text(), TransferId: commitOperation(newTransfers(1, "shop")[0]), AllRemaining: true}
			return newCall(kaldenv1.Ledger_ReverseTransfer_FullMethodName, request, fmt.Sprintf("transfers/%d:reverse", request.TransferId),
				"transfer", "reverse", fmt.Sprint(request.TransferId))
		}},
		{"hold_update", func() apiCall {
			request := &kaldenv1.UpdateHoldRequest{RequestKey: rand.Text(), HoldId: commitOperation(newHold(0, 3600)), Amount: 2}
			return newCall(kaldenv1.Ledger_UpdateHold_FullMethodName, request, fmt.Sprintf("holds/%d:update", request.HoldId),
				"hold", "update", fmt.Sprint(request.HoldId), "--amount", "2")
		}},
		{"partial_reversal", func() apiCall { return newReversalCall(commitPayment(2, 0)) }},
		{"partial_reversal_after_1000", func() apiCall { return newReversalCall(getRefundedPayment()) }},
		{"blocked_amount", func() apiCall {
			request := &kaldenv1.UpdateAccountRequest{RequestKey: rand.Text(), Id: "shop", BlockedAmount: new(int64(1))}
			return newCall(kaldenv1.Ledger_UpdateAccount_FullMethodName, request, "accounts/shop:update", "account", "update", "shop", "--blocked-amount", "1")
		}},
		{"update", func() apiCall {
			request := &kaldenv1.UpdateAccountRequest{RequestKey: rand.Text(), Id: "shop", OverdraftLimit: new(int64(100))}
			return newCall(kaldenv1.Ledger_UpdateAccount_FullMethodName, request, "accounts/shop:update", "account", "update", "shop", "--overdraft-limit", "100")
		}},
		{"read_hold", func() apiCall {
			holdID := commitOperation(newHold(0, 3600))
			return apiCall{
				kaldenv1.Ledger_GetHold_FullMethodName, &kaldenv1.GetHoldRequest{HoldId: holdID}, &kaldenv1.Hold{},
				fmt.Sprint("GET /v1/holds/", holdID), []string{"hold", "show", fmt.Sprint(holdID)},
			}
		}},
		{"read_transfer", func() apiCall {
			return apiCall{
				kaldenv1.Ledger_GetTransfer_FullMethodName, &kaldenv1.GetTransferRequest{TransferId: sealed.TransferId}, &kaldenv1.Transfer{},
				fmt.Sprint("GET /v1/transfers/", sealed.TransferId), []string{"transfer", "show", fmt.Sprint(sealed.TransferId)},
			}
		}},
	}
}
