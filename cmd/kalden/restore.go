package main

import (
	"fmt"
	"io"
	"runtime/debug"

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
	memoryMiB := command.Flags().Int64("restore-memory-mib", 2048, "memory of this command's caches and buffers")
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		if *memoryMiB < minRestoreMemoryMiB {
			return fmt.Errorf("--restore-memory-mib=%d must be at least %d", *memoryMiB, minRestoreMemoryMiB)
		}
		debug.SetMemoryLimit(backup.GetHeapLimit(*memoryMiB << 20))
		options := backup.RestoreOptions{Layout: *layout, AllowsFork: *allowsFork, MemoryBytes: *memoryMiB << 20, Fail: exitWithError}
		if options.Topology, err = readTopology(); err != nil {
			return err
		}
		if options.VerifyOptions, err = getOptions(args[0]); err != nil {
			return err
		}
		if options.RootPrivateKey, err = evidence.ReadPrivateKey(*rootKeyPath); err != nil {
			return err
		}
		report, err := backup.Restore(command.Context(), options)
		progress.finishStage()
		if err != nil {
			return err
		}
		summary := struct {
			*backup.Report
			memberSummary
		}{report, summarizeMembers(*layout, options.Topology)}
		return printResult(command, summary, func(output io.Writer) {
			printBackupReport(output, report)
			fmt.Fprintln(output)
			summary.printText(output)
			fmt.Fprintln(output, "Create each client's credential with its previous identity, and start a backup to a new location.")
		})
	}
	return command
}
