package main

import (
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/operations/restore"
)

// minRestoreMemoryMiB leaves room for the verifier.
const minRestoreMemoryMiB = 512

func init() { rootCommand.AddCommand(newRestoreCommand(), newRestoreNodeCommand()) }

func newRestoreLogger() *slog.Logger { return slog.New(slog.NewTextHandler(standardError, nil)) }

func addRestoreMemoryFlag(command *cobra.Command) (applyLimit func() (memoryBytes int64, err error)) {
	memoryMiB := command.Flags().Int64("restore-memory-mib", 2048, "memory of this command's caches and buffers")
	return func() (int64, error) {
		if *memoryMiB < minRestoreMemoryMiB {
			return 0, fmt.Errorf("--restore-memory-mib=%d must be at least %d", *memoryMiB, minRestoreMemoryMiB)
		}
		debug.SetMemoryLimit(logapply.GetHeapLimit(*memoryMiB << 20))
		return *memoryMiB << 20, nil
	}
}

func newRestoreNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore-node LOCATION --node-directory DIR",
		Short: "Do one node's part of a parallel restore",
		Long: "Verify and replay a part of a backup, exchange rows with the other nodes, and write this node's data directory.\n" +
			"It exits when `kalden restore --parallel` has created the cluster. After a crash, repeat it to resume.",
		Example: "  kalden restore-node /mnt/backup --node-directory /var/lib/kalden/node-1",
		Args:    cobra.ExactArgs(1),
	}
	openStore, applyMemoryLimit := addStoreFlags(command), addRestoreMemoryFlag(command)
	options, openBase := restore.NodeOptions{Fail: exitWithError}, addBaseBackupFlag(command, openStore)
	command.Flags().StringVar(&options.Directory, "node-directory", "", "this node's `DIR` from \"kalden restore --parallel\"")
	cobra.CheckErr(command.MarkFlagRequired("node-directory"))
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		if options.MemoryBytes, err = applyMemoryLimit(); err != nil {
			return err
		}
		if options.Store, err = openStore(args[0]); err != nil {
			return err
		}
		if options.BaseStore, err = openBase(); err != nil {
			return err
		}
		options.Logger = newRestoreLogger()
		return restore.RunNode(command.Context(), options)
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "restore LOCATION --root-key FILE --directory DIR",
		Short: "Create a new cluster from a backup",
		Long: "Verify a backup, then do what `kalden init` does, with the backup's ledger in the nodes' data directories.\n" +
			"Stop the old cluster first. This command marks the backup as restored, which stops the old cluster from releasing checkpoints.",
		Example: `  kalden restore /mnt/backup --assume-stopped --root-key evidence-root.key --directory bank --node node-1,a,10.1.1.1:7400 \
    --node node-2,b,10.1.2.1:7400 --node node-3,c,10.1.3.1:7400 --gateway gateway-1,10.1.1.2:7401`,
		Args: cobra.ExactArgs(1),
	})
	var progress stageProgress
	layout, readTopology, rootKeyPath, getOptions := addDirectoryFlag(command), addTopologyFlags(command), addRootKeyFlag(command), addVerifyFlags(command, &progress)
	allowsFork := command.Flags().Bool("allow-fork", false, "accept a backup that may be older than a released checkpoint, and do not mark it")
	isMoved := command.Flags().Bool("moved", false, "accept a copy that has the backup's last round, and whose original will never be used again")
	assumesStopped := command.Flags().Bool("assume-stopped", false, "state that the old cluster is stopped, which no restore can confirm; required, except with --allow-fork")
	skipsGatewayCheck := command.Flags().Bool("skip-gateway-check", false, "accept an address of an old gateway that takes connections, as that of a load balancer does")
	acceptedIdentitiesID := command.Flags().String("accept-identities", "", "`ID` of an earlier refusal: issue credentials for identities that no attestation covers")
	acceptedLossID := command.Flags().String("accept-loss", "", "`LOSS_ID` of an earlier refusal: restore although the backup lacks outcomes that may have been acknowledged")
	startTime := command.Flags().Time("start-time", time.Time{}, []string{time.RFC3339},
		"RFC 3339 `TIME` after the old cluster's last timestamp, at which new timestamps start (default: computed from the clock)")
	isParallel := command.Flags().Bool("parallel", false, "leave the work to \"kalden restore-node\" on every node, and wait for them")
	minSnapshotAge := command.Flags().Duration("min-snapshot-age", time.Hour, "take the newest snapshot that is this much older than the recovery point, if there is one")
	keepsPlan := command.Flags().Bool("keep-plan", false, "finish an interrupted --parallel --allow-fork at its recovery point, although the backup has grown")
	endorsements := command.Flags().StringToInt64("endorse-until", nil,
		"state that the records of a key that an earlier release revoked are genuine, as `KEY_ID=COMMIT_TIMESTAMP`")
	applyMemoryLimit := addRestoreMemoryFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		memoryBytes, err := applyMemoryLimit()
		if err != nil {
			return err
		}
		if !startTime.IsZero() && !time.Unix(0, startTime.UnixNano()).Equal(*startTime) {
			return fmt.Errorf("--start-time=%s is outside the range of timestamps", startTime.Format(time.RFC3339))
		}
		if *minSnapshotAge < 0 {
			return fmt.Errorf("--min-snapshot-age=%s must not be negative", *minSnapshotAge)
		}
		options := restore.Options{
			AllowsFork: *allowsFork, IsMoved: *isMoved, AssumesStopped: *assumesStopped, SkipsGatewayCheck: *skipsGatewayCheck,
			AcceptedLossID: *acceptedLossID, StartTime: *startTime, MemoryBytes: memoryBytes,
			IsParallel: *isParallel, KeepsPlan: *keepsPlan, RootKeyPath: *rootKeyPath, AcceptedIdentitiesID: *acceptedIdentitiesID, Logger: newRestoreLogger(),
			Fail: exitWithError, GetWallTime: time.Now, CheckpointKey: evidence.GenerateKey(), HistoryKey: evidence.GenerateKey(),
		}
		if options.EndorsedTimestamps, err = parseEndorsements(*endorsements); err != nil {
			return err
		}
		topology, err := readTopology()
		if err != nil {
			return err
		}
		if options.VerifyOptions, err = getOptions(args[0]); err != nil {
			return err
		}
		options.MinSnapshotAge = *minSnapshotAge
		if options.RootPrivateKey, err = evidence.ReadPrivateKey(*rootKeyPath); err != nil {
			return err
		}
		report, err := restore.CreateDirectory(command.Context(), options, *layout, topology)
		progress.finishStage()
		if err != nil {
			return err
		}
		if options.IsParallel {
			topology.Nodes = nil // Their directories here have no data, and must not replace those on the servers.
		}
		summary := struct {
			*restore.Report
			memberSummary
		}{report, summarizeMembers(*layout, topology)}
		return printResult(command, summary, func(output io.Writer) {
			printBackupReport(output, report)
			fmt.Fprintf(output, "New timestamps start after %s.\n\n", formatTimestamp(report.StartTimestamp))
			if options.IsParallel {
				fmt.Fprintln(output, "The nodes have their data. Run `kalden node --config config.json` in each --node-directory.")
			}
			summary.printText(output)
			fmt.Fprintln(output, "Give each client its new credential from the directory clients, and start a backup to a new location.")
			if report.FromSnapshotTimestamp != 0 {
				fmt.Fprintf(output, "The cluster lacks the history up to %s. Once it runs, attach that with `kalden restore-history`, and keep the backup and %s until then.\n",
					formatTimestamp(report.FromSnapshotTimestamp), layout.GetHistoryKeyFile())
			}
		})
	}
	return command
}

func parseEndorsements(values map[string]int64) (map[evidence.KeyID]uint64, error) {
	timestamps := map[evidence.KeyID]uint64{}
	for text, timestamp := range values {
		keyID, err := evidence.ParseKeyID(text)
		if err != nil {
			return nil, fmt.Errorf("--endorse-until: %w", err)
		}
		if timestamp <= 0 {
			return nil, fmt.Errorf("--endorse-until: commit_timestamp=%d must be positive", timestamp)
		}
		timestamps[keyID] = uint64(timestamp)
	}
	return timestamps, nil
}
