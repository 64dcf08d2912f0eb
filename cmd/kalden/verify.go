package main

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/textfile"
)

// maxProofFileSize exceeds the size of every receipt and checkpoint.
const maxProofFileSize = 1 << 20

func init() { rootCommand.AddCommand(newVerifyCommand()) }

func newVerifyCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "verify DIR|RECEIPT --key FILE",
		Short: "Verify an export or a receipt offline, against the bank's public key",
		Args:  cobra.ExactArgs(1),
	})
	var options verifier.Options
	keyPath := command.Flags().String("key", "", "the bank's public key")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	checkpointPath := command.Flags().String("checkpoint", "", "an earlier checkpoint that the export must extend")
	command.Flags().StringVar(&options.StatementAccountID, "account", "", "print the complete statement of this account")
	command.Flags().StringVar(&options.TemporaryDirectory, "temporary-directory", "", "directory for about 150 bytes per record (default: the system's)")
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		if options.RootKey, err = evidence.ReadPublicKey(*keyPath); err != nil {
			return err
		}
		info, err := os.Stat(args[0])
		if err != nil {
			return err
		}
		if !info.IsDir() {
			if *checkpointPath != "" || options.StatementAccountID != "" {
				return fmt.Errorf("--checkpoint and --account need an export directory, but %q is a file", args[0])
			}
			return verifyReceipt(command, args[0], options.RootKey)
		}
		if *checkpointPath != "" {
			if options.EarlierCheckpoint, err = readProofFile(*checkpointPath, "checkpoint"); err != nil {
				return err
			}
		}
		return verifyExport(command, args[0], options)
	}
	return command
}

// readProofFile returns the content of a file or, if it holds a response of the HTTP API, its field.
func readProofFile(path, field string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxProofFileSize))
	if err != nil {
		return nil, err
	}
	if content, err = textfile.DecodeText(content); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	var response map[string]any
	if json.Unmarshal(content, &response) == nil {
		text, isPresent := response[field].(string)
		if !isPresent {
			return nil, fmt.Errorf("%q is JSON without the field %q", path, field)
		}
		content = []byte(text)
	}
	// Editors, mail programs and `jq -r` change line endings, which are not part of the evidence.
	text := strings.TrimSpace(strings.ReplaceAll(string(content), "\r\n", "\n"))
	return []byte(text + "\n"), nil
}

