// This program posts one transfer, at most once however often it runs.
//
//	KALDEN_CLUSTER=cluster.json go run ./examples/go invoice-42 alice bob 1250 EUR
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func main() {
	if len(os.Args) != 6 {
		exitUnsettled("expected the arguments REQUEST_KEY DEBIT_ACCOUNT CREDIT_ACCOUNT AMOUNT CURRENCY")
	}
	amount, err := strconv.ParseInt(os.Args[4], 10, 64)
	if err != nil {
		exitUnsettled("amount:", err)
	}
	cluster, err := client.Open(os.Getenv("KALDEN_CLUSTER"))
	if err != nil {
		exitUnsettled(err)
	}

	// The request key names the business event, so a rerun after a crash uses the same key.
	// PostTransfer itself retries with it on the other gateways, for up to 5 s.
	result := cluster.PostTransfer(context.Background(), &kaldenv1.TransferRequest{
		RequestKey: os.Args[1],
		Postings:   []*kaldenv1.Posting{{DebitAccountId: os.Args[2], CreditAccountId: os.Args[3], Amount: amount, Currency: os.Args[5]}},
	})
	switch {
	case result.Outcome == kaldenv1.Outcome_COMMITTED:
		fmt.Println("committed as transfer", result.TransferId)
	case result.IsFinal, result.OriginalOutcome == kaldenv1.Outcome_REFUSED:
		// Only here is it known that the key has moved no money, and never will.
		fmt.Println("not posted:", result.Outcome, result.Reason, result.Message)
		os.Exit(1)
	case result.OriginalOutcome == kaldenv1.Outcome_COMMITTED:
		fmt.Println("already paid, with other details, as transfer", result.OriginalTransferId)
		os.Exit(3)
	default:
		exitUnsettled(result.Outcome, result.Message)
	}
}

// exitUnsettled ends a run without a final outcome. This or an earlier run may have moved the money,
// so do not report a failure, or choose a new key.
func exitUnsettled(cause ...any) {
	fmt.Print("not settled; run again with the same request key: ", fmt.Sprintln(cause...))
	os.Exit(2)
}
