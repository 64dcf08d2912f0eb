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
	amount, err := parseAmount("amount", fields[2])
	if err != nil {
		return nil, err
	}
	return &kaldenv1.Posting{DebitAccountId: fields[0], CreditAccountId: fields[1], Amount: amount, Currency: fields[3]}, nil
}

// parseAmount refuses a leading zero, which is the sign of a thousands separator in a list such as 1,000.
func parseAmount(field, text string) (int64, error) {
	amount, err := strconv.ParseInt(text, 10, 64)
	if err != nil || !decimalPattern.MatchString(text) {
		return 0, fmt.Errorf("%s=%q must be a 64-bit whole number of minor units, such as 1250 for 12.50, without a separator or a leading zero", field, text)
	}
	return amount, nil
}

// parseRecordID reads the ID of a transfer or a hold.
func parseRecordID(field, text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s=%q must be the decimal ID in the result of a committed request; `kalden request show KEY` prints it", field, text)
	}
	return id, nil
}

const (
	referenceUsage  = "up to 140 characters; permanent, so not for personal data"
	externalIDUsage = "the ID of the payment in another system, up to 35 characters"
	forceUsage      = "skip the check of funds; needs the role force"
)

// newOperationCommand makes command post operation once parseArguments has completed it, and fail unless it
// commits. requestKey points into operation, and operationName is for error messages.
func newOperationCommand(command *cobra.Command, operationName string, operation kaldenv1.Operation, requestKey *string,
	parseArguments func(command *cobra.Command, args []string) error,
) *cobra.Command {
	command.Flags().StringVar(requestKey, "request-key", "", "idempotency key; a command that is repeated with the same one takes effect once (default: random)")
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) error {
		if err := parseArguments(command, args); err != nil {
			return err
		}
		if !command.Flags().Changed("request-key") {
			*requestKey = rand.Text()
			// A command that is killed prints no result, although its operation may commit.
			if _, err := fmt.Fprintf(standardError, "If this command is interrupted, repeat it with --request-key=%s\n", *requestKey); err != nil {
				return fmt.Errorf("print the request key: %w", err)
			}
		}
		result := cluster.PostOperation(command.Context(), operation)
		return errors.Join(printTransferResult(command, result), checkCommitted(operationName, result))
	})
}

func newTransferCommand() *cobra.Command {
	request := &kaldenv1.TransferRequest{}
	command := newOperationCommand(&cobra.Command{
		Use:   "transfer [DEBIT_ACCOUNT CREDIT_ACCOUNT AMOUNT CURRENCY]",
		Short: "Post a transfer; fails unless it commits",
		Example: `  kalden transfer alice bob 1250 EUR --request-key invoice-17
  kalden transfer --posting alice,bob,1200,EUR --posting alice,fees,50,EUR`,
		Args: cobra.ArbitraryArgs,
	}, "transfer", request, &request.RequestKey, func(_ *cobra.Command, args []string) error {
		if len(args) == 0 && len(request.Postings) > 0 {
			return nil
		}
		posting, err := parsePosting(args)
		request.Postings = append([]*kaldenv1.Posting{posting}, request.Postings...)
		return err
	})
	flags := command.Flags()
	flags.Func("posting", "a further posting as `DEBIT,CREDIT,AMOUNT,CURRENCY` (repeatable)", func(value string) error {
		posting, err := parsePosting(strings.Split(value, ","))
		request.Postings = append(request.Postings, posting)
		return err
	})
	flags.StringVar(&request.ValueDate, "value-date", "", "value date as YYYY-MM-DD")
	flags.StringVar(&request.Reference, "reference", "", referenceUsage)
	flags.StringVar(&request.ExternalId, "external-id", "", externalIDUsage)
	flags.BoolVar(&request.Force, "force", false, forceUsage)
	flags.StringVar(&request.OriginalTime, "original-time", "", "when another ledger posted the transfer, as an RFC 3339 `TIME`; needs the role import")
	command.AddCommand(newTransferReverseCommand(), newTransferShowCommand())
	return command
}

