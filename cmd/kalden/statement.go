package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/operations/statement"
)

func init() { rootCommand.AddCommand(newStatementCommand()) }

var statementWriters = map[string]func(*statement.Statement, io.Writer) error{
	"csv": (*statement.Statement).WriteCSV, "json": (*statement.Statement).WriteJSON, "camt053": (*statement.Statement).WriteCamt053,
}

// periodFlags holds --from, --to and --time-zone.
type periodFlags struct{ from, to, timeZone string }

func (p *periodFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&p.from, "from", "", "first `DATE` as YYYY-MM-DD, or an RFC 3339 time (default: the first entry)")
	command.Flags().StringVar(&p.to, "to", "", "last `DATE` as YYYY-MM-DD, or an RFC 3339 time (default: the present)")
	command.Flags().StringVar(&p.timeZone, "time-zone", "UTC", "IANA time zone of all dates, such as Europe/Berlin")
}

func (p *periodFlags) parsePeriod() (ledger.Period, error) {
	return ledger.ParsePeriod(p.from, p.to, p.timeZone)
}

func newStatementCommand() *cobra.Command {
	var bounds periodFlags
	var format string
	command := newClientCommand(&cobra.Command{Use: "statement ACCOUNT", Short: "Write an account's statement as CSV, JSON or camt.053", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			if isJSON, _ := command.Flags().GetBool("json"); isJSON && !command.Flags().Changed("format") {
				format = "json"
			}
			writeStatement := statementWriters[format]
			if writeStatement == nil {
				return fmt.Errorf("format=%q must be csv, json or camt053", format)
			}
			period, err := bounds.parsePeriod()
			if err != nil {
				return err
			}
			result, err := statement.Read(command.Context(), cluster.Ledger, args[0], period)
			if err != nil {
				return err
			}
			return writeStatement(result, getDataOutput(command))
		})
	bounds.addFlags(command)
	command.Flags().StringVar(&format, "format", "csv", "csv, json or camt053")
	return command
}
