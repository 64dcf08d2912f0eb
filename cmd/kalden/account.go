package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func init() {
	rootCommand.AddCommand(newGroupCommand("account", "Open and update accounts, and read balances and statements",
		newAccountOpenCommand(), newAccountUpdateCommand(), newAccountShowCommand(), newAccountBalancesCommand(), newAccountEntriesCommand()))
}

func printAccount(command *cobra.Command, account *kaldenv1.Account) error {
	return printResult(command, account, func(output io.Writer) {
		fmt.Fprintf(output, "Account\t%s\nCurrency\t%s\nStatus\t%s\nAllow negative\t%t\nOverdraft limit\t%d\n",
			account.Id, account.Currency, account.Status, account.AllowNegative, account.OverdraftLimit)
		fmt.Fprintf(output, "Balance\t%d\nHeld\t%d\n", account.Balance, account.Held)
		printIfSet(output, "Blocked", account.BlockedAmount)
		fmt.Fprintf(output, "Available\t%d\nAs of\t%s\n", account.Available, formatTimestamp(account.Timestamp))
		if account.GetIsOutdated() {
			fmt.Fprint(output, "Outdated\tthe account existed already, and its status or limits have changed; see `kalden account show`\n")
		}
	})
}

func newAccountOpenCommand() *cobra.Command {
	request := &kaldenv1.OpenAccountRequest{}
	command := newClientCommand(&cobra.Command{Use: "open ID", Aliases: []string{"create"}, Short: "Open an account", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			request.Id = args[0]
			account, err := cluster.Ledger.OpenAccount(command.Context(), request)
			if err != nil {
				return err
			}
			return printAccount(command, account)
		})
	command.Flags().StringVar(&request.Currency, "currency", "", "currency, such as EUR")
	command.Flags().StringVar(&request.OwnerId, "owner-id", "", "the customer that the account belongs to, permanently")
	command.Flags().BoolVar(&request.AllowNegative, "allow-negative", false, "let the balance fall below zero")
	command.Flags().Int64Var(&request.OverdraftLimit, "overdraft-limit", 0, "how far the balance may fall below zero, in minor units")
	cobra.CheckErr(command.MarkFlagRequired("currency"))
	return command
}

func newAccountUpdateCommand() *cobra.Command {
	request := &kaldenv1.UpdateAccountRequest{}
	command := newOperationCommand(&cobra.Command{
		Use:   "update ID",
		Short: "Change the overdraft limit or the blocked amount, or freeze, unfreeze or close an account; fails unless it commits",
		Example: "  kalden account update alice --overdraft-limit 50000\n  kalden account update alice --status frozen --request-key court-order-17\n" +
			"  kalden account update alice --blocked-amount 120000 --overdraft-limit 0 --reference 'Garnishment 4 M 17/27'",
		Args: cobra.ExactArgs(1),
	}, "account update", request, &request.RequestKey, func(command *cobra.Command, args []string) error {
		if request.Id = args[0]; !command.Flags().Changed("overdraft-limit") {
			request.OverdraftLimit = nil
		}
		return nil
	})
	request.OverdraftLimit = command.Flags().Int64("overdraft-limit", 0, "how far the balance may fall below zero, in minor units")
	addStatusFlag(command, &request.Status, "`STATUS`: open, debits_frozen, frozen, or closed, which is final")
	command.Flags().Func("blocked-amount", "the total `AMOUNT` in minor units that debits must leave, which may exceed the balance and excludes an overdraft; 0 ends the block", func(value string) error {
		amount, err := parseAmount("blocked_amount", value)
		request.BlockedAmount = &amount
		return err
	})
	command.Flags().StringVar(&request.Reference, "reference", "", referenceUsage)
	command.MarkFlagsOneRequired("overdraft-limit", "status", "blocked-amount")
	return command
}

func newAccountShowCommand() *cobra.Command {
	request := &kaldenv1.GetAccountRequest{}
	command := newClientCommand(&cobra.Command{Use: "show ID", Aliases: []string{"get"}, Short: "Show an account and its balance", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			request.Id = args[0]
			account, err := cluster.Ledger.GetAccount(command.Context(), request)
			if err != nil {
				return err
			}
			return printAccount(command, account)
		})
	addTimestampFlag(command, &request.Timestamp, "timestamp", "snapshot to read")
	return command
}

func newAccountBalancesCommand() *cobra.Command {
	request := &kaldenv1.ReadBalancesRequest{}
	command := newClientCommand(&cobra.Command{Use: "balances ID...", Short: "Read several balances at one snapshot", Args: cobra.MinimumNArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			request.AccountIds = args
			response, err := cluster.Ledger.ReadBalances(command.Context(), request)
			if err != nil {
				return err
			}
			return printResult(command, response, func(output io.Writer) {
				fmt.Fprintln(output, "ACCOUNT\tBALANCE")
				for _, balance := range response.Balances {
					fmt.Fprintf(output, "%s\t%d\n", balance.AccountId, balance.Balance)
				}
				fmt.Fprintf(output, "As of %s\n", formatTimestamp(response.Timestamp))
			})
		})
	addTimestampFlag(command, &request.Timestamp, "timestamp", "snapshot to read")
	return command
}

func newAccountEntriesCommand() *cobra.Command {
	request := &kaldenv1.ListEntriesRequest{}
	command := newClientCommand(&cobra.Command{Use: "entries ID", Aliases: []string{"statement"}, Short: "Read a page of an account's statement", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			request.Id = args[0]
			page, err := cluster.Ledger.ListEntries(command.Context(), request)
			if err != nil {
				return err
			}
			return printResult(command, page, func(output io.Writer) {
				fmt.Fprintln(output, "NUMBER\tCOMMITTED\tTRANSFER\tAMOUNT\tBALANCE\tCOUNTERPARTIES\tREFERENCE")
				for _, entry := range page.Entries {
					fmt.Fprintf(output, "%d\t%s\t%d\t%+d\t%d\t%s\t%q\n", entry.SequenceNumber, entry.CommitTime, entry.TransferId, entry.Amount, entry.Balance,
						strings.Join(entry.CounterpartyAccountIds, " "), entry.Reference)
				}
				if page.NextPageToken != "" {
					fmt.Fprintf(output, "Next page: add --page-token=%s\n", page.NextPageToken)
				}
			})
		})
	command.Flags().Int32Var(&request.PageSize, "page-size", 100, "entries per page, up to 1000")
	command.Flags().StringVar(&request.PageToken, "page-token", "", "token that the previous page printed")
	command.Flags().BoolVar(&request.Descending, "descending", false, "newest entry first")
	addTimestampFlag(command, &request.MinTimestamp, "since", "earliest commit")
	addTimestampFlag(command, &request.MaxTimestamp, "until", "latest commit")
	return command
}

func addStatusFlag(command *cobra.Command, status *kaldenv1.Account_Status, usage string) {
	command.Flags().Func("status", usage, func(value string) error {
		if *status = kaldenv1.Account_Status(kaldenv1.Account_Status_value[strings.ToUpper(strings.ReplaceAll(value, "-", "_"))]); *status == 0 {
			return errors.New("expected open, debits_frozen, frozen or closed")
		}
		return nil
	})
}