func newTransferReverseCommand() *cobra.Command {
	request := &kaldenv1.ReverseTransferRequest{}
	command := newOperationCommand(&cobra.Command{Use: "reverse TRANSFER_ID", Short: "Reverse a transfer or capture, or a part of it; fails unless it commits", Args: cobra.ExactArgs(1)},
		"reversal", request, &request.RequestKey, func(_ *cobra.Command, args []string) (err error) {
			request.AllRemaining = len(request.Amounts) == 0 // --amounts refuses an empty value.
			request.TransferId, err = parseRecordID("transfer_id", args[0])
			return err
		})
	command.Flags().StringVar(&request.Reference, "reference", "", referenceUsage)
	command.Flags().BoolVar(&request.Force, "force", false, forceUsage)
	command.Flags().StringVar(&request.ValueDate, "value-date", "", "value date as YYYY-MM-DD (default: that of the transfer)")
	command.Flags().Func("amounts", "comma-separated `AMOUNTS` in minor units, one per posting of the transfer; 0 skips a posting (default: all that remains)", func(value string) error {
		request.Amounts = nil
		for text := range strings.SplitSeq(value, ",") {
			amount, err := parseAmount(fmt.Sprintf("amounts[%d]", len(request.Amounts)), strings.TrimSpace(text))
			if err != nil {
				return err
			}
			request.Amounts = append(request.Amounts, amount)
		}
		return nil
	})
	return command
}

func newTransferShowCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "show TRANSFER_ID", Short: "Show a committed transfer, capture or reversal", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			transferID, err := parseRecordID("transfer_id", args[0])
			if err != nil {
				return err
			}
			transfer, err := cluster.Ledger.GetTransfer(command.Context(), &kaldenv1.GetTransferRequest{TransferId: transferID})
			if err != nil {
				return err
			}
			return printResult(command, transfer, func(output io.Writer) {
				fmt.Fprintf(output, "Transfer ID\t%d\nCommitted\t%s\nIdentity\t%s\n", transfer.TransferId, transfer.CommitTime, transfer.Identity)
				for _, posting := range transfer.Postings {
					fmt.Fprintf(output, "Posting\t%d %s from %s to %s\n", posting.Amount, posting.Currency, posting.DebitAccountId, posting.CreditAccountId)
				}
				fmt.Fprintf(output, "Reference\t%q\n", transfer.Reference)
				printIfSet(output, "External ID", transfer.ExternalId)
				printIfSet(output, "Source ID", transfer.SourceId)
				printIfSet(output, "Value date", transfer.ValueDate)
				printIfSet(output, "Original time", transfer.OriginalTime)
				printIfSet(output, "Forced", transfer.Force)
				printIfSet(output, "Captures hold", transfer.HoldId)
				printIfSet(output, "Reverses", transfer.Reverses)
				printIfSet(output, "Previous reversal", transfer.PreviousReversalId)
				printIfSet(output, "Reversed by", transfer.ReversedBy)
				printIfSet(output, "Reversed amounts", formatAmounts(transfer.ReversedAmounts))
			})
		})
}

// formatAmounts returns the syntax of --amounts.
func formatAmounts(amounts []int64) string {
	texts := make([]string, len(amounts))
	for index, amount := range amounts {
		texts[index] = strconv.FormatInt(amount, 10)
	}
	return strings.Join(texts, ",")
}

// checkCommitted says that the operation had no effect only if the request key has a final outcome.
func checkCommitted(operationName string, result *kaldenv1.TransferResult) error {
	cause := fmt.Sprintf("outcome=%s reason=%s: %s", result.Outcome, result.Reason, result.Message)
	switch {
	case result.Outcome == kaldenv1.Outcome_COMMITTED:
		return nil
	case result.IsFinal:
		return fmt.Errorf("the %s did not commit: %s", operationName, cause)
	case result.Reason == kaldenv1.Reason_REQUEST_KEY_REUSED:
		return fmt.Errorf("the request key belongs to another request, with original_outcome=%s: %s", result.OriginalOutcome, cause)
	case result.Outcome == kaldenv1.Outcome_INVALID:
		return fmt.Errorf("correct the %s, and keep its request key: %s", operationName, cause)
	}
	return fmt.Errorf("the %s may have committed: repeat it with --request-key=%q, or use `kalden request` with that key: %s", operationName, result.RequestKey, cause)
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
