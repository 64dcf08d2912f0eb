package main

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func init() {
	rootCommand.AddCommand(newGroupCommand("hold", "Reserve funds, and capture, change or release them",
		newHoldCreateCommand(), newHoldUpdateCommand(), newHoldCaptureCommand(), newHoldVoidCommand(), newHoldShowCommand()))
}

func newHoldCreateCommand() *cobra.Command {
	request := &kaldenv1.CreateHoldRequest{}
	var timeout time.Duration
	command := newOperationCommand(&cobra.Command{
		Use:     "create DEBIT_ACCOUNT CREDIT_ACCOUNT AMOUNT CURRENCY",
		Short:   "Reserve funds; fails unless it commits. The transfer ID of the result is the hold's ID",
		Example: "  kalden hold create alice shop 1250 EUR --expires-in 168h --request-key authorization-17",
	}, "hold", request, &request.RequestKey, func(_ *cobra.Command, args []string) error {
		if timeout < time.Second || timeout%time.Second != 0 || timeout/time.Second > math.MaxUint32 {
			return fmt.Errorf("--expires-in=%s must be a positive whole number of seconds below 2^32", timeout)
		}
		posting, err := parsePosting(args)
		request.DebitAccountId, request.CreditAccountId = posting.GetDebitAccountId(), posting.GetCreditAccountId()
		request.Amount, request.Currency, request.TimeoutSeconds = posting.GetAmount(), posting.GetCurrency(), uint32(timeout/time.Second)
		return err
	})
	command.Flags().DurationVar(&timeout, "expires-in", 0, "time until the hold expires, such as 90s or 168h")
	command.Flags().StringVar(&request.Reference, "reference", "", referenceUsage)
	command.Flags().StringVar(&request.ExternalId, "external-id", "", externalIDUsage)
	cobra.CheckErr(command.MarkFlagRequired("expires-in"))
	return command
}

func newHoldUpdateCommand() *cobra.Command {
	request := &kaldenv1.UpdateHoldRequest{}
	command := newOperationCommand(&cobra.Command{
		Use: "update HOLD_ID", Short: "Change the amount of a pending hold; fails unless it commits", Args: cobra.ExactArgs(1),
		Example: "  kalden hold update 1800000000000001000 --amount 2500 --request-key minibar-17",
	}, "hold update", request, &request.RequestKey, func(_ *cobra.Command, args []string) (err error) {
		request.HoldId, err = parseRecordID("hold_id", args[0])
		return err
	})
	command.Flags().Func("amount", "the new total `AMOUNT` in minor units, including what is already captured", func(value string) (err error) {
		request.Amount, err = parseAmount("amount", value)
		return err
	})
	cobra.CheckErr(command.MarkFlagRequired("amount"))
	return command
}

func newHoldCaptureCommand() *cobra.Command {
	request := &kaldenv1.CaptureHoldRequest{}
	command := newOperationCommand(&cobra.Command{Use: "capture HOLD_ID", Short: "Move reserved funds; fails unless it commits", Args: cobra.ExactArgs(1)},
		"capture", request, &request.RequestKey, func(command *cobra.Command, args []string) (err error) {
			if !command.Flags().Changed("amount") {
				request.Amount = nil
			}
			request.HoldId, err = parseRecordID("hold_id", args[0])
			return err
		})
	request.Amount = command.Flags().Int64("amount", 0, "minor units to move (default: the remainder of the hold)")
	request.FinalCapture = command.Flags().Bool("final-capture", true, "release the remainder; with =false it stays reserved for further captures")
	return command
}

func newHoldVoidCommand() *cobra.Command {
	request := &kaldenv1.VoidHoldRequest{}
	return newOperationCommand(&cobra.Command{Use: "void HOLD_ID", Short: "Release the remainder of a hold; fails unless it commits", Args: cobra.ExactArgs(1)},
		"void", request, &request.RequestKey, func(_ *cobra.Command, args []string) (err error) {
			request.HoldId, err = parseRecordID("hold_id", args[0])
			return err
		})
}

func newHoldShowCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{Use: "show HOLD_ID", Aliases: []string{"get"}, Short: "Show a hold and its state", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			holdID, err := parseRecordID("hold_id", args[0])
			if err != nil {
				return err
			}
			hold, err := cluster.Ledger.GetHold(command.Context(), &kaldenv1.GetHoldRequest{HoldId: holdID})
			if err != nil {
				return err
			}
			return printResult(command, hold, func(output io.Writer) {
				fmt.Fprintf(output, "Hold ID\t%d\nState\t%s\nReserves\t%d %s from %s to %s\nCaptured\t%d\nExpires\t%s\nReference\t%q\n", hold.HoldId, hold.State,
					hold.Amount, hold.Currency, hold.DebitAccountId, hold.CreditAccountId, hold.CapturedAmount, hold.ExpireTime, hold.Reference)
				printIfSet(output, "External ID", hold.ExternalId)
			})
		})
}
