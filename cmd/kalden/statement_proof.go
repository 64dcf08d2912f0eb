package main

import (
	"bufio"
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/base/textfile"
)

// maxPrintedEntryCount bounds the memory and the output of `kalden verify`. The file itself lists all entries.
const maxPrintedEntryCount = 100_000

func newPublishStateCommand() *cobra.Command {
	command := &cobra.Command{Use: "publish-state", Short: "Publish a state root now, so that statements up to now can be proved", Args: cobra.NoArgs}
	rebuilds := command.Flags().Bool("rebuild", false, "read the whole ledger again, after a range has lost stored hashes")
	return newClientCommand(command, func(command *cobra.Command, _ []string, cluster *client.Client) (err error) {
		var progress stageProgress
		response := &kaldenv1.PublishStateResponse{}
		for !response.Sealed {
			ctx, cancel := newSealingContext(command)
			response, err = cluster.Proofs.PublishState(ctx, &kaldenv1.PublishStateRequest{MinCutoffTimestamp: response.MinCutoffTimestamp, Rebuild: *rebuilds})
			if cancel(); err != nil {
				return err
			}
			if !response.Sealed {
				progress.showProgress("computing the state root (percent)", int64(response.CompletedPercent), 100)
			}
		}
		progress.finishStage()
		return printResult(command, response, func(output io.Writer) {
			fmt.Fprintf(output, "Published the state root of %s as record %d.\n", formatTimestamp(response.CutoffTimestamp), response.TransferId)
		})
	})
}

