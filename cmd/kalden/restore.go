package main

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup"
)

// minRestoreMemoryMiB leaves room for the verifier.
const minRestoreMemoryMiB = 512

func init() { rootCommand.AddCommand(newRestoreCommand()) }

func newRestoreCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "restore LOCATION --root-key FILE --directory DIR",
		Short: "Create a new cluster from a backup",
		Long: "Verify a backup, then do what `kalden init` does, with the backup's ledger in the nodes' data directories.\n" +
			"This works offline. It marks the backup as restored, which stops the old cluster from releasing checkpoints.",
		Example: `  kalden restore /mnt/backup --root-key evidence-root.key --directory bank --node node-1,a,10.1.1.1:7400 \
    --node node-2,b,10.1.2.1:7400 --node node-3,c,10.1.3.1:7400 --gateway gateway-1,10.1.1.2:7401`,
		Args: cobra.ExactArgs(1),
	})
	var progress stageProgress
	layout, readTopology, rootKeyPath, getOptions := addDirectoryFlag(command), addTopologyFlags(command), addRootKeyFlag(command), addVerifyFlags(command, &progress)
	allowsFork := command.Flags().Bool("allow-fork", false, "accept a backup that may be older than a released checkpoint, and do not mark it")
	isMoved := command.Flags().Bool("moved", false, "accept a copy that has the backup's last round, and whose original will never be used again")
	startTime := command.Flags().Time("start-time", time.Time{}, []string{time.RFC3339},
		"RFC 3339 `TIME` after the old cluster's last timestamp, at which new timestamps start (default: computed from the clock)")
	memoryMiB := command.Flags().Int64("restore-memory-mib", 2048, "memory of this command's caches and buffers")
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		if *memoryMiB < minRestoreMemoryMiB {
			return fmt.Errorf("--restore-memory-mib=%d must be at least %d", *memoryMiB, minRestoreMemoryMiB)
		}
		if !startTime.IsZero() && !time.Unix(0, startTime.UnixNano()).Equal(*startTime) {
			return fmt.Errorf("--start-time=%s is outside the range of timestamps", startTime.Format(time.RFC3339))
		}
		debug.SetMemoryLimit(backup.GetHeapLimit(*memoryMiB << 20))
		options := backup.RestoreOptions{
			AllowsFork: *allowsFork, IsMoved: *isMoved, StartTime: *startTime, MemoryBytes: *memoryMiB << 20,
			Fail: exitWithError, GetWallTime: time.Now, CheckpointKey: evidence.GenerateKey(),
		}
		topology, err := readTopology()
		if err != nil {
			return err
		}
		if options.VerifyOptions, err = getOptions(args[0]); err != nil {
			return err
		}
		if options.RootPrivateKey, err = evidence.ReadPrivateKey(*rootKeyPath); err != nil {
			return err
		}
		report, err := backup.RestoreToDirectory(command.Context(), options, *layout, topology)
		progress.finishStage()
		if err != nil {
			return err
		}
		summary := struct {
			*backup.Report
			memberSummary
		}{report, summarizeMembers(*layout, topology)}
		return printResult(command, summary, func(output io.Writer) {
			printBackupReport(output, report)
			fmt.Fprintf(output, "New timestamps start after %s.\n\n", formatTimestamp(report.StartTimestamp))
			summary.printText(output)
			fmt.Fprintln(output, "Give each client its new credential from the directory clients, and start a backup to a new location.")
		})
	}
	return command
}
