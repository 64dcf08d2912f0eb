package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/operations/statement"
)

func init() { rootCommand.AddCommand(newTrialBalanceCommand()) }

func checkImportedHistory(balance *kaldenv1.TrialBalance) error {
	switch balance.ImportedHistory {
	case kaldenv1.TrialBalance_COMPLETE:
		return nil
	case kaldenv1.TrialBalance_INCOMPLETE:
		return errors.New("the totals lack transfers of that time that were imported later")
	}
	return errors.New("the totals may lack transfers of that time that were imported later, which the gateways can tell some time after their upgrade")
}

func newTrialBalanceCommand() *cobra.Command {
	request := &kaldenv1.GetTrialBalanceRequest{}
	var date, timeZone string
	var isCSV bool
	command := newClientCommand(&cobra.Command{Use: "trial-balance", Short: "Sum all postings by account class and currency", Args: cobra.NoArgs},
		func(command *cobra.Command, _ []string, cluster *client.Client) error {
			period, err := ledger.ParsePeriod("", date, timeZone)
			if err != nil {
				return fmt.Errorf("--date=%q with --time-zone=%q: %w", date, timeZone, err)
			}
			request.Timestamp = cmp.Or(request.Timestamp, ledger.ConvertTime(period.Last))
			balance, err := cluster.Search.GetTrialBalance(command.Context(), request)
			if err == nil && date != "" && !request.AllowStale && balance.ImportedHistory == kaldenv1.TrialBalance_COMPLETE {
				// The index may not have reached a recent import. A call for the present waits until it has.
				if _, err = cluster.Search.GetTrialBalance(command.Context(), &kaldenv1.GetTrialBalanceRequest{}); status.Code(err) == codes.FailedPrecondition || err == nil {
					balance, err = cluster.Search.GetTrialBalance(command.Context(), request)
				}
			}
			if status.Code(err) == codes.InvalidArgument && date != "" {
				return fmt.Errorf("--date=%q has not ended by the ledger clock; omit it for the present: %w", date, err)
			} else if err != nil {
				return err
			}
			if err := checkImportedHistory(balance); err != nil && date != "" {
				return fmt.Errorf("--date=%q: %w; use `kalden statement` for that day, or --timestamp=%d for the postings that had committed by then", date, err, balance.Timestamp)
			} else if err != nil && request.Timestamp != 0 {
				fmt.Fprintf(standardError, "Warning: %v.\n", err)
			}
			if slices.ContainsFunc(balance.Rows, func(row *kaldenv1.TrialBalanceRow) bool { return row.Class == search.OtherName }) {
				fmt.Fprintf(standardError, "Warning: only the first %d pairs of a class and a currency have their own rows. The rows of class %s sum all others.\n", search.MaxTotalCount, search.OtherName)
			}
			if isCSV {
				return statement.WriteTrialBalanceCSV(getDataOutput(command), balance)
			}
			return printResult(command, balance, func(output io.Writer) {
				fmt.Fprintln(output, "CLASS\tCURRENCY\tBALANCE\tDEBITS\tCREDITS")
				for _, row := range balance.Rows {
					fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", cmp.Or(row.Class, "(none)"), row.Currency, row.Balance, row.Debits, row.Credits)
				}
				printPageEnd(output, balance.Timestamp, "")
			})
		})
	command.Flags().StringVar(&date, "date", "", "sum up to the end of this past day, as YYYY-MM-DD (default: up to the present)")
	command.Flags().StringVar(&timeZone, "time-zone", "", "IANA time zone of --date (default: UTC)")
	command.Flags().BoolVar(&isCSV, "csv", false, "print the result as CSV")
	command.Flags().BoolVar(&request.AllowStale, "allow-stale", false, allowStaleUsage)
	addTimestampFlag(command, &request.Timestamp, "timestamp", "snapshot to read")
	command.MarkFlagsMutuallyExclusive("date", "timestamp")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}
