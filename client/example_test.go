package client_test

import (
	"context"
	"fmt"
	"log"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func Example() {
	cluster, err := client.Open("cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
	ctx := context.Background()

	// The request key comes from the business event, so a retry after a crash uses the same one.
	transfer := &kaldenv1.TransferRequest{
		RequestKey: "invoice-2027-0042",
		Postings:   []*kaldenv1.Posting{{DebitAccountId: "alice", CreditAccountId: "bob", Amount: 1250, Currency: "EUR"}},
	}
	result := cluster.PostTransfer(ctx, transfer)
	if result.Outcome == kaldenv1.Outcome_INVALID {
		// With OriginalOutcome COMMITTED, the key has been paid with another body.
		fmt.Println("correct the transfer, and keep its key:", result.Message, result.OriginalOutcome, result.OriginalTransferId)
		return
	}
	if !result.IsFinal {
		// Cancelling settles the key: it returns COMMITTED if the transfer did commit.
		result, err = cluster.Ledger.CancelRequest(ctx, &kaldenv1.CancelRequestRequest{RequestKey: transfer.RequestKey})
		if err != nil {
			fmt.Println("the outcome is still unknown; keep the key and try again later:", err)
			return
		}
	}
	fmt.Println(result.Outcome, result.TransferId, result.Message)
}
