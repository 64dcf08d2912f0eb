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
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/textfile"
)

// maxProofFileSize exceeds the size of every receipt and checkpoint.
const maxProofFileSize = 1 << 20

func init() { rootCommand.AddCommand(newVerifyCommand()) }

func newVerifyCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "verify DIR|FILE --key FILE",
		Short: "Verify an export, a receipt or a statement's proof offline, against the bank's public key",
		Args:  cobra.ExactArgs(1),
	})
	var options verifier.Options
	keyPath := command.Flags().String("key", "", "the bank's public key")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	trust := addTrustFlags(command)
	addRepeatedKeysFlag(command, &options.AcceptsRepeatedKeys)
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
			if options.StatementAccountID != "" {
				return fmt.Errorf("--account needs an export directory, but %q is a file", args[0])
			}
			return verifyProofFile(command, args[0], options.RootKey, trust)
		}
		if trust.consistencyPath != "" {
			return fmt.Errorf("--consistency needs a receipt or a statement, but %q is a directory", args[0])
		}
		if trust.checkpointPath != "" {
			if options.EarlierCheckpoint, err = readProofFile(trust.checkpointPath, "checkpoint"); err != nil {
				return err
			}
		}
		return verifyExport(command, args[0], options, trust)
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
	return readProof(file, path, field)
}

func readProof(input io.Reader, path, field string) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxProofFileSize))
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
	return normalizeLineEndings(content), nil
}

// normalizeLineEndings undoes what editors, mail programs and `jq -r` do to a signed text.
func normalizeLineEndings(content []byte) []byte {
	return []byte(strings.TrimSpace(strings.ReplaceAll(string(content), "\r\n", "\n")) + "\n")
}

