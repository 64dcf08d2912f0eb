package main

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/operations/restore"
)

const (
	historyRetryTimeout = 10 * time.Minute
	// minIntervalMemoryMiB is the share of --restore-memory-mib that one interval needs.
	minIntervalMemoryMiB = 64
)

func init() { rootCommand.AddCommand(newRestoreHistoryCommand()) }

func newRestoreHistoryCommand() *cobra.Command {
	command := addKeyFlag(&cobra.Command{
		Use:   "restore-history LOCATION",
		Short: "Attach the history to a cluster that was restored from a snapshot",
		Long: "Replay the records that `kalden restore --from-snapshot` has omitted, newest first, and attach them to the running cluster.\n" +
			"LOCATION is the backup that has the snapshot. After any interruption, repeat the command to resume. It needs the role admin, and the restore's history key.",
		Example: "  kalden restore-history /mnt/backup --temporary-directory /mnt/scratch",
		Args:    cobra.ExactArgs(1),
	})
	options := restore.HistoryOptions{RetryTimeout: historyRetryTimeout, Fail: exitWithError}
	openStore, applyMemoryLimit, allowsUnattested := addStoreFlags(command), addRestoreMemoryFlag(command), addUnattestedFlag(command)
	command.Flags().IntVar(&options.WorkerCount, "concurrency", 2, "number of intervals between snapshots that are replayed and sent at a time")
	command.Flags().IntVar(&options.ShardCount, "shard-count", 1, "number of commands, on any machines, among which the intervals are divided")
	command.Flags().IntVar(&options.ShardIndex, "shard-index", 0, "which of those commands this is, from 0")
	rateMiB := command.Flags().Int("mib-per-second", 64, "highest rate at which rows are sent; the cluster takes fewer if transfers slow down")
	command.Flags().StringVar(&options.TemporaryDirectory, "temporary-directory", os.TempDir(), "`DIR` for the rows of the current intervals, about 400 bytes per record")
	historyKeyPath := command.Flags().String("history-key", "", "`FILE` of the key from the restore (default: operator/history.key of the directory that has the cluster file)")
	options.ReadHistoryKey = func() (ed25519.PrivateKey, error) {
		layout, err := provision.GetLayoutOfClusterFile(command.Flag("cluster").Value.String())
		if err != nil {
			return nil, err
		}
		return evidence.ReadPrivateKey(cmp.Or(*historyKeyPath, layout.GetHistoryKeyFile()))
	}
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) (err error) {
		if options.MemoryBytes, err = applyMemoryLimit(); err != nil {
			return err
		}
		switch maxWorkerCount := int(options.MemoryBytes >> 20 / minIntervalMemoryMiB); {
		case options.WorkerCount < 1 || options.WorkerCount > maxWorkerCount:
			return fmt.Errorf("--concurrency=%d must be from 1 to %d, which is one per %d of --restore-memory-mib", options.WorkerCount, maxWorkerCount, minIntervalMemoryMiB)
		case options.ShardIndex < 0 || options.ShardIndex >= options.ShardCount:
			return fmt.Errorf("--shard-index=%d must be at least 0 and below --shard-count=%d", options.ShardIndex, options.ShardCount)
		case *rateMiB <= 0:
			return fmt.Errorf("--mib-per-second=%d must be positive", *rateMiB)
		}
		if options.RootKey, err = readRootKey(command); err != nil {
			return err
		}
		if options.Store, err = openStore(args[0]); err != nil {
			return err
		}
		var progress stageProgress
		options.Service, options.Logger, options.ReportProgress = kaldenv1.NewHistoryClient(cluster), newRestoreLogger(), progress.showProgress
		options.AllowsUnattested, options.BytesPerSecond = *allowsUnattested, float64(*rateMiB)*(1<<20)
		status, err := restore.AttachHistory(command.Context(), options)
		if progress.finishStage(); err != nil {
			return err
		}
		return printResult(command, status, func(output io.Writer) { printHistoryStatus(output, status) })
	})
}

func printHistoryStatus(output io.Writer, status *kaldenv1.HistoryStatus) {
	if status != nil {
		fmt.Fprintf(output, "History\t%d of the %d records up to the snapshot of %s are attached\n", status.AttachedRecordCount, status.RecordCount, formatTimestamp(status.SnapshotTimestamp))
	}
}
