package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/operations/importer"
)

func init() { rootCommand.AddCommand(newImportCommand()) }

func newImportCommand() *cobra.Command {
	var options importer.Options
	command := newClientCommand(&cobra.Command{
		Use: "import FILE", Short: "Load another ledger's accounts and history from CSV or JSON Lines", Args: cobra.ExactArgs(1),
		Long: "Load another ledger's accounts and history from CSV or JSON Lines. It checks the whole file before it writes.\n" +
			"After any interruption, run the same command again: it continues, and imports nothing twice.\n\n" +
			"  type,id,currency,allow_negative,overdraft_limit,debit_account_id,credit_account_id,amount,original_time,value_date,reference\n" +
			"  account,bank,EUR,true,,,,,,,\n" +
			"  account,alice,EUR,,50000,,,,2019-02-01T09:00:00Z,,\n" +
			"  transfer,,EUR,,,bank,alice,1250,2019-03-01T14:30:00Z,2019-03-01,Salary",
	}, func(command *cobra.Command, args []string, cluster *client.Client) error {
		if separator := options.DecimalSeparator; separator != "" && separator != "." && separator != "," {
			return fmt.Errorf(`decimal-separator=%q must be "." or ","`, separator)
		}
		if order := options.DateOrder; order != "" && order != "dmy" && order != "mdy" {
			return fmt.Errorf("date-order=%q must be dmy or mdy", order)
		}
		var progress stageProgress
		options.Ledger, options.Import, options.OnProgress = cluster.Ledger, cluster.Import, progress.showProgress
		report, err := importer.Run(command.Context(), args[0], options)
		if progress.finishStage(); err != nil {
			return err
		}
		return printResult(command, report, func(output io.Writer) {
			action := "Imported"
			if options.IsDryRun {
				action = "Would import"
			}
			fmt.Fprintf(output, "%s %d accounts and %d transfers. The ledger already had %d and %d of the file's.\n", action,
				report.AccountCount-report.ExistingAccountCount, report.TransferCount-report.ExistingTransferCount, report.ExistingAccountCount, report.ExistingTransferCount)
		})
	})
	flags := command.Flags()
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "check the file, also against the ledger, and write nothing")
	flags.StringVar(&options.DecimalSeparator, "decimal-separator", "", `amounts are major units with "." or "," (default: whole minor units)`)
	flags.Func("time-zone", "IANA `ZONE` of the times that have no offset", func(name string) (err error) {
		options.Location, err = ledger.LoadTimeZone(name)
		return err
	})
	flags.StringVar(&options.DateOrder, "date-order", "", "dmy or mdy, for dates such as 01/02/2019")
	flags.StringSliceVar(&options.IgnoredColumns, "ignore-columns", nil, "`NAMES` of columns to skip")
	flags.BoolVar(&options.AllowOverdrawn, "allow-overdrawn", false, "accept balances below their account's overdraft limit")
	flags.BoolVar(&options.AllowEqualRows, "allow-equal-rows", false, "post rows that equal earlier ones of the file, or that have no ID and the time of another import's entry (needs --import-id)")
	flags.BoolVar(&options.AllowRecurringRows, "allow-recurring-rows", false, "post rows that no permanent id or external_id tells apart from the rows of another import (needs --import-id)")
	flags.BoolVar(&options.JoinRows, "join-rows", false, "consecutive rows with the same id are the postings of one transfer")
	flags.BoolVar(&options.AllowRepeatedIDs, "allow-repeated-ids", false, "accept separate transfers with the same id, and store no id")
	flags.BoolVar(&options.AllowRepeatedExternalIDs, "allow-repeated-external-ids", false, "accept a row with the external_id and accounts of an earlier one, of the file or the ledger")
	flags.StringVar(&options.ImportID, "import-id", "", "name under which the ledger remembers the rows (default: a hash of the first transfer)")
	flags.DurationVar(&options.RetryTimeout, "retry-timeout", time.Minute, "how long to repeat a call during an outage")
	return command
}