// writeStatementProof creates the file at path only once it has verified. The transferID of --transfer replaces the period.
func writeStatementProof(command *cobra.Command, cluster *client.Client, request *kaldenv1.ProveStatementRequest, transferID uint64, path string) error {
	rootKey, err := readRootKey(command)
	if err != nil {
		return err
	}
	if command.Flags().Changed("transfer") {
		transfer, err := cluster.Ledger.GetTransfer(command.Context(), &kaldenv1.GetTransferRequest{TransferId: transferID})
		if err != nil {
			return err
		}
		request.From, request.To = formatTimestamp(transfer.CommitTimestamp), formatTimestamp(transfer.CommitTimestamp)
	}
	request.Cosigned = isCosignedRequested(command)
	if info, err := os.Stat(path); path == "" || err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("--proof=%q must name a regular file", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return fmt.Errorf("--proof=%q: %w", path, err)
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := downloadProof(command, cluster, request, file); err != nil {
		return err
	}
	statement, err := statetree.VerifyProof(io.NewSectionReader(file, 0, 1<<62), rootKey, nil)
	if err != nil {
		return fmt.Errorf("the cluster's proof does not verify: %w", err)
	}
	if transferID != 0 && statement.Header.EntryCount == 0 {
		return fmt.Errorf("transfer_id=%d has no posting that names account %q", transferID, request.Id)
	}
	if statement.Header.MaxTimestamp == statement.Receipt.Leaf.StateRoot.CutoffTimestamp {
		if err := checkProofCutoff(command.Context(), cluster, request.Id, statement.Header.MaxTimestamp); err != nil {
			return err
		}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := durable.Rename(file.Name(), path); err != nil {
		return err
	}
	summary := summarizeStatement(statement)
	return printResult(command, summary, func(output io.Writer) {
		fmt.Fprintf(output, "Wrote the proof to %s.\n\n", path)
		summary.printPeriod(output)
	})
}

func downloadProof(command *cobra.Command, cluster *client.Client, request *kaldenv1.ProveStatementRequest, output io.Writer) error {
	bar := newProgressBar(-1, "reading entries")
	defer func() { _ = bar.Finish() }()
	for {
		ctx, cancel := newSealingContext(command)
		page, err := cluster.Proofs.ProveStatement(ctx, request)
		if cancel(); err != nil {
			return err
		}
		if _, err := io.WriteString(output, page.Text); err != nil || page.NextPageToken == "" {
			return err
		}
		request.PageToken = page.NextPageToken
		_ = bar.Add(strings.Count(page.Text, "\n"))
	}
}

// statementSummary is the JSON output for a verified statement.
type statementSummary struct {
	trustSummary
	AccountID       string `json:"account_id"`
	Currency        string `json:"currency"`
	MinTimestamp    uint64 `json:"min_timestamp,string"`
	MaxTimestamp    uint64 `json:"max_timestamp,string"`
	OpeningBalance  int64  `json:"opening_balance,string"`
	ClosingBalance  int64  `json:"closing_balance,string"`
	EntryCount      uint64 `json:"entry_count,string"`
	CutoffTimestamp uint64 `json:"cutoff_timestamp,string"`
	// RootIndex is the index of the state root in the log of TreeSize records.
	RootIndex uint64 `json:"root_index,string"`
	TreeSize  uint64 `json:"tree_size,string"`
	// CoversExternalIDs is false if the proof does not tell whether an entry has an external ID.
	CoversExternalIDs bool `json:"covers_external_ids"`
	// Entries has the first maxPrintedEntryCount.
	Entries []statetree.Entry `json:"entries,omitzero"`
}

func summarizeStatement(statement *statetree.Statement) *statementSummary {
	header, receipt := &statement.Header, statement.Receipt
	return &statementSummary{
		AccountID: header.AccountID, Currency: header.Currency, MinTimestamp: header.MinTimestamp, MaxTimestamp: header.MaxTimestamp,
		OpeningBalance: header.OpeningBalance, ClosingBalance: header.ClosingBalance, EntryCount: header.EntryCount, CoversExternalIDs: header.CoversExternalIDs(),
		CutoffTimestamp: receipt.Leaf.StateRoot.CutoffTimestamp, RootIndex: receipt.Index, TreeSize: receipt.Checkpoint.TreeSize,
	}
}

func (s *statementSummary) printPeriod(output io.Writer) {
	from := "its opening"
	if s.MinTimestamp != 0 {
		from = formatTimestamp(s.MinTimestamp)
	}
	fmt.Fprintf(output, "Account\t%q, in minor units of %q\nFrom\t%s\nTo\t%s\n", s.AccountID, s.Currency, from, formatTimestamp(s.MaxTimestamp))
	fmt.Fprintf(output, "Opening balance\t%d\nClosing balance\t%d\nEntries\t%d\n", s.OpeningBalance, s.ClosingBalance, s.EntryCount)
	if !s.CoversExternalIDs {
		fmt.Fprintln(output, "External IDs\tnot covered by this proof")
	}
}

// verifyProofFile verifies a statement or a receipt. It reads path once, so that may be a pipe.
func verifyProofFile(command *cobra.Command, path string, rootKey ed25519.PublicKey, trust *trustFlags) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	input := bufio.NewReader(textfile.NewReader(file))
	if start, _ := input.Peek(256); strings.HasPrefix(strings.TrimSpace(string(start)), statetree.FilePrefix) {
		return verifyStatement(command, input, rootKey, trust)
	}
	return verifyReceipt(command, input, path, rootKey, trust)
}

func verifyStatement(command *cobra.Command, input io.Reader, rootKey ed25519.PublicKey, trust *trustFlags) error {
	entries := []statetree.Entry{}
	statement, err := statetree.VerifyProof(input, rootKey, func(entry *statetree.Entry) {
		if len(entries) < maxPrintedEntryCount {
			entries = append(entries, *entry)
		}
	})
	if err != nil {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	summary := summarizeStatement(statement)
	summary.Entries = entries
	if summary.trustSummary, err = trust.checkReceipt(statement.Receipt, rootKey); err != nil {
		return err
	}
	if omittedCount := summary.EntryCount - uint64(len(entries)); omittedCount > 0 {
		fmt.Fprintf(standardError, "The last %d entries are verified, but not printed: read them in the file.\n", omittedCount)
	}
	return printResult(command, summary, func(output io.Writer) {
		fmt.Fprintf(output, "VERIFIED: these are all entries that committed in the period, by the state that the bank signed for %s as record %d of its ledger.\n\n",
			formatTimestamp(summary.CutoffTimestamp), summary.RootIndex)
		summary.printPeriod(output)
		summary.printTrust(output)
		fmt.Fprint(output, "\nENTRY\tCOMMITTED\tTRANSFER\tAMOUNT\tBALANCE\tCOUNTERPARTIES\tVALUE DATE\tREFERENCE\tORIGINAL TIME")
		if summary.CoversExternalIDs {
			fmt.Fprint(output, "\tEXTERNAL ID")
		}
		for _, entry := range entries {
			fmt.Fprintf(output, "\n%d\t%s\t%d\t%+d\t%d\t%q\t%q\t%q\t%s", entry.SequenceNumber, formatTimestamp(entry.CommitTimestamp), entry.TransferID,
				entry.Amount, entry.Balance, strings.Join(entry.CounterpartyAccountIDs, " "), entry.ValueDate, entry.Reference, entry.OriginalTime)
			if summary.CoversExternalIDs {
				fmt.Fprintf(output, "\t%q", entry.ExternalID)
			}
		}
		fmt.Fprintln(output)
	})
}