func verifyExport(command *cobra.Command, directory string, options verifier.Options) error {
	bar := newProgressBar(100, "verifying (percent)")
	options.ReportProgress = func(recordCount, treeSize uint64) { _ = bar.Set64(int64(100 * recordCount / treeSize)) }
	report, err := verifier.VerifyExport(command.Context(), directory, options)
	_ = bar.Finish()
	if err != nil {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	return printResult(command, report, func(output io.Writer) {
		printExportSummary(output, report)
		if report.Statement != nil {
			printStatement(output, report.Statement)
		}
	})
}

func printExportSummary(output io.Writer, report *verifier.Report) {
	fmt.Fprintf(output, "VERIFIED: this is the ledger that the bank signed as complete up to %s.\n\n", formatTimestamp(report.Timestamp))
	fmt.Fprintf(output, "It has %d records: %d transfers, %d account openings and %d key changes.\n",
		report.TreeSize, report.TransferCount, report.AccountCount, report.KeyChangeCount)
	fmt.Fprintln(output, "- Every record was signed with a key that the bank's key vouches for.")
	fmt.Fprintln(output, "- No record was changed, removed, reordered or added after the bank signed the ledger.")
	fmt.Fprintln(output, "- No request was applied twice, and no account ever went beyond its limit.")
	for _, currency := range report.Currencies {
		fmt.Fprintf(output, "- The balances in %q add up to zero (accounts: %d).\n", currency.Currency, currency.AccountCount)
	}
	if report.EarlierTreeSize != nil {
		fmt.Fprintf(output, "- The first %d records are exactly those of your earlier checkpoint.\n", *report.EarlierTreeSize)
	} else {
		fmt.Fprintln(output, "\nTo show also that the bank has not rewritten its history, pass a checkpoint that you kept with --checkpoint.")
	}
	if report.AfterRevocationCount > 0 {
		fmt.Fprintf(output, "\nNote: %d records were signed within the hour after their key was revoked, which the format allows.\n", report.AfterRevocationCount)
	}
	fmt.Fprintln(output, "\nKEY\tHOLDER\tSIGNS\tREVOKED")
	for _, key := range report.Keys {
		revocationTime := "no"
		if key.RevocationTimestamp != 0 {
			revocationTime = formatTimestamp(key.RevocationTimestamp)
		}
		fmt.Fprintf(output, "%s\t%q\t%s\t%s\n", key.KeyID, key.Name, key.Purpose, revocationTime)
	}
}

func printStatement(output io.Writer, statement *verifier.Statement) {
	fmt.Fprintf(output, "\nAccount %q has %d entries and a balance of %d, in minor units of %q.\n\n",
		statement.AccountID, len(statement.Entries), statement.Balance, statement.Currency)
	fmt.Fprintln(output, "ENTRY\tCOMMITTED\tTRANSFER\tAMOUNT\tBALANCE\tVALUE DATE\tREFERENCE")
	for _, entry := range statement.Entries {
		fmt.Fprintf(output, "%d\t%s\t%d\t%+d\t%d\t%q\t%q\n", entry.SequenceNumber, formatTimestamp(entry.CommitTimestamp),
			entry.TransferID, entry.Amount, entry.Balance, entry.ValueDate, entry.Reference)
	}
}

// receiptSummary is the JSON output for a verified receipt.
type receiptSummary struct {
	Index           uint64             `json:"index,string"`
	TreeSize        uint64             `json:"tree_size,string"`
	Type            string             `json:"type"`
	TransferID      uint64             `json:"transfer_id,string"`
	CommitTimestamp uint64             `json:"commit_timestamp,string"`
	KeyID           evidence.KeyID     `json:"key_id,string"`
	Caller          string             `json:"caller"`
	RequestDigest   []byte             `json:"request_digest"`
	Transfer        *evidence.Transfer `json:"transfer,omitempty"`
	Account         *evidence.Opening  `json:"account,omitempty"`
}

func verifyReceipt(command *cobra.Command, path string, rootKey ed25519.PublicKey) error {
	content, err := readProofFile(path, "receipt")
	if err != nil {
		return err
	}
	receipt, err := evidence.OpenReceipt(content, rootKey)
	if err != nil {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	leaf := &receipt.Leaf
	summary := receiptSummary{
		Index: receipt.Index, TreeSize: receipt.Checkpoint.TreeSize, Type: leaf.Type.String(), TransferID: leaf.TransferID,
		CommitTimestamp: leaf.CommitTimestamp, KeyID: leaf.KeyID, Caller: leaf.Caller, RequestDigest: leaf.RequestDigest[:],
	}
	var details []string
	switch leaf.Type {
	case evidence.TypeTransfer:
		summary.Transfer = &leaf.Transfer
		for _, posting := range leaf.Transfer.Postings {
			details = append(details, fmt.Sprintf("Posting\t%d minor units of %q from %q to %q", posting.Amount, posting.Currency, posting.DebitAccountID, posting.CreditAccountID))
		}
		details = append(details, fmt.Sprintf("Value date\t%q\nReference\t%q", leaf.Transfer.ValueDate, leaf.Transfer.Reference))
	case evidence.TypeOpening:
		summary.Account = &leaf.Opening
		details = append(details, fmt.Sprintf("Opened account\t%q in %q, allow_negative=%t", leaf.Opening.AccountID, leaf.Opening.Currency, leaf.Opening.AllowNegative))
	case evidence.TypeKeyChange:
		details = append(details, fmt.Sprintf("Key change\t%s key %s of %q", leaf.KeyChange.Action, leaf.KeyID, leaf.KeyChange.Name))
	}
	return printResult(command, summary, func(output io.Writer) {
		fmt.Fprintf(output, "VERIFIED: this record committed. It is record %d of the %d in the ledger that the bank signed.\n\n", summary.Index, summary.TreeSize)
		fmt.Fprintf(output, "Transfer ID\t%d\nCommitted\t%s\nRequested by\t%q\n%s\n", leaf.TransferID, formatTimestamp(leaf.CommitTimestamp), leaf.Caller, strings.Join(details, "\n"))
	})
}
