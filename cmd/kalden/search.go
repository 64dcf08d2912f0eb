package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

const allowStaleUsage = "answer at once, at the timestamp that the index has reached"

func init() {
	rootCommand.AddCommand(newGroupCommand("search", "Find accounts, transfers and pending holds",
		newSearchAccountsCommand(), newSearchTransfersCommand(), newSearchHoldsCommand(), newSearchRebuildCommand()))
}

func addPageFlags(command *cobra.Command, pageSize *int32, pageToken *string, allowsStale *bool) *cobra.Command {
	command.Flags().Int32Var(pageSize, "page-size", 100, "results per page")
	command.Flags().StringVar(pageToken, "page-token", "", "token that the previous page printed")
	command.Flags().BoolVar(allowsStale, "allow-stale", false, allowStaleUsage)
	return command
}

func printPageEnd(output io.Writer, timestamp uint64, nextPageToken string) {
	if fmt.Fprintf(output, "As of %s\n", formatTimestamp(timestamp)); nextPageToken != "" {
		fmt.Fprintf(output, "Next page: add --page-token=%s\n", nextPageToken)
	}
}

func newSearchAccountsCommand() *cobra.Command {
	request := &kaldenv1.ListAccountsRequest{}
	command := newClientCommand(&cobra.Command{Use: "accounts", Short: "List the accounts of an owner, or those with a status", Args: cobra.NoArgs},
		func(command *cobra.Command, _ []string, cluster *client.Client) error {
			page, err := cluster.Search.ListAccounts(command.Context(), request)
			if err != nil {
				return err
			}
			return printResult(command, page, func(output io.Writer) {
				fmt.Fprintln(output, "ACCOUNT\tCURRENCY\tSTATUS\tBALANCE\tAVAILABLE")
				for _, account := range page.Accounts {
					fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%d\n", account.Id, account.Currency, account.Status, account.Balance, account.Available)
				}
				printPageEnd(output, page.Timestamp, page.NextPageToken)
			})
		})
	command.Flags().StringVar(&request.OwnerId, "owner-id", "", "the owner that the accounts were opened with")
	addStatusFlag(command, &request.Status, "`STATUS`: debits_frozen, frozen or closed")
	return addPageFlags(command, &request.PageSize, &request.PageToken, &request.AllowStale)
}

func newSearchTransfersCommand() *cobra.Command {
	request := &kaldenv1.ListTransfersRequest{}
	command := newClientCommand(&cobra.Command{Use: "transfers EXTERNAL_ID", Short: "List the transfers and captures with an external ID", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			request.ExternalId = args[0]
			page, err := cluster.Search.ListTransfers(command.Context(), request)
			if err != nil {
				return err
			}
			return printResult(command, page, func(output io.Writer) {
				fmt.Fprintln(output, "TRANSFER\tCOMMITTED\tIDENTITY\tREFERENCE")
				for _, transfer := range page.Transfers {
					fmt.Fprintf(output, "%d\t%s\t%s\t%q\n", transfer.TransferId, transfer.CommitTime, transfer.Identity, transfer.Reference)
				}
				printPageEnd(output, page.Timestamp, page.NextPageToken)
			})
		})
	return addPageFlags(command, &request.PageSize, &request.PageToken, &request.AllowStale)
}

func newSearchHoldsCommand() *cobra.Command {
	request := &kaldenv1.ListHoldsRequest{}
	command := newClientCommand(&cobra.Command{Use: "holds ACCOUNT", Short: "List the pending holds that debit an account", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			request.Id = args[0]
			page, err := cluster.Search.ListHolds(command.Context(), request)
			if err != nil {
				return err
			}
			return printResult(command, page, func(output io.Writer) {
				fmt.Fprintln(output, "HOLD\tCREDIT ACCOUNT\tAMOUNT\tCAPTURED\tEXPIRES\tREFERENCE")
				for _, hold := range page.Holds {
					fmt.Fprintf(output, "%d\t%s\t%d\t%d\t%s\t%q\n", hold.HoldId, hold.CreditAccountId, hold.Amount, hold.CapturedAmount, hold.ExpireTime, hold.Reference)
				}
				fmt.Fprintf(output, "Held: %d\n", page.Held)
				printPageEnd(output, page.Timestamp, page.NextPageToken)
			})
		})
	return addPageFlags(command, &request.PageSize, &request.PageToken, &request.AllowStale)
}

func newSearchRebuildCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "rebuild", Short: "Discard the index, and derive it from the log again", Args: cobra.NoArgs},
		func(command *cobra.Command, _ []string, cluster *client.Client) error {
			response, err := cluster.Search.RebuildIndex(command.Context(), &kaldenv1.RebuildIndexRequest{})
			if err != nil {
				return err
			}
			return printResult(command, response, func(output io.Writer) {
				fmt.Fprintln(output, "The rebuild has started. Searches are unavailable until it ends.")
			})
		})
}
