package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func init() {
	rootCommand.AddCommand(newTransferCommand(),
		newGroupCommand("request", "Look up or cancel a transfer by its request key", newRequestShowCommand(), newRequestCancelCommand()))
}

// parsePosting reads the fields DEBIT, CREDIT, AMOUNT and CURRENCY.
func parsePosting(fields []string) (*kaldenv1.Posting, error) {
	if len(fields) != 4 {
		return nil, fmt.Errorf("posting %q must have four fields: debit account, credit account, amount and currency", fields)
	}
	amount, err := strconv.ParseInt(fields[2], 10, 64)
	if err != nil {
		return nil, fmt.Errorf("amount=%q must be a 64-bit whole number of minor units, such as 1250 for 12.50", fields[2])
	}
	return &kaldenv1.Posting{DebitAccountId: fields[0], CreditAccountId: fields[1], Amount: amount, Currency: fields[3]}, nil
}

func newTransferCommand() *cobra.Command {
	request := &kaldenv1.TransferRequest{}
	command := newClientCommand(&cobra.Command{
		Use:   "transfer [DEBIT_ACCOUNT CREDIT_ACCOUNT AMOUNT CURRENCY]",
		Short: "Post a transfer; fails unless it commits",
		Example: `  kalden transfer alice bob 1250 EUR --request-key invoice-17
  kalden transfer --posting alice,bob,1200,EUR --posting alice,fees,50,EUR`,
	}, func(command *cobra.Command, args []string, cluster *client.Client) error {
		if len(args) > 0 || len(request.Postings) == 0 {
			posting, err := parsePosting(args)
			if err != nil {
				return err
			}
			request.Postings = append([]*kaldenv1.Posting{posting}, request.Postings...)
		}
		if !command.Flags().Changed("request-key") {
			request.RequestKey = rand.Text()
		}
		result := cluster.PostTransfer(command.Context(), request)
		return errors.Join(printTransferResult(command, result), checkCommitted(result))
	})
	flags := command.Flags()
	flags.Func("posting", "a further posting as `DEBIT,CREDIT,AMOUNT,CURRENCY` (repeatable)", func(value string) error {
		posting, err := parsePosting(strings.Split(value, ","))
		request.Postings = append(request.Postings, posting)
		return err
	})
	flags.StringVar(&request.RequestKey, "request-key", "", "idempotency key; repeating a command with the same one moves money once (default: random)")
	flags.StringVar(&request.ValueDate, "value-date", "", "value date as YYYY-MM-DD")
	flags.StringVar(&request.Reference, "reference", "", "up to 140 characters; permanent, so not for personal data")
	return command
}

// checkCommitted says that no money moved only if the request key has a final outcome.
func checkCommitted(result *kaldenv1.TransferResult) error {
	cause := fmt.Sprintf("outcome=%s reason=%s: %s", result.Outcome, result.Reason, result.Message)
	switch {
	case result.Outcome == kaldenv1.Outcome_COMMITTED:
		return nil
	case result.IsFinal:
		return fmt.Errorf("the transfer did not commit: %s", cause)
	case result.Reason == kaldenv1.Reason_REQUEST_KEY_REUSED:
		return fmt.Errorf("the request key belongs to another transfer, with original_outcome=%s: %s", result.OriginalOutcome, cause)
	case result.Outcome == kaldenv1.Outcome_INVALID:
		return fmt.Errorf("correct the transfer, and keep its request key: %s", cause)
	}
	return fmt.Errorf("the transfer may have committed: repeat it with --request-key=%q, or use `kalden request` with that key: %s", result.RequestKey, cause)
}

func printTransferResult(command *cobra.Command, result *kaldenv1.TransferResult) error {
	return printResult(command, result, func(output io.Writer) {
		// The key of a rejected transfer has not passed validation, and could hold a newline.
		quotedKey := strconv.Quote(result.RequestKey)
		fmt.Fprintf(output, "Outcome\t%s\nFinal\t%t\nRequest key\t%s\n", result.Outcome, result.IsFinal, quotedKey[1:len(quotedKey)-1])
		if result.Identity != "" {
			fmt.Fprintf(output, "Identity\t%s\n", result.Identity)
		}
		if result.Outcome == kaldenv1.Outcome_COMMITTED {
			fmt.Fprintf(output, "Transfer ID\t%d\nCommitted\t%s\n", result.TransferId, result.CommitTime)
		}
		if result.OriginalOutcome != kaldenv1.Outcome_OUTCOME_UNSPECIFIED {
			fmt.Fprintf(output, "Original outcome\t%s\n", result.OriginalOutcome)
		}
		if result.OriginalTransferId != 0 {
			fmt.Fprintf(output, "Original transfer ID\t%d\n", result.OriginalTransferId)
		}
		if result.Reason != kaldenv1.Reason_REASON_UNSPECIFIED {
			fmt.Fprintf(output, "Reason\t%s\n", result.Reason)
		}
		if result.Message != "" {
			fmt.Fprintf(output, "Message\t%s\n", result.Message)
		}
		if result.Replayed {
			fmt.Fprintln(output, "Replayed\tan earlier call stored this outcome")
		}
	})
}

func newRequestShowCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "show KEY", Aliases: []string{"get", "lookup"}, Short: "Look up the outcome of a request key", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			result, err := cluster.Ledger.GetRequest(command.Context(), &kaldenv1.GetRequestRequest{RequestKey: args[0]})
			if err != nil {
				return err
			}
			return printTransferResult(command, result)
		})
}

func newRequestCancelCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "cancel KEY", Short: "Make the outcome of a request key final: the existing one, else CANCELLED", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			result, err := cluster.Ledger.CancelRequest(command.Context(), &kaldenv1.CancelRequestRequest{RequestKey: args[0]})
			if err != nil {
				return err
			}
			return printTransferResult(command, result)
		})
}
