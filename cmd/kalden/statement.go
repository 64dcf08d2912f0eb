package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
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

// buildProofRequest converts the booking times of the flags to the commit times by which a proof selects entries.
func (p *periodFlags) buildProofRequest(ctx context.Context, cluster *client.Client, accountID string) (*kaldenv1.ProveStatementRequest, error) {
	booked, err := p.parsePeriod()
	if err != nil {
		return nil, err
	}
	request := &kaldenv1.ProveStatementRequest{Id: accountID, From: p.from, To: p.to, TimeZone: p.timeZone}
	committed, err := statement.FindCommitPeriod(ctx, cluster.Ledger, accountID, booked)
	if !committed.First.Equal(booked.First) {
		request.From = ledger.FormatTime(committed.First)
	}
	if !committed.Last.Equal(booked.Last) {
		request.To = ledger.FormatTime(committed.Last)
	}
	return request, err
}

// checkProofCutoff refuses a proof that ends at its root's cutoff if an entry that is booked before it was imported later.
func checkProofCutoff(ctx context.Context, cluster *client.Client, accountID string, cutoffTimestamp uint64) error {
	cutoff := time.Unix(0, int64(cutoffTimestamp))
	committed, err := statement.FindCommitPeriod(ctx, cluster.Ledger, accountID, ledger.Period{Last: cutoff, Location: time.UTC})
	if err == nil && committed.Last.After(cutoff) {
		return fmt.Errorf("account %q has history that was imported after the newest state root's cutoff=%s; run `kalden evidence publish-state`", accountID, ledger.FormatTime(cutoff))
	}
	return err
}

func newStatementCommand() *cobra.Command {
	var bounds periodFlags
	var format, proofPath string
	var transferID uint64
	var decimalPlaces *int
	command := newClientCommand(&cobra.Command{Use: "statement ACCOUNT", Short: "Write an account's statement as CSV, JSON or camt.053", Args: cobra.ExactArgs(1)},
		func(command *cobra.Command, args []string, cluster *client.Client) error {
			if command.Flags().Changed("proof") {
				request, err := bounds.buildProofRequest(command.Context(), cluster, args[0])
				if err != nil {
					return err
				}
				return writeStatementProof(command, cluster, request, transferID, proofPath)
			}
			if command.Flags().Changed("transfer") {
				return fmt.Errorf("--transfer=%d needs --proof", transferID)
			}
			if isCosignedRequested(command) {
				return errors.New("--cosigned needs --proof")
			}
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
			result, err := statement.Read(command.Context(), cluster.Ledger, args[0], period, decimalPlaces)
			if err != nil {
				return err
			}
			return writeStatement(result, getDataOutput(command))
		})
	bounds.addFlags(command)
	command.Flags().StringVar(&format, "format", "csv", "csv, json or camt053")
	command.Flags().Func("decimal-places", "`COUNT` of decimal places of a currency for which ISO 4217 has none", func(text string) error {
		count, err := strconv.Atoi(text)
		decimalPlaces = &count
		return err
	})
	command.Flags().StringVar(&proofPath, "proof", "", "write the statement with its proof to `FILE`; by default it ends at the newest state root")
	command.Flags().Uint64Var(&transferID, "transfer", 0, "with --proof: prove only the account's entry of the transfer with this `ID`")
	addCosignedFlag(command).MarkFlagsMutuallyExclusive("proof", "format")
	command.MarkFlagsMutuallyExclusive("proof", "decimal-places")
	command.MarkFlagsMutuallyExclusive("transfer", "from")
	command.MarkFlagsMutuallyExclusive("transfer", "to")
	return addKeyFlag(command)
}