func verifyExport(command *cobra.Command, directory string, options verifier.Options, trust *trustFlags) error {
	snapshot, err := tiles.OpenSnapshot(tiles.Directory(directory), options.RootKey)
	if err != nil {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	trusted, err := trust.checkCosignatures(snapshot.SignedCheckpoint)
	if err != nil {
		return err
	}
	bar := newProgressBar(100, "verifying (percent)")
	options.ReportProgress = func(recordCount, treeSize uint64) { _ = bar.Set64(int64(100 * recordCount / treeSize)) }
	report, err := verifier.VerifySnapshot(command.Context(), snapshot, options)
	_ = bar.Finish()
	if err != nil {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	summary := struct {
		*verifier.Report
		trustSummary
	}{report, trusted}
	return printResult(command, summary, func(output io.Writer) {
		printExportSummary(output, report)
		printRepeatedOutcomes(output, report.RepeatedOutcomes)
		trusted.printTrust(output)
		if report.Statement != nil {
			printStatement(output, report.Statement)
		}
	})
}

func printExportSummary(output io.Writer, report *verifier.Report) {
	fmt.Fprintf(output, "VERIFIED: this is the ledger that the bank signed as complete up to %s.\n\n", formatTimestamp(report.Timestamp))
	fmt.Fprintf(output, "It has %d records: %d transfers, %d account openings and %d key changes.\n",
		report.TreeSize, report.TransferCount, report.AccountCount, report.KeyChangeCount)
	if report.HoldCount+report.UpdateCount > 0 {
		fmt.Fprintf(output, "The others are %d holds, %d voids or expiries, and %d account updates.\n", report.HoldCount, report.ReleaseCount, report.UpdateCount)
	}
	if report.HoldUpdateCount > 0 {
		fmt.Fprintf(output, "A further %d records change the amount of a hold.\n", report.HoldUpdateCount)
	}
	fmt.Fprintln(output, "- Every record was signed with a key that the bank's key vouches for.")
	fmt.Fprintln(output, "- No record was changed, removed, reordered or added after the bank signed the ledger.")
	repetitions := "No request was applied twice"
	if count := len(report.RepeatedOutcomes); count > 0 {
		repetitions = fmt.Sprintf("Apart from the %d repetitions below, no request was applied twice", count)
	}
	fmt.Fprintf(output, "- %s, no transfer was reversed beyond its amount, and no record broke a freeze, a closure or a hold.\n", repetitions)
	fmt.Fprintf(output, "- No debit went beyond its account's limit or blocked amount, apart from forced transfers (%d).\n", report.ForcedCount)
	if report.StateRootCount > 0 {
		fmt.Fprintf(output, "- Every state root (%d) is that of the records, so the statement proofs against them are true.\n", report.StateRootCount)
	}
	if report.AdminActionCount > 0 {
		fmt.Fprintf(output, "- Every administrative action (%d) names its caller and its method.\n", report.AdminActionCount)
	}
	for _, currency := range report.Currencies {
		fmt.Fprintf(output, "- The balances in %q add up to zero (accounts: %d).\n", currency.Currency, currency.AccountCount)
	}
	if report.EarlierTreeSize != nil {
		fmt.Fprintf(output, "- The first %d records are exactly those of your earlier checkpoint.\n", *report.EarlierTreeSize)
	} else {
		fmt.Fprintln(output, "\nTo show also that the bank has not rewritten its history, pass a checkpoint that you kept with --checkpoint.")
	}
	if report.AfterRevocationCount > 0 {
		fmt.Fprintf(output, "\nNote: %d records were signed within the hour after an earlier release revoked their key, which its format allows.\n", report.AfterRevocationCount)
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
	fmt.Fprintf(output, "\nAccount %q has %d entries and a balance of %d, in minor units of %q. It is %s, with %d held.\n\n",
		statement.AccountID, len(statement.Entries), statement.Balance, statement.Currency, statement.Status, statement.Held)
	if statement.BlockedAmount != 0 {
		fmt.Fprintf(output, "It has a blocked amount of %d.\n\n", statement.BlockedAmount)
	}
	fmt.Fprintln(output, "ENTRY\tCOMMITTED\tTRANSFER\tAMOUNT\tBALANCE\tVALUE DATE\tREFERENCE\tORIGINAL TIME\tEXTERNAL ID")
	for _, entry := range statement.Entries {
		fmt.Fprintf(output, "%d\t%s\t%d\t%+d\t%d\t%q\t%q\t%q\t%q\n", entry.SequenceNumber, formatTimestamp(entry.CommitTimestamp),
			entry.TransferID, entry.Amount, entry.Balance, entry.ValueDate, entry.Reference, entry.OriginalTime, entry.ExternalID)
	}
}

// receiptSummary is the JSON output for a verified receipt.
type receiptSummary struct {
	trustSummary
	Index           uint64                  `json:"index,string"`
	TreeSize        uint64                  `json:"tree_size,string"`
	Type            string                  `json:"type"`
	TransferID      uint64                  `json:"transfer_id,string"`
	CommitTimestamp uint64                  `json:"commit_timestamp,string"`
	KeyID           evidence.KeyID          `json:"key_id,string"`
	Caller          string                  `json:"caller"`
	RequestDigest   []byte                  `json:"request_digest"`
	Transfer        *evidence.Transfer      `json:"transfer,omitempty"`
	Account         *evidence.Opening       `json:"account,omitempty"`
	Hold            *evidence.Hold          `json:"hold,omitempty"`
	Release         *evidence.Release       `json:"release,omitempty"`
	HoldUpdate      *evidence.HoldUpdate    `json:"hold_update,omitempty"`
	Update          *evidence.AccountUpdate `json:"update,omitempty"`
	StateRoot       *evidence.StateRoot     `json:"state_root,omitempty"`
	AdminAction     *evidence.AdminAction   `json:"admin_action,omitempty"`
}

func verifyReceipt(command *cobra.Command, input io.Reader, path string, rootKey ed25519.PublicKey, trust *trustFlags) error {
	content, err := readProof(input, path, "receipt")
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
		Hold: leaf.Hold, Release: leaf.Release, HoldUpdate: leaf.HoldUpdate, Update: leaf.Update, StateRoot: leaf.StateRoot, AdminAction: leaf.AdminAction,
	}
	if summary.trustSummary, err = trust.checkReceipt(receipt, rootKey); err != nil {
		return err
	}
	switch leaf.Type {
	case evidence.TypeTransfer:
		summary.Transfer = &leaf.Transfer
	case evidence.TypeOpening:
		summary.Account = &leaf.Opening
	}
	return printResult(command, summary, func(output io.Writer) {
		fmt.Fprintf(output, "VERIFIED: this record committed. It is record %d of the %d in the ledger that the bank signed.\n\n", summary.Index, summary.TreeSize)
		fmt.Fprintf(output, "Transfer ID\t%d\nCommitted\t%s\nRequested by\t%q\n", leaf.TransferID, formatTimestamp(leaf.CommitTimestamp), leaf.Caller)
		printRecordBody(output, &leaf.Record)
		summary.printTrust(output)
	})
}

func formatPosting(posting evidence.Posting) string {
	return fmt.Sprintf("%d minor units of %q from %q to %q", posting.Amount, posting.Currency, posting.DebitAccountID, posting.CreditAccountID)
}

func printRecordBody(output io.Writer, record *evidence.Record) {
	switch transfer, opening := &record.Transfer, &record.Opening; record.Type {
	case evidence.TypeTransfer:
		for _, posting := range transfer.Postings {
			fmt.Fprintf(output, "Posting\t%s\n", formatPosting(posting))
		}
		fmt.Fprintf(output, "Value date\t%q\nReference\t%q\n", transfer.ValueDate, transfer.Reference)
		printQuotedIfSet(output, "External ID", transfer.ExternalID)
		printQuotedIfSet(output, "Source ID", transfer.SourceID)
		printIfSet(output, "Forced", transfer.Force)
		printIfSet(output, "Reverses", transfer.Reverses)
		printIfSet(output, "Left to reverse", formatAmounts(transfer.GetReversal().Remaining))
		printIfSet(output, "Original time", transfer.OriginalTime)
		if capture := transfer.Capture; capture != nil {
			fmt.Fprintf(output, "Captures hold\t%d, of which %d stay held\n", capture.HoldID, capture.Remaining)
		}
	case evidence.TypeOpening:
		fmt.Fprintf(output, "Opened account\t%q in %q, allow_negative=%t\n", opening.AccountID, opening.Currency, opening.AllowNegative)
		printIfSet(output, "Overdraft limit", opening.OverdraftLimit)
		printQuotedIfSet(output, "Owner ID", opening.OwnerID)
		printIfSet(output, "Original time", opening.OriginalTime)
	case evidence.TypeHold:
		fmt.Fprintf(output, "Hold, not a payment\t%s\nExpires\t%s\nReference\t%q\n",
			formatPosting(record.Hold.Posting), formatTimestamp(record.Hold.GetExpireTimestamp(record.TransferID)), record.Hold.Reference)
		printQuotedIfSet(output, "External ID", record.Hold.ExternalID)
	case evidence.TypeVoid, evidence.TypeExpiry:
		fmt.Fprintf(output, "Released\t%d minor units of hold %d on %q, by a %s\n", record.Release.Released, record.Release.HoldID, record.Release.DebitAccountID, record.Type)
	case evidence.TypeHoldUpdate:
		update := record.HoldUpdate
		fmt.Fprintf(output, "Updated hold\t%d on %q to %d minor units, of which %d stay held\n", update.HoldID, update.DebitAccountID, update.UpdatedAmount, update.Remaining)
	case evidence.TypeAccountUpdate:
		fmt.Fprintf(output, "Updated account\t%q\n", record.Update.AccountID)
		printIfSet(output, "Status", record.Update.Status)
		if limit := record.Update.OverdraftLimit; limit != nil {
			fmt.Fprintf(output, "Overdraft limit\t%d\n", *limit)
		}
		if blocked := record.Update.BlockedAmount; blocked != nil {
			fmt.Fprintf(output, "Blocked amount\t%d\n", *blocked)
		}
		printQuotedIfSet(output, "Reference", record.Update.Reference)
	case evidence.TypeStateRoot:
		fmt.Fprintf(output, "State root\t%s, of %s\n", record.StateRoot.RootHash, formatTimestamp(record.StateRoot.CutoffTimestamp))
	case evidence.TypeAdminAction:
		action := record.AdminAction
		fmt.Fprintf(output, "Administrative action\t%d: %q with %q\nAccepted\t%s by %q, from credential %q\n",
			action.Number, action.Method, action.Parameters, formatTimestamp(action.RequestTime), action.Gateway, action.Credential)
	case evidence.TypeKeyChange:
		fmt.Fprintf(output, "Key change\t%s key %s of %q\n", record.KeyChange.Action, record.KeyID, record.KeyChange.Name)
	}
}
