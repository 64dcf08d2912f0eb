package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// sealingTimeout is the minimum deadline of a call that waits for the sealer, which may fail over.
const sealingTimeout = 15 * time.Second

func init() {
	rootCommand.AddCommand(newGroupCommand("evidence", "Export the sealed log, fetch proofs and manage signing keys",
		addCosignedFlag(newExportCommand()), addCosignedFlag(newCheckpointCommand()), addCosignedFlag(newReceiptCommand()), newConsistencyCommand(),
		newRotateKeyCommand(), newRevokeKeyCommand(), newSetTailsCommand(), newPublishStateCommand(), newActionsCommand()))
}

// newSealingContext returns the context of a call that waits for the sealer.
func newSealingContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	timeout, _ := command.Flags().GetDuration("timeout") // newClientCommand defines the flag.
	if !command.Flags().Changed("timeout") {
		timeout = sealingTimeout
	}
	return context.WithTimeout(command.Context(), timeout)
}

func addNoWaitFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("no-wait", false, "use the newest checkpoint, instead of waiting for one that covers every acknowledged transfer")
	return command
}

// fetchCheckpoint returns the checkpoint that the --no-wait flag selects.
func fetchCheckpoint(command *cobra.Command, cluster *client.Client) (*kaldenv1.SignedCheckpoint, error) {
	skipsWait, _ := command.Flags().GetBool("no-wait") // addNoWaitFlag defines the flag.
	ctx, cancel := newSealingContext(command)
	defer cancel()
	checkpoint, err := cluster.Evidence.GetCheckpoint(ctx, &kaldenv1.GetCheckpointRequest{Wait: !skipsWait, Cosigned: isCosignedRequested(command)})
	if err != nil {
		return nil, fmt.Errorf("get checkpoint: %w", err)
	}
	return checkpoint, nil
}

func addKeyFlag(command *cobra.Command) *cobra.Command {
	command.Flags().String("key", "", "the bank's public key (default: evidence_key_file of the cluster file)")
	return command
}

// readRootKey reads the public key that the --key flag or the cluster file names.
func readRootKey(command *cobra.Command) (ed25519.PublicKey, error) {
	cluster, err := loadCluster(command)
	if err != nil {
		return nil, err
	}
	return evidence.ReadPublicKey(cmp.Or(command.Flag("key").Value.String(), cluster.EvidenceKeyFile))
}

func newCheckpointCommand() *cobra.Command {
	command := &cobra.Command{Use: "checkpoint", Short: "Print a signed checkpoint, to keep for `kalden verify --checkpoint`", Args: cobra.NoArgs}
	return addNoWaitFlag(newClientCommand(command, func(command *cobra.Command, _ []string, cluster *client.Client) error {
		checkpoint, err := fetchCheckpoint(command, cluster)
		if err != nil {
			return err
		}
		return printResult(command, checkpoint, func(output io.Writer) { fmt.Fprint(output, checkpoint.Checkpoint) })
	}))
}

func newReceiptCommand() *cobra.Command {
	command := &cobra.Command{Use: "receipt TRANSFER_ID", Short: "Print the receipt of a transfer, which `kalden verify` checks offline", Args: cobra.ExactArgs(1)}
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) error {
		transferID, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("TRANSFER_ID=%q is not an unsigned 64-bit decimal integer", args[0])
		}
		ctx, cancel := newSealingContext(command)
		defer cancel()
		receipt, err := cluster.Evidence.GetReceipt(ctx, &kaldenv1.GetReceiptRequest{TransferId: transferID, Cosigned: isCosignedRequested(command)})
		if err != nil {
			return err
		}
		return printResult(command, receipt, func(output io.Writer) { fmt.Fprint(output, receipt.Receipt) })
	})
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --output DIR",
		Short: "Copy the sealed log to a directory",
		Long: "Copy the sealed log to a directory in the C2SP tlog-tiles layout. Run it again to add new records or to\n" +
			"resume after an interruption. It refuses a log that does not extend the one in the directory. It reads the\n" +
			"records that the directory already has, and copies the lost and damaged ones again.",
		Args: cobra.NoArgs,
	}
	command.Flags().String("output", "", "directory of the export")
	command.Flags().Bool("new-only", false, "do not read the records that the directory already has")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return addKeyFlag(addNoWaitFlag(newClientCommand(command, runExport)))
}

func runExport(command *cobra.Command, _ []string, cluster *client.Client) error {
	rootKey, err := readRootKey(command)
	if err != nil {
		return err
	}
	outputDirectory, isNewOnly := command.Flag("output").Value.String(), command.Flag("new-only").Value.String() == "true"
	if objectstore.ResemblesURL(outputDirectory) {
		return fmt.Errorf("--output=%q resembles a URL, but an export is a directory; such a name needs the prefix ./", outputDirectory)
	}
	checkpoint, err := fetchCheckpoint(command, cluster)
	if err != nil {
		return err
	}
	bar := newProgressBar(max(1, int64(checkpoint.TreeSize)), "exporting records")
	result, err := tiles.Directory(outputDirectory).Export(command.Context(), tiles.ExportOptions{
		RootKey:          rootKey,
		SignedCheckpoint: []byte(checkpoint.Checkpoint),
		FetchLeaves:      client.LogSource{Evidence: cluster.Evidence}.ReadLeaves,
		ReportProgress:   func(leafCount uint64) { _ = bar.Set64(int64(leafCount)) },

		RepairsEarlierBundles: !isNewOnly,
	})
	_ = bar.Finish()
	if err != nil {
		return err
	}
	summary := struct {
		TreeSize       uint64   `json:"tree_size,string"`
		NewRecordCount uint64   `json:"new_record_count"`
		Timestamp      uint64   `json:"timestamp,string"`
		VerifierKey    string   `json:"verifier_key"`
		RepairedFiles  []string `json:"repaired_files,omitempty"`
	}{checkpoint.TreeSize, checkpoint.TreeSize - result.PreviousTreeSize, checkpoint.Timestamp, result.Checkpoint.Certificate.GetVerifierKey(), result.RepairedPaths}
	return printResult(command, summary, func(output io.Writer) {
		for _, path := range summary.RepairedFiles {
			fmt.Fprintf(output, "Replaced the lost or damaged file %s.\n", path)
		}
		if isNewOnly {
			fmt.Fprintf(output, "Exported %d new records to %s, up to %s. The %d earlier ones were not checked.\n",
				summary.NewRecordCount, outputDirectory, formatTimestamp(summary.Timestamp), result.PreviousTreeSize)
			return
		}
		fmt.Fprintf(output, "Exported %d new records. %s now holds all %d records up to %s.\n",
			summary.NewRecordCount, outputDirectory, summary.TreeSize, formatTimestamp(summary.Timestamp))
	})
}
